package node

import (
	"context"
	"sync"
	"time"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/op"
)

// longestTab bounds the wait for a leader that takes no event.
const longestTab = time.Minute

// Tab keeps count of the requests that a caller has given up, and that groups may still have to work through.
// Whoever rations callers must count those too, or a short deadline gets round every ration.
type Tab struct {
	mu      sync.Mutex
	open    int
	settled func()
}

type tabKey struct{}

// Context has the Node's calls put on t.
func (t *Tab) Context(ctx context.Context) context.Context {
	return context.WithValue(ctx, tabKey{}, t)
}

// Settle calls settled as soon as nothing is open.
func (t *Tab) Settle(settled func()) {
	t.mu.Lock()
	t.settled = settled
	t.mu.Unlock()
	t.add(0)
}

func (t *Tab) add(requests int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open += requests; t.open == 0 && t.settled != nil {
		t.settled()
		t.settled = nil
	}
}

// leaders is the part of a Host that tabbed needs.
type leaders interface {
	caller
	Leader(id replica.GroupID) (machine int, ok bool)
	Moved(id replica.GroupID) <-chan struct{}
}

// tabbed puts the calls that are given up on their context's Tab.
type tabbed struct{ leaders }

func (h tabbed) Call(ctx context.Context, id replica.GroupID, request any) (any, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	answer, err := h.leaders.Call(ctx, id, request)
	if tab, ok := ctx.Value(tabKey{}).(*Tab); ok && err != nil && ctx.Err() != nil {
		tab.add(1)
		go func() {
			defer tab.add(-1)
			h.awaitInbox(id)
		}()
	}
	return answer, err
}

// awaitInbox returns once a group has taken all that it was sent so far, or has dropped that with its leader. A group takes
// its calls in order, so a Mark shows it, whereas the answer to a payment or a wait for events could take for ever.
func (h tabbed) awaitInbox(id replica.GroupID) {
	moved := h.Moved(id)
	if _, led := h.Leader(id); !led {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), longestTab)
	defer cancel()
	go func() {
		select {
		case <-moved:
			cancel()
		case <-ctx.Done():
		}
	}()
	_, _ = h.leaders.Call(ctx, id, &op.Mark{}) // Any end will do.
}
