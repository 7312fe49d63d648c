package channel

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
)

// Nobody waits for the commitment that removes a settled payment, since the preimage has gone ahead of
// it, so it can wait for the next payment. But a phone that has paid may leave, and an HTLC left behind
// closes its channel. So it waits briefly, and only in steady traffic, unless both ends have said that they
// stay: that they will not stop without notice. See journal/when-to-sign.md and journal/staying.md.
const (
	// lingerFor and stayFor are the two waits, from the last new HTLC.
	lingerFor = 1500 * time.Millisecond
	stayFor   = 10 * time.Second
	// followAfter is added for an end that owes an answer, so that the two signatures do not cross.
	followAfter = time.Second
	// Traffic is steady once it has gone on for steadyAfter with no gap of steadyGap.
	steadyAfter = 5 * time.Second
	steadyGap   = 2 * lingerFor

	// The long wait is for at most stayHTLCs settled HTLCs, which bring us one part in stayShare of our balance or less.
	stayHTLCs = 8
	stayShare = 4
	// stayBlocks is the least that every HTLC must have left, so that the wait never takes one near the chain.
	stayBlocks = claimAhead + spliceLead + 6
)

// leave is what an end's last signature lets the other do.
type leave struct{ patient, stays bool }

// traffic is what a connection has seen of new HTLCs, in either direction.
type traffic struct {
	first, last time.Time
	given, got  leave
	// pressed says that a payment has been refused as busy since the last one, which ends the long wait.
	pressed bool
	// followsUntil is how long our answer waits for a signature that we have asked for, to end the long wait.
	followsUntil time.Time
}

func (t *traffic) note(now time.Time) {
	if now.Sub(t.last).Abs() >= steadyGap {
		t.first = now
	}
	t.last, t.pressed, t.followsUntil = now, false, time.Time{}
}

func (t *traffic) steady() bool { return t.last.Sub(t.first) >= steadyAfter }

func (t *traffic) hear(m *lnwire.CommitmentSigned) { t.got = leave{m.Patient, m.Stays} }

// staysUntil is a whole second, so that a hub ends many waits in one step.
func (t *traffic) staysUntil() time.Time { return t.last.Add(stayFor).Truncate(time.Second) }

func (c *Channel) unhurried() bool { return !c.pause.Paused() && !c.Closing.Wanted }

func (c *Channel) mayLinger() bool {
	t := &c.session.traffic
	return t.steady() && c.env.Now.Sub(t.last).Abs() < lingerFor && c.unhurried()
}

func (c *Channel) mayStay() bool { return c.hasTime() && c.littleStays() }

// hasTime reports whether nothing of ours would be held up by the long wait.
func (c *Channel) hasTime() bool {
	t := &c.session.traffic
	nearExpiry := func(h *commitments.HTLC) bool { return c.blocksLeft(h) < stayBlocks }
	// A splice pauses many channels at once, and each would have to end its wait within the pause.
	splicing := c.Request != nil || c.Splicer.CandidateCount() > 0
	return c.env.Stays && !t.pressed && !c.env.Now.Before(t.last) && c.unhurried() && !splicing &&
		!slices.ContainsFunc(c.commits.HTLCs(), nearExpiry)
}

// littleStays needs no hurry when it turns false: the end that has settled one too many signs for it.
func (c *Channel) littleStays() bool {
	settled, paid := 0, ln.Msat(0)
	for _, h := range c.commits.HTLCs() {
		if h.Preimage != nil {
			settled++
		}
		if h.Preimage != nil && h.Incoming {
			paid += h.Amount
		}
	}
	return settled <= stayHTLCs && paid <= c.Balance()/stayShare
}

// giveLeave is for a signature that is about to be sent.
func (c *Channel) giveLeave() leave {
	s := c.session
	if s.conn.Init.Has(lnwire.Lingering) {
		s.traffic.given = leave{patient: c.mayLinger(), stays: c.env.Now.Before(s.traffic.staysUntil()) && c.mayStay()}
	}
	return s.traffic.given
}

// lingersUntil returns the time for which a signature that could be sent is held back, or the zero time.
func (c *Channel) lingersUntil() (at time.Time) {
	if !c.commits.CanSign() {
		return at
	}
	t := &c.session.traffic
	if c.env.Now.Before(t.followsUntil) && c.follows() {
		return t.followsUntil
	}
	if t.got.stays && c.commits.OnlyProofsWait(true) && c.mayStay() {
		until := t.staysUntil()
		if !c.commits.OnlyProofsWait(false) {
			until = until.Add(followAfter)
		}
		if c.env.Now.Before(until) {
			return until
		}
	}
	if c.mayLinger() && c.commits.OnlyProofsWait(t.got.patient) {
		return t.last.Add(lingerFor)
	}
	return at
}

// follows reports whether our signature would be wasted: it only answers the peer's removals, and the peer has more to sign.
func (c *Channel) follows() bool {
	return c.unhurried() && c.commits.OnlyPeerMoves() && c.commits.OnlyProofsWait(true)
}

// endStay takes back our leave if it no longer suits us. A signature that goes at once does that by itself.
func (c *Channel) endStay() {
	if c.RegretsStaying() && (!c.commits.CanSign() || c.follows() || !c.lingersUntil().IsZero()) {
		c.hurry()
		c.session.traffic.followsUntil = c.env.Now.Add(followAfter)
	}
}

// RegretsStaying reports whether the peer may be in the long wait by our leave, when it no longer suits us.
// The channel must then be advanced.
func (c *Channel) RegretsStaying() bool {
	return c.Online() && c.session.traffic.given.stays && c.HasHTLCs() && !c.hasTime()
}

// restsUntil returns when the long wait is over at both ends, if both have given leave for it.
func (c *Channel) restsUntil() (at time.Time) {
	if c.Online() && c.session.traffic.given.stays && c.session.traffic.got.stays {
		return c.session.traffic.staysUntil().Add(followAfter)
	}
	return at
}

// hurry asks for the signature that the peer may be holding back.
func (c *Channel) hurry() {
	if t := &c.session.traffic; t.given != (leave{}) {
		t.given = leave{}
		c.send(&lnwire.Hurry{On: c.on()})
	}
}

// SoonSpendable is what the channel can send once nothing lingers.
func (c *Channel) SoonSpendable() ln.Msat {
	v := c.View()
	return v.Spendable + v.Arriving
}

// lingering is what we have been paid, and cannot spend until its removal is signed.
func (c *Channel) lingering() (sum ln.Msat) {
	for _, h := range c.commits.HTLCs() {
		if h.Incoming && h.Preimage != nil {
			sum += h.Amount
		}
	}
	return sum
}
