package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
)

// routes is a machine's view of who owns what. It is only a guide, since each group checks what it is asked.
//
// A machine reports the maps of the groups that it leads, and goes by the newest that any machine reports. Nothing is
// stored or passed on at second hand, so the view also follows groups that a restore has taken back to an older map.
type routes struct {
	current atomic.Pointer[slot.Directory]

	mu sync.Mutex
	// ofGroup has the last map of each group that has led here with some slots.
	ofGroup map[group.Index]*slot.Map
	changed chan struct{}
}

func (r *routes) note(g group.Index, m *slot.Map) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ofGroup == nil {
		r.ofGroup = map[group.Index]*slot.Map{}
	}
	r.ofGroup[g] = m
	if len(m.Slots(g)) == 0 { // It is not told of moves.
		delete(r.ofGroup, g)
	}
}

// firstHand returns nil if no group leads here.
func (r *routes) firstHand(leadsHere func(group.Index) bool) (newest *slot.Map) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.newestOf(leadsHere)
}

func (r *routes) newestOf(counts func(group.Index) bool) (newest *slot.Map) {
	for g, m := range r.ofGroup {
		if counts(g) {
			newest = slot.Newer(newest, m)
		}
	}
	return newest
}

// review reports whether the view has changed.
func (r *routes) review(leadsHere func(group.Index) bool, reported func() []*slot.Map) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	newest := r.newestOf(leadsHere)
	for _, m := range reported() {
		newest = slot.Newer(newest, m)
	}
	if now := r.current.Load(); newest == nil || now != nil && now.Equal(newest) {
		return false
	}
	r.current.Store(&slot.Directory{Map: newest})
	if r.changed != nil {
		close(r.changed)
		r.changed = nil
	}
	return true
}

// nextChange returns a channel that is closed when the view next changes.
func (r *routes) nextChange() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.changed == nil {
		r.changed = make(chan struct{})
	}
	return r.changed
}

func (n *Node) slots() *slot.Directory {
	if n.routes.current.Load() == nil {
		n.routes.current.CompareAndSwap(nil, &slot.Directory{Map: slot.Founding(n.cfg.Shards)})
	}
	return n.routes.current.Load()
}

// noteMap runs before a shard that has handed over slots hangs up, so their peers are sent straight to the new owner.
func (n *Node) noteMap(g group.Index, m *slot.Map) {
	n.routes.note(g, m)
	if n.routes.review(func(other group.Index) bool { return other == g || n.leadsHere(other) }, n.cfg.Host.Maps) {
		n.cfg.Host.ReportSoon()
	}
}

func (n *Node) leadsHere(g group.Index) bool {
	machine, ok := n.cfg.Host.Leader(n.groupID(g))
	return ok && machine == n.cfg.Host.Self()
}

// slotsMoved is a WrongGroup in answer to a request that names no slot. It never leaves this package.
type slotsMoved struct{ *slot.WrongGroup }

func (slotsMoved) Error() string { return "the shard's slots have changed" }

// redirects paces the repeats of a call. Groups that disagree send it back and forth until their mail has arrived.
type redirects int

const (
	freeRedirects     = 2
	redirectPause     = 5 * time.Millisecond
	lastRedirectPause = 200 * time.Millisecond
)

func (r *redirects) pause(ctx context.Context) error {
	*r++
	if *r <= freeRedirects {
		return nil
	}
	select {
	case <-time.After(min(time.Duration(*r-freeRedirects)*redirectPause, lastRedirectPause)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// onOneMap runs read again until all the shards that it asks with callScoped agree with the map that it is given.
func onOneMap[A any](ctx context.Context, n *Node, read func(*slot.Map) (A, error)) (A, error) {
	var tries redirects
	for m := n.slots().Map; ; {
		answer, err := read(m)
		moved, ok := errors.AsType[slotsMoved](err)
		if !ok {
			return answer, err
		}
		if err := tries.pause(ctx); err != nil {
			return answer, err
		}
		m = moved.Map
		if tries%2 == 0 { // Each in turn, since after a restore the higher version may be the wrong one.
			m = n.slots().Map
		}
	}
}

// scoped returns what to send an owner for all its slots. Those of a node that is no hub never move.
func (n *Node) scoped(m *slot.Map, to group.Index, request op.Request) op.Request {
	if !n.cfg.Coordinator || len(m.Slots(to)) == 0 {
		return request
	}
	return &op.Scoped{Request: request, Slots: m.Slots(to), Version: m.Version}
}

// callScoped asks one owner about all the slots that a map gives it.
func callScoped[A any](ctx context.Context, n *Node, m *slot.Map, to group.Index, request op.Request) (*A, error) {
	return call[A](ctx, n, to, n.scoped(m, to, request))
}

// callOwners is callScoped for each of a map's Owners.
func callOwners[A any](ctx context.Context, n *Node, m *slot.Map, request op.Request) ([]*A, error) {
	return fanOut(ctx, m.Owners(), func(ctx context.Context, to group.Index) (*A, error) { return callScoped[A](ctx, n, m, to, request) })
}

// callShards asks about every slot once, and fails if any shard does: a partial listing would look complete.
func callShards[A any](ctx context.Context, n *Node, request op.Request) ([]*A, error) {
	return onOneMap(ctx, n, func(m *slot.Map) ([]*A, error) { return callOwners[A](ctx, n, m, request) })
}
