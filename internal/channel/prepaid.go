package channel

import (
	"errors"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
)

// An end with no reserve of coins gets a prepaid transaction for each HTLC that it may have to enforce. The
// offerer fixes its fee when it adds the HTLC, so every commitment that holds the HTLC, on any funding, has
// the same one, and a later commitment cannot take it away. See journal/no-coin.md.
const (
	// claimMargin is how far the market may rise before a prepaid transaction falls behind it.
	claimMargin = 3
	// minClaimRate, 10 sat/vB, and a peer's estimate may take up to 1/modestShare of an HTLC. Our own estimate may take half.
	minClaimRate = maxCommitRate
	modestShare  = 10
	// largeSum is the least that is worth a signature on a timeout, and a balance that can pay for smaller ones.
	largeSum ln.Msat = 100_000_000
)

// claimFees chooses the fees for an HTLC that we are about to offer.
func (c *Channel) claimFees(amount, spendable ln.Msat) (fees lnwire.ClaimFees) {
	told := c.session.estimates
	if told.theirs != 0 {
		modest := max(minClaimRate, 3*c.peerEstimate()/2, c.commits.Rate())
		own := min(claimMargin*c.env.Market(), max(5*max(c.peerEstimate(), maxCommitRate), c.commits.Rate())) // as much as it takes
		if c.env.Guessing {
			// The peer's estimate is the only one. The limit on fees bounds what a false one can burn.
			own = max(own, 3*c.peerEstimate()/2)
		}
		fees.Success = claimFee(&c.Remote.Party, amount, max(own.Fee(bolt3.SuccessWeight), modestFee(modest, bolt3.SuccessWeight, amount)))
	}
	// A timeout of our own has no deadline, so it can wait until our balance is out of the channel and pay from that.
	if told.ours != 0 && (amount >= largeSum || spendable-amount < largeSum) {
		rate := max(claimMargin*c.env.Market(), minClaimRate)
		fees.Timeout = claimFee(&c.Local.Party, amount, min(rate.Fee(bolt3.TimeoutWeight), bolt3.MaxTimeoutFee(amount)))
	}
	return fees
}

func modestFee(rate ln.FeeRate, weight ln.Weight, amount ln.Msat) ln.Sat {
	return min(rate.Fee(weight), amount.Sat()/modestShare)
}

// maxClaimFee leaves an HTLC's owner at least half of it, in an output that relays.
func maxClaimFee(owner *bolt3.Party, amount ln.Msat) ln.Sat {
	return max(0, min(amount.Sat()/2, amount.Sat()-owner.DustLimit))
}

// claimFee returns as much of a fee as an HTLC can pay, or zero if that would not relay.
func claimFee(owner *bolt3.Party, amount ln.Msat, fee ln.Sat) uint32 {
	fee = min(fee, maxClaimFee(owner, amount))
	if fee < ln.MinFeeRate.Fee(bolt3.SuccessWeight) {
		return 0
	}
	return uint32(fee)
}

func (c *Channel) checkClaimFees(m *lnwire.UpdateAddHTLC) error {
	if ln.Sat(m.Fees.Success) > maxClaimFee(&c.Local.Party, m.Amount) ||
		ln.Sat(m.Fees.Timeout) > min(maxClaimFee(&c.Remote.Party, m.Amount), bolt3.MaxTimeoutFee(m.Amount)) {
		return errors.New("a prepaid transaction would take too much of its HTLC")
	}
	return nil
}

// unenforceable reports whether an incoming HTLC's preimage must stay secret, because its offerer could take
// that and then keep the money, or have it burnt. A peer that has never offered prepaid transactions is trusted as before.
func (c *Channel) unenforceable(h *commitments.HTLC) bool {
	market, fee := c.env.Market(), h.FeeOn(true)
	switch {
	case fee > max(c.env.maxPeerRate(), c.commits.Rate()).Fee(bolt3.SuccessWeight):
		return true
	case !c.needsPrepaid() || c.Local.Trims(h.Amount):
		return false
	}
	return fee < ln.Sat(claimFee(&c.Local.Party, h.Amount, modestFee(market, bolt3.SuccessWeight, h.Amount))) || c.crowdsOut(0, h.ID)
}

func (c *Channel) needsPrepaid() bool { return c.Prepays && c.env.unreserved() }
