package mesh

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

// Every shard has letters for every other, so a machine that wrote them at once would make packets in
// proportion to the cluster. Instead all its links share one allowance of such writes. While there is
// some left nothing waits, and beyond that the links take turns. See journal/gathering.md.
const (
	gatheredWritesPerSecond = 2000
	// gatheredBurst is what one turn of a small hub may need.
	gatheredBurst = 16
)

func newAllowance() *rate.Limiter { return rate.NewLimiter(gatheredWritesPerSecond, gatheredBurst) }

// awaitWrite returns when what is queued should leave.
func (l *link) awaitWrite(ctx context.Context, turn *time.Timer) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-l.ready:
		return nil
	case <-l.gathering:
	}
	now := time.Now()
	place := l.mesh.allowance.ReserveN(now, 1)
	wait := place.DelayFrom(now)
	if wait == 0 {
		return nil
	}
	turn.Reset(wait)
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-l.ready:
		place.Cancel()
	case <-turn.C:
	}
	return nil
}
