package peer

import (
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
	mu    sync.Mutex
	until map[ln.Hash]time.Time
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
		return false
	}
	now := time.Now()
	first = !e.prune(now)
	if first {
		e.until = map[ln.Hash]time.Time{}
	}
	e.until[payment] = now.Add(expectFor)
	return first
}

func (e *expectations) any() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.prune(time.Now())
}

// prune deletes until it meets one that is still expected. A map's order is random, so about half at
// most are ever stale.
func (e *expectations) prune(now time.Time) (left bool) {
	for payment, until := range e.until {
		if until.After(now) {
			return true
		}
		delete(e.until, payment)
	}
	return false
}
