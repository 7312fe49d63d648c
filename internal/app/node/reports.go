package node

import (
	"context"
	"errors"
	"time"

	"harborlane.example/spliced/internal/contract/op"
)

const (
	reportPatience = 10 * time.Second
	reportPoll     = 50 * time.Millisecond
)

// onceReported repeats a step of an operator's command that judges other machines by their reports, while its refusal is retryable.
// A machine says that it is settled before the others have heard so, and the operator may go straight on at one of those.
func onceReported[T any](ctx context.Context, step func() (T, error)) (T, error) {
	patience := time.After(reportPatience)
	for {
		result, err := step()
		if refusal, ok := errors.AsType[*op.Error](err); !ok || !refusal.Code.Retryable() {
			return result, err
		}
		select {
		case <-time.After(reportPoll):
		case <-patience:
			return result, err
		case <-ctx.Done():
			return result, err
		}
	}
}
