package channel

import (
	"time"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
)

// Nobody waits for the commitment that removes a settled payment, since the preimage has gone ahead of
// it. On a channel with steady traffic it waits for the next payment, until lingerFor after the last.
// Elsewhere it goes at once: a phone that has paid may leave, and an HTLC left behind closes its channel.
// The end that got the preimage waits too, if the other's signature said that it may. See journal/when-to-sign.md.
const (
	lingerFor = 1500 * time.Millisecond
	// Traffic is steady once it has gone on for steadyAfter with no gap of steadyGap.
	steadyAfter = 5 * time.Second
	steadyGap   = 2 * lingerFor
)

// traffic is what a connection has seen of new HTLCs, in either direction.
type traffic struct {
	first, last time.Time
	// patient says that our last signature lets the peer linger, and peerPatient that its last lets us.
	patient, peerPatient bool
}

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
	if !c.commits.CanSign() || !c.mayLinger() || !c.commits.OnlyProofsWait(c.session.traffic.peerPatient) {
		return at
	}
	return c.session.traffic.last.Add(lingerFor)
}

// hurry asks for the signature that the peer may be holding back. We cannot send stfu without it.
func (c *Channel) hurry() {
	if t := &c.session.traffic; t.patient {
		t.patient = false
		c.send(&lnwire.Hurry{On: c.on()})
	}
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
