package peer

import (
	"cmp"
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

// admissionsPerThread sets the pace of a crowd. Each link brings about half a millisecond of work in this step and the
// next few, and in a crowd a payment waits behind that much for every place, at each of its own steps.
const admissionsPerThread = 64

// handshakesPerAdmission is how far handshakes run ahead of a long queue. They must gain on it, because a preferred peer
// is known only after its handshake, and a caller waits for that only so long.
const handshakesPerAdmission = 2

// The crowd that follows a restart has rushPlaces times the places, until rushLasts after its line was last long.
const rushPlaces, rushLasts = 8, time.Second

// admission lets new links reach their shards no faster than the shards answer. In a storm the rest
// wait here, where they cost nothing and preferred peers can go first, and not in front of payments.
type admission struct {
	most int
	// patience is how long a link keeps its place, so that one stuck shard cannot shut out the others.
	// It must be longer than a busy shard takes, or links would come in at a fixed rate just when the shards are behind.
	patience time.Duration
	// While longQueue links wait, each handshake takes one of the credits that the queue earns by moving.
	longQueue int
	credits   chan struct{}
	slowStart *slowStart
	// rushed is when the line last had the crowd that follows a restart, or nil.
	rushed atomic.Pointer[time.Time]

	mu            sync.Mutex
	inside        int
	first, others list.List // of *ticket
	preferred     map[ln.NodeID]struct{}
	waiting       map[ln.NodeID]*ticket
}

func newAdmission(l Limits) *admission {
	return &admission{
		most: l.Admissions, patience: l.Admission, preferred: map[ln.NodeID]struct{}{}, waiting: map[ln.NodeID]*ticket{},
		longQueue: max(l.Admissions, admissionsPerThread), credits: make(chan struct{}, handshakesPerAdmission*l.Admissions),
		slowStart: newSlowStart(cores()),
	}
}

// ticket is a link's claim to a place. A peer has one at a time.
type ticket struct {
	a    *admission
	peer ln.NodeID
	// called is closed once it waits no longer, whether admitted or released.
	called chan struct{}

	// Guarded by a.mu.
	queue    *list.List // nil unless it waits
	element  *list.Element
	expiry   *time.Timer // nil unless it has a place
	admitted time.Time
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

// noteLine is given the number of callers in line, before each handshake. A full network needs a slower door, and fewer requests.
func (a *admission) noteLine(now time.Time, waiting int, congested bool) {
	if congested {
		a.rushed.Store(nil)
	} else if a.slowStart.restarting(now, waiting) {
		a.rushed.Store(new(now))
		a.mu.Lock()
		defer a.mu.Unlock()
		a.fill()
	}
}

// Restarted reports whether the crowd that follows a restart has waited at the door so lately.
func (m *Manager) Restarted(within time.Duration) bool { return m.admission.rushedWithin(within) }

func (a *admission) rushedWithin(d time.Duration) bool {
	at := a.rushed.Load()
	return at != nil && time.Since(*at) < d
}

func (a *admission) rushing() bool { return a.rushedWithin(rushLasts) }

// hasPlace needs mu.
func (a *admission) hasPlace() bool {
	return a.inside < a.most || a.inside < rushPlaces*a.most && a.rushing()
}

// fill gives the free places to those that wait. It needs mu.
func (a *admission) fill() {
	for a.first.Len()+a.others.Len() > 0 && a.hasPlace() {
		next := cmp.Or(a.first.Front(), a.others.Front()).Value.(*ticket)
		next.leaveQueue()
		next.admit()
	}
}

// paceHandshake returns when another handshake may begin, or false if stop closes first. Unpaced, a crowd's
// handshakes would take the processor from the shards, only for its links to wait here.
func (a *admission) paceHandshake(stop <-chan struct{}) bool {
	if !a.rushing() {
		// Each wait lets a few through, which then share a batch on the curve.
		if delay := a.slowStart.delay(time.Now()); delay > 0 && !sleep(delay+handshakeTick, stop, nil) {
			return false
		}
	}
	a.mu.Lock()
	long := len(a.waiting) >= a.longQueue
	a.mu.Unlock()
	if !long {
		return true
	}
	select {
	case <-a.credits:
		return true
	case <-stop:
		return false
	}
}

// ask returns a ticket, and whether it has to wait.
func (a *admission) ask(peer ln.NodeID) (t *ticket, waits bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	t = &ticket{a: a, peer: peer, called: make(chan struct{})}
	switch _, preferred := a.preferred[peer]; {
	case a.hasPlace():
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
	for range handshakesPerAdmission {
		select {
		case t.a.credits <- struct{}{}:
		default:
		}
	}
}

func (t *ticket) admit() {
	t.a.inside, t.admitted = t.a.inside+1, time.Now()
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
		a.slowStart.observe(time.Since(t.admitted))
		a.fill()
	}
}
