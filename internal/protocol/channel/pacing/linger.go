package pacing

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/deadlines"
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
	stayBlocks = deadlines.ClaimAhead + deadlines.SpliceLead + 6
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

// staysUntil is a whole second, so that a hub ends many waits in one step.
func (t *traffic) staysUntil() time.Time { return t.last.Add(stayFor).Truncate(time.Second) }

func (p *Pacer) unhurried() bool { return !p.host.Draining() }

func (p *Pacer) mayLinger() bool {
	t := &p.traffic
	return t.steady() && p.node.Now.Sub(t.last).Abs() < lingerFor && p.unhurried()
}

func (p *Pacer) mayStay() bool { return p.hasTime() && p.littleStays() }

// hasTime reports whether nothing of ours would be held up by the long wait.
func (p *Pacer) hasTime() bool {
	t := &p.traffic
	nearExpiry := func(h *commitments.HTLC) bool { return p.node.BlocksLeft(h) < stayBlocks }
	// A splice pauses many channels at once, and each would have to end its wait within the pause.
	return p.node.Stays && !t.pressed && !p.node.Now.Before(t.last) && p.unhurried() && !p.host.SpliceDue() &&
		!slices.ContainsFunc(p.commits.HTLCs(), nearExpiry) && !p.wouldLookLate()
}

// wouldLookLate reports whether more waiting could bring settled payments to where a rise in fees closes the channel for
// them. That takes blocks seconds apart, and a next payment, which keeps them in our commitment for a second wait.
func (p *Pacer) wouldLookLate() bool {
	halfway := func(h *commitments.HTLC) bool { return deadlines.HalfwayToLate(p.node, h) }
	return slices.ContainsFunc(p.commits.HTLCs(), halfway) && Lingering(p.commits) > p.host.Limits().MaxSmall.Msat()
}

// littleStays needs no hurry when it turns false: the end that has settled one too many signs for it.
func (p *Pacer) littleStays() bool {
	settled, paid := 0, ln.Msat(0)
	for _, h := range p.commits.HTLCs() {
		if h.Preimage != nil {
			settled++
		}
		if h.Preimage != nil && h.Incoming {
			paid += h.Amount
		}
	}
	return settled <= stayHTLCs && paid <= p.commits.Folded().Ours/stayShare
}

// GiveLeave is for a signature that is about to be sent.
func (p *Pacer) GiveLeave() (patient, stays bool) {
	if p.host.Conn().Init.Has(lnwire.Lingering) {
		p.traffic.given = leave{patient: p.mayLinger(), stays: p.node.Now.Before(p.traffic.staysUntil()) && p.mayStay()}
	}
	return p.traffic.given.patient, p.traffic.given.stays
}

// LingersUntil returns the time for which a signature that could be sent is held back, or the zero time.
func (p *Pacer) LingersUntil() (at time.Time) {
	if !p.commits.CanSign() {
		return at
	}
	t := &p.traffic
	if p.node.Now.Before(t.followsUntil) && p.follows() {
		return t.followsUntil
	}
	if t.got.stays && p.commits.OnlyProofsWait(true) && p.mayStay() {
		until := t.staysUntil()
		if !p.commits.OnlyProofsWait(false) {
			until = until.Add(followAfter)
		}
		if p.node.Now.Before(until) {
			return until
		}
	}
	if p.mayLinger() && p.commits.OnlyProofsWait(t.got.patient) {
		return t.last.Add(lingerFor)
	}
	return at
}

// follows reports whether our signature would be wasted: it only answers the peer's removals, and the peer has more to sign.
func (p *Pacer) follows() bool {
	return p.unhurried() && p.commits.OnlyPeerMoves() && p.commits.OnlyProofsWait(true)
}

// EndStay takes back a leave that we regret. A signature that goes at once does that by itself.
func (p *Pacer) EndStay() {
	if !p.commits.CanSign() || p.follows() || !p.LingersUntil().IsZero() {
		p.Hurry()
		p.traffic.followsUntil = p.node.Now.Add(followAfter)
	}
}

// RegretsStaying reports whether the peer may be in the long wait by our leave, when it no longer suits us.
func (p *Pacer) RegretsStaying() bool {
	return p.traffic.given.stays && !p.hasTime()
}

// RestsUntil returns when the long wait is over at both ends, if both have given leave for it.
func (p *Pacer) RestsUntil() (at time.Time) {
	if p.host.Online() && p.traffic.given.stays && p.traffic.got.stays {
		return p.traffic.staysUntil().Add(followAfter)
	}
	return at
}

// Hurry asks for the signature that the peer may be holding back.
func (p *Pacer) Hurry() {
	if t := &p.traffic; t.given != (leave{}) {
		t.given = leave{}
		p.host.Conn().Send(&lnwire.Hurry{On: p.host.On()})
	}
}

// Lingering is what we have been paid, and cannot spend until its removal is signed.
func Lingering(commits *commitments.State) (sum ln.Msat) {
	for _, h := range commits.HTLCs() {
		if h.Incoming && h.Preimage != nil {
			sum += h.Amount
		}
	}
	return sum
}
