package peer

import (
	"cmp"
	"container/list"
	"sync"
	"time"

	"harborlane.example/spliced/internal/ln"
)

// admission lets new links reach their shards no faster than the shards answer. In a storm the rest
// wait here, where they cost nothing and preferred peers can go first, and not in front of payments.
type admission struct {
	most int
	// patience is how long a link keeps its place, so that one stuck shard cannot shut out the others.
	patience time.Duration

	mu            sync.Mutex
	inside        int
	first, others list.List // of *ticket
	preferred     map[ln.NodeID]struct{}
	waiting       map[ln.NodeID]*ticket
}

func newAdmission(l Limits) *admission {
	return &admission{
		most: l.Admissions, patience: l.Admission, preferred: map[ln.NodeID]struct{}{}, waiting: map[ln.NodeID]*ticket{},
	}
}

// ticket is a link's claim to a place. A peer has one at a time.
type ticket struct {
	a    *admission
	peer ln.NodeID
	// called is closed once it waits no longer, whether admitted or released.
	called chan struct{}

	// Guarded by a.mu.
	queue   *list.List // nil unless it waits
	element *list.Element
	expiry  *time.Timer // nil unless it has a place
}

// Prefer says whether a peer is in the middle of a splice. If it is, it is dialled more often while it
// is away, and admitted before others.
func (m *Manager) Prefer(peer ln.NodeID, preferred bool) { m.admission.prefer(peer, preferred) }

func (a *admission) prefer(peer ln.NodeID, preferred bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !preferred {
		delete(a.preferred, peer)
		return
	}
	a.preferred[peer] = struct{}{}
	// After a restart, peers can arrive before their shard has read its channels.
	if t := a.waiting[peer]; t != nil && t.queue == &a.others {
		t.leaveQueue()
		t.join(&a.first)
	}
}

func (a *admission) prefers(peer ln.NodeID) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, preferred := a.preferred[peer]
	return preferred
}

// ask returns a ticket, and whether it has to wait.
func (a *admission) ask(peer ln.NodeID) (t *ticket, waits bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	t = &ticket{a: a, peer: peer, called: make(chan struct{})}
	switch _, preferred := a.preferred[peer]; {
	case a.inside < a.most:
		t.admit()
	case preferred:
		t.join(&a.first)
	default:
		t.join(&a.others)
	}
	return t, t.queue != nil
}

func (t *ticket) join(queue *list.List) {
	t.queue, t.element, t.a.waiting[t.peer] = queue, queue.PushBack(t), t
}

func (t *ticket) leaveQueue() {
	t.queue.Remove(t.element)
	t.queue, t.element = nil, nil
	delete(t.a.waiting, t.peer)
}

func (t *ticket) admit() {
	t.a.inside++
	t.expiry = time.AfterFunc(t.a.patience, t.release)
	close(t.called)
}

// release gives up the wait, or passes the place on. It may be repeated, and called on nil.
func (t *ticket) release() {
	if t == nil {
		return
	}
	a := t.a
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case t.queue != nil:
		t.leaveQueue()
		close(t.called)
	case t.expiry != nil:
		t.expiry.Stop()
		t.expiry = nil
		a.inside--
		if front := cmp.Or(a.first.Front(), a.others.Front()); front != nil {
			next := front.Value.(*ticket)
			next.leaveQueue()
			next.admit()
		}
	}
}
