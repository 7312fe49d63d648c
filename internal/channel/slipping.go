package channel

import (
	"slices"

	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onchain"
)

// Payments that were worth claiming when we took them count toward no limit. If their payer leaves them unsigned
// once they are settled, a rise in fees takes them toward the line all together.

// slipGrace is how many blocks the payer has to sign first. It outlasts the long wait, even with a block every few seconds.
const slipGrace = 6

// settledPassLimit reports whether the payments whose preimages we have, and whose amounts match, come to more than maxSmall.
func (c *Channel) settledPassLimit(match func(ln.Msat) bool) bool {
	var sum ln.Msat
	for _, h := range c.commits.HTLCs() {
		if h.Incoming && h.Preimage != nil && match(h.Amount) {
			sum += h.Amount
		}
	}
	return sum > maxSmall.Msat()
}

func (c *Channel) marginal(amount ln.Msat) bool {
	return onchain.Marginal(amount, false, c.env.market())
}

func (c *Channel) claimable(amount ln.Msat) bool { return onchain.WorthClaiming(amount, c.env.FeeRate) }

// worthClosingFor judges a settled payment alone, and then with the others.
func (c *Channel) worthClosingFor(h *commitments.HTLC) bool {
	return c.claimable(h.Amount) || c.marginal(h.Amount) && c.settledPassLimit(c.marginal)
}

// slipping reports whether a settled payment cannot wait for its deadline, since a further rise would leave nothing of it. Either
// claims already take over half of many such ones, or the commitment's outputs or a splice under it lack more than they may,
// or it will soon need a coin that we may not have.
func (c *Channel) slipping(h *commitments.HTLC) bool {
	slips := func(amount ln.Msat) bool { return c.marginal(amount) && !onchain.WorthBatching(amount, c.env.market()) }
	switch {
	case c.env.Height < h.ClaimedAt+slipGrace:
		return false
	case slips(h.Amount):
		return c.settledPassLimit(slips)
	}
	dear := c.bloated() && c.muchAtStake() || c.spliceLags() || c.nearlyOutrun()
	return dear && c.settledPassLimit(c.claimable)
}

// nearlyOutrun reports whether a close that has to pay its own way still does, and would not after a rise of a third.
// A small channel never has that margin, so the market must have begun to rise, unless its next step would be too much.
func (c *Channel) nearlyOutrun() bool {
	market := c.env.market()
	if c.Rise.From == 0 || c.commits.HeldRate() < market || c.backed() {
		return false
	}
	rising := 16*market > 17*c.Rise.From
	return rising && c.outrunAt(4*market/3) || c.outrunAt(market+max(market/16, ln.SatPerVByte(1)))
}

// outrunAt reports whether a market would leave behind our commitment, or one that the peer could park.
func (c *Channel) outrunAt(market ln.FeeRate) bool {
	_, parks := c.commits.OutOfReach(market)
	return c.commits.HeldRate() < market || parks
}

// slippedAlarm is for a market that has jumped past them between two blocks.
func (c *Channel) slippedAlarm() string {
	lost := func(amount ln.Msat) bool { return !c.claimable(amount) && !c.marginal(amount) }
	waits := func(h *commitments.HTLC) bool {
		return h.Incoming && h.Preimage != nil && c.env.Height >= h.ClaimedAt+slipGrace
	}
	if c.Stage != active || !slices.ContainsFunc(c.commits.HTLCs(), waits) || !c.settledPassLimit(lost) {
		return ""
	}
	return "the peer has not signed for payments of over 100,000 sat that would cost more to claim than they are worth; it can take them back if fees stay up until they expire"
}
