package api

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// What one token may have in progress on one machine. No token draws on another's.
const (
	// MaxCalls is how many calls the admin token may have, and ScopedCalls how many each other one.
	MaxCalls    = 10_000
	ScopedCalls = 1_000
	// MaxBytes and ScopedBytes bound the memory that is charged for their requests and answers.
	MaxBytes    = 64 << 20
	ScopedBytes = 32 << 20
	// MaxStreams is how many of a token's calls may be streams.
	MaxStreams = 16
	// maxTurns is how many calls of one method may build a large answer at once. The rest wait.
	maxTurns = 4
)

// usage is an amount of what a quota bounds.
type usage struct{ calls, streams, bytes int }

func (u usage) plus(v usage) usage {
	return usage{u.calls + v.calls, u.streams + v.streams, u.bytes + v.bytes}
}

func (u usage) negated() usage { return usage{-u.calls, -u.streams, -u.bytes} }

// quota bounds what one token has in progress.
type quota struct {
	most usage
	// overflow holds its requests that found no room.
	overflow overflowPool

	mu    sync.Mutex
	used  usage
	turns map[string]*semaphore.Weighted
}

func newQuota(calls, bytes int) *quota {
	return &quota{most: usage{calls, MaxStreams, bytes}, turns: map[string]*semaphore.Weighted{}}
}

// take adds more to what is used, if that fits.
func (q *quota) take(more usage) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	sum := q.used.plus(more)
	if sum.calls > q.most.calls || sum.streams > q.most.streams || sum.bytes > q.most.bytes {
		return false
	}
	q.used = sum
	return true
}

// add is for what cannot be refused: a release, or an answer that is already made.
func (q *quota) add(more usage) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.used = q.used.plus(more)
}

// awaitTurn returns the turns of the method, of which the caller then holds one.
func (q *quota) awaitTurn(ctx context.Context, method string) (*semaphore.Weighted, error) {
	q.mu.Lock()
	turns := q.turns[method]
	if turns == nil {
		turns = semaphore.NewWeighted(maxTurns)
		q.turns[method] = turns
	}
	q.mu.Unlock()
	if err := turns.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	return turns, nil
}
