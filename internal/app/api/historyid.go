package api

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/contract/op"
)

// historyPatience bounds GetInfo's wait for the control group, so that a machine which is cut off still answers.
const historyPatience = time.Second

// historyID is empty if it cannot be had.
func (s *service) historyID(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, historyPatience)
	defer cancel()
	h, err := s.node.HistoryID(ctx)
	if err != nil {
		return ""
	}
	return h.ID
}

// checkHistoryField refuses a keyed request whose history is missing, or would protect nothing.
func checkHistoryField(request any, required bool) error {
	switch r, keyed := request.(keyedRequest); {
	case !keyed:
	case r.GetHistory() == "" && r.GetIdempotencyKey() != "" && required:
		return op.BadField("history", "is required with a key by the setting api.require_history; GetInfo gives it")
	case r.GetHistory() == "":
	case r.GetIdempotencyKey() == "":
		return op.BadField("history", "needs idempotency_key")
	case r.GetAttemptToken() == "":
		return op.BadField("attempt_token", "is required with history")
	}
	return nil
}

// inHistory holds a call to the history that it names, if it names one.
func inHistory(ctx context.Context, n *node.Node, request any, call func(context.Context) (connect.AnyResponse, error)) (connect.AnyResponse, error) {
	if err := checkHistoryField(request, n.RequiresHistory()); err != nil {
		return nil, err
	}
	if r, ok := request.(keyedRequest); ok && r.GetIdempotencyKey() != "" && r.GetHistory() == "" {
		return call(node.WithoutHistory(ctx))
	}
	r, ok := request.(interface{ GetHistory() string })
	if !ok || r.GetHistory() == "" {
		return call(ctx)
	}
	ctx, err := n.InHistory(ctx, r.GetHistory())
	if err != nil {
		return nil, err
	}
	response, err := call(ctx)
	if ended := node.EndedHistory(ctx); ended != nil && deniesWork(err) {
		return nil, ended
	}
	return response, err
}

// deniesWork reports whether a failure says that nothing was done, and is not a final outcome that its key's group has stored.
func deniesWork(err error) bool {
	failure, ok := errors.AsType[*op.Error](err)
	return ok && failure.Code != op.NoAnswer && (failure.Refusals == 0 || failure.Code.Retryable())
}
