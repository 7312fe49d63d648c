package peer

import (
	"maps"
	"sync"
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

// expectFor is how long after an invoice was made, or a payment sent, someone is likely to be waiting.
const expectFor = 2 * time.Minute

// signatureWithin is how long a quiet link waits for a new payment's signature, which makes a ping needless.
const signatureWithin = 25 * time.Millisecond

// expectations are the payments that this node waits to hear of.
type expectations struct {
	mu sync.Mutex
	// The newest is kept apart. It is usually a phone's only one, and while it stands the others need no look.
	newest      ln.Hash
	newestUntil time.Time
	until       map[ln.Hash]time.Time
	// sweepAt is the size at which the map is next rid of stale ones.
	sweepAt int
}

// Expect says whether this node waits for a payment, or for its outcome. While it waits for any, it
// pings its hubs every second, since nothing else would show that a machine has died.
func (m *Manager) Expect(payment ln.Hash, coming bool) {
	if !m.expected.set(payment, coming) {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for peer, k := range m.kept {
		k.needed.Ring()
		if s := m.links[peer]; s != nil && s.life.wary != nil {
			s.mu.Lock()
			if s.life.timer != nil && s.reason == nil {
				s.checkBy(time.Now().Add(max(time.Until(s.pingDue()), signatureWithin)))
			}
			s.mu.Unlock()
		}
	}
}

// set reports whether it added the only one.
func (e *expectations) set(payment ln.Hash, coming bool) (first bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !coming {
		delete(e.until, payment)
		if payment == e.newest {
			e.newestUntil = time.Time{}
		}
		return false
	}
	now := time.Now()
	first = !e.anyAt(now)
	delete(e.until, payment)
	if payment != e.newest && e.newestUntil.After(now) {
		e.shelveNewest(now)
	}
	e.newest, e.newestUntil = payment, now.Add(expectFor)
	return first
}

func (e *expectations) shelveNewest(now time.Time) {
	if e.until == nil {
		e.until = map[ln.Hash]time.Time{}
	}
	if len(e.until) >= e.sweepAt {
		maps.DeleteFunc(e.until, func(_ ln.Hash, until time.Time) bool { return !until.After(now) })
		e.sweepAt = 2*len(e.until) + 8
	}
	e.until[e.newest] = e.newestUntil
}

func (e *expectations) any() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.anyAt(time.Now())
}

// anyAt deletes stale ones until it meets one that is still expected.
func (e *expectations) anyAt(now time.Time) bool {
	if e.newestUntil.After(now) {
		return true
	}
	for payment, until := range e.until {
		if until.After(now) {
			return true
		}
		delete(e.until, payment)
	}
	e.until, e.sweepAt = nil, 0
	return false
}
