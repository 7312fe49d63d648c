package lnurl

import (
	"context"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"
)

// maxFetches is how many requests may be under way. The rest wait for a turn.
const maxFetches = 64

type callerKey struct{}

// ForToken marks a request as that of a token other than the admin's.
func ForToken(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, callerKey{}, name)
}

// share names some of the turns. No host can take all of a caller's, and no lesser token all of the others' or the admin's.
type share struct {
	token, host string
	turns       int64
}

// sharesFor lists the narrowest first, so that a request which waits holds no turn that another host or token could use.
func sharesFor(ctx context.Context, host string) []share {
	host, all := strings.ToLower(host), share{turns: maxFetches}
	if token, lesser := ctx.Value(callerKey{}).(string); lesser {
		return []share{{token, host, maxFetches / 4}, {token, "", maxFetches / 2}, {turns: maxFetches * 3 / 4}, all}
	}
	return []share{{"", host, maxFetches / 2}, all}
}

// turns has a queue for each share that is in use.
type turns struct {
	mu     sync.Mutex
	queues map[share]*queue
}

type queue struct {
	*semaphore.Weighted
	users int
}

// take waits for a turn, and fails only when ctx ends.
func (t *turns) take(ctx context.Context, host string) (release func(), ok bool) {
	release = func() {}
	for _, s := range sharesFor(ctx, host) {
		q, earlier := t.use(s, 1), release
		if q.Acquire(ctx, 1) != nil {
			t.use(s, -1)
			earlier()
			return nil, false
		}
		release = func() {
			q.Release(1)
			t.use(s, -1)
			earlier()
		}
	}
	return release, true
}

func (t *turns) use(s share, users int) *queue {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.queues == nil {
		t.queues = map[share]*queue{}
	}
	if t.queues[s] == nil {
		t.queues[s] = &queue{Weighted: semaphore.NewWeighted(s.turns)}
	}
	q := t.queues[s]
	if q.users += users; q.users == 0 {
		delete(t.queues, s)
	}
	return q
}
