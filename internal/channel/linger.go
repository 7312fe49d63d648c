package channel

import (
	"time"

	"harborlane.example/spliced/internal/ln"
)

// Nobody waits for the commitment that removes a settled payment, since the preimage has gone ahead of
// it. On a channel with steady traffic it waits for the next payment, until lingerFor after the last.
// Elsewhere it goes at once: a phone that has paid may leave, and an HTLC left behind closes its channel.
const (
	lingerFor = 1500 * time.Millisecond
	// Traffic is steady once it has gone on for steadyAfter with no gap of steadyGap.
	steadyAfter = 5 * time.Second
	steadyGap   = 2 * lingerFor
)

// traffic is what a connection has seen of new HTLCs, in either direction.
type traffic struct{ first, last time.Time }

func (t *traffic) note(now time.Time) {
	if now.Sub(t.last).Abs() >= steadyGap {
		t.first = now
	}
	t.last = now
}

func (t *traffic) steady() bool { return t.last.Sub(t.first) >= steadyAfter }

func (c *Channel) mayLinger() bool {
	s := c.session
	return s.traffic.steady() && c.env.Now.Sub(s.traffic.last).Abs() < lingerFor && !c.pause.Paused() && !c.Closing.Wanted
}

// lingersUntil returns the time for which a signature that could be sent is held back, or the zero time.
func (c *Channel) lingersUntil() (at time.Time) {
	// The peer's own updates never wait, since it may need them committed before it can pause.
	if !c.commits.CanSign() || !c.mayLinger() || !c.commits.OnlyProofsWait() {
		return at
	}
	return c.session.traffic.last.Add(lingerFor)
}

// lingering is what we have been paid and, while we linger, cannot spend yet.
func (c *Channel) lingering() (sum ln.Msat) {
	for _, h := range c.commits.HTLCs() {
		if h.Incoming && h.Preimage != nil && c.session.traffic.steady() {
			sum += h.Amount
		}
	}
	return sum
}
