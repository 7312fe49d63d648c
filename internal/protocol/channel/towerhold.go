package channel

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/keeper/tower"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// A payer that has a preimage can stall, and take the payment back if the phone is then killed. So a phone with a tower
// gives out no more preimages than the tower has room to claim for, and lets the claims of large sums go first.
const (
	// mostAheadOfTower is the sum of the unsigned payments whose preimages do not wait for the tower.
	mostAheadOfTower ln.Msat = 100_000_000
	// towerWait is how long the others do, so that a dead tower stops nothing.
	towerWait = 2 * time.Second
)

// AwaitsClaims reports whether preimages wait for the tower to have their claims.
func (c Warded) AwaitsClaims() bool { return c.tower.holdsUntil.After(c.env.Now) }

// mayReveal returns how many more preimages of HTLCs with outputs the peer may be sent. If until is not zero they wait for
// the tower, and so must our signature, or the peer would get a commitment for which the tower has no claims.
func (c *Channel) mayReveal() (count int, until time.Time) {
	var sent, waiting int
	var sum ln.Msat
	for _, h := range c.commits.HTLCs() {
		switch {
		case !(Warded{c}).unclaimed(h):
			continue
		case h.RemovalSent():
			sent++
		default:
			waiting++
		}
		sum += h.Amount
	}
	// The peer can hold two commitments on each funding.
	t, room := &c.tower, tower.MaxClaims/(2*(1+c.Splicer.CandidateCount()))-sent
	if c.closedUnseen() {
		room = 0
	}
	if waiting > 0 && room > 0 && sum > mostAheadOfTower && !t.failing && !c.towerHoldsClaims() {
		if t.holdsUntil.IsZero() {
			t.holdsUntil = c.env.Now.Add(towerWait)
		}
		if left := t.holdsUntil.Sub(c.env.Now); left > 0 && left <= towerWait {
			return 0, t.holdsUntil
		}
	}
	t.holdsUntil = time.Time{}
	return room, until
}

// towerHoldsClaims is about the peer's commitments. The peer can replace ours at will.
func (c *Channel) towerHoldsClaims() bool {
	held, now := c.tower.held.Claims, Warded{c}.claimsMark()
	held.local = now.local
	return held == now
}

// sendRemovals returns the time until which the channel waits for its tower, or zero.
func (s *session) sendRemovals() (until time.Time) {
	c := s.c
	switch {
	case c.pause.Paused():
		c.tower.holdsUntil = time.Time{}
		return until
	case !c.env.HasTower:
		c.commits.LogRemovals(s.sendRemoval)
		return until
	}
	room, until := c.mayReveal()
	allow := func(h *commitments.HTLC) bool {
		if !(Warded{c}).unclaimed(h) {
			return true
		}
		room--
		return room >= 0
	}
	c.commits.LogRemovalsIf(allow, s.sendRemoval)
	return until
}
