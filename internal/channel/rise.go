package channel

import (
	"cmp"
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/risk"
)

// This file acts on risk.Policy's Review, block by block.
const (
	// lapseBlocks is how long an honest peer's HTLCs can go on crossing a rise.
	lapseBlocks = 2
	// riseGrace is how many blocks the peer has to end its HTLCs before a rise closes the channel. It outlasts the
	// longest wait for a signature, even with a block every few seconds.
	riseGrace = 6
)

// rise has the heights since which a rise in fees has had the channel past its limits, or zeros.
type rise struct {
	// Outgrown is for an allowance whose cut the peer has not answered, and Bloated for the outputs that there are, or a splice.
	Outgrown int32 `cbor:"1,keyasint"`
	Bloated  int32 `cbor:"2,keyasint"`
	// Calm is as in risk.Policy.CannotWait.
	Calm ln.FeeRate `cbor:"3,keyasint,omitzero"`
}

func (c *Channel) noteRise() {
	if len(c.commits.HTLCs()) == 0 {
		c.Rise = rise{}
		return
	}
	p, was, now := c.position(), c.Rise, rise{}
	if limits.MuchAtStake(p) && c.Local.MaxHTLCs > mostFixed && p.Allowed > lapsedAllowance(&p.Commitments) {
		now.Outgrown = cmp.Or(was.Outgrown, c.env.Tip)
	}
	action := limits.Review(risk.Assess(p))
	if action != risk.CarryOn {
		now.Bloated = cmp.Or(was.Bloated, c.env.Tip)
	}
	if action == risk.CloseNow && c.env.lasted(now.Bloated, 1) { // the rest of the peer's time could lose it all
		now.Bloated = min(now.Bloated, c.env.Height-riseGrace)
	}
	if p.Coinless && limits.PiledUp(p, risk.Claimable, risk.Claimable) {
		now.Calm = min(cmp.Or(was.Calm, p.Market), p.Market)
	}
	c.Rise = now
}

func (e *Env) lasted(since, blocks int32) bool { return since != 0 && e.Height >= since+blocks }

// over reports whether we must close while we still can. The peer may hold the other end of a
// forward too, and settle it when that is too late. So may an app with a payment that it holds.
func (r rise) over(env *Env) bool { return env.lasted(r.Bloated, riseGrace) }

// longUnsigned reports whether the payer of a settled payment has had its time to sign.
func (e *Env) longUnsigned(h *commitments.HTLC) bool {
	return h.Incoming && h.Preimage != nil && e.Height >= h.ClaimedAt+riseGrace
}

// slipping reports whether a settled payment cannot wait for its deadline.
func (c *Channel) slipping(h *commitments.HTLC) bool {
	return c.env.longUnsigned(h) && limits.CannotWait(c.position(), h.Amount, c.Rise.Calm)
}

// risesPast reports whether a node that keeps a reserve would lose an HTLC to the market by waiting for its last blocks.
func (c *Channel) risesPast(h *commitments.HTLC) bool {
	return !c.env.unreserved() && (c.Rise.over(c.env) || c.slipping(h))
}

func (c *Channel) riseAlarm() string {
	switch {
	case c.Stage != active:
	case slices.ContainsFunc(c.commits.HTLCs(), c.env.longUnsigned) && limits.PiledUp(c.position(), risk.Lost, risk.Lost):
		return "the peer has not signed for payments of over 100,000 sat that would cost more to claim than they are worth; it can take them back if fees stay up until they expire"
	case c.Rise.Bloated != 0:
		return fmt.Sprintf("%s; it closes by height %d unless they end or fees fall", outgrownReason, c.Rise.Bloated+riseGrace)
	}
	return ""
}

const outgrownReason = "a rise in fees is making a close too dear for the payments in flight"

// closeReason is for an HTLC that is due.
func (c *Channel) closeReason(h *commitments.HTLC) string {
	if c.Rise.over(c.env) || h.Incoming && c.blocksLeft(h) > claimAhead+spliceLead {
		return outgrownReason
	}
	return fmt.Sprintf("the peer has not settled an HTLC that expires at height %d", h.Expiry)
}
