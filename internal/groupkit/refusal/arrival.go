package refusal

import (
	"context"
	"time"
)

type arrivalKey struct{}

// ArrivedBy notes that a call had reached this machine by some time, though it may have been read later.
func ArrivedBy(ctx context.Context, t time.Time) context.Context {
	return context.WithValue(ctx, arrivalKey{}, t)
}

// Arrival returns the earlier of that time and another.
func Arrival(ctx context.Context, otherwise time.Time) time.Time {
	if t, ok := ctx.Value(arrivalKey{}).(time.Time); ok && t.Before(otherwise) {
		return t
	}
	return otherwise
}
