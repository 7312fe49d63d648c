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
	// A timeout may pay more than minClaimRate only out of 1/timeoutShare of its HTLC.
	timeoutShare = 50
	// largeSum is the least that is worth a signature on a timeout, and a balance that can pay for smaller ones.
	largeSum ln.Msat = 100_000_000
)

// claimFees chooses the fees for an HTLC that we are about to offer.
func (c *Channel) claimFees(amount, spendable ln.Msat) (fees lnwire.ClaimFees) {
	told := c.session.estimates
	if told.theirs != 0 {
		modest := max(minClaimRate, 3*c.peerEstimate()/2, c.commits.Rate())
		own := min(claimMargin*c.env.market(), 5*max(c.peerEstimate(), maxCommitRate)) // within its maxPeerRate
		fees.Success = claimFee(&c.Remote.Party, amount, max(own.Fee(bolt3.SuccessWeight), modestFee(modest, bolt3.SuccessWeight, amount)))
	}
	// A timeout of our own has no deadline, so it can wait until our balance is out of the channel and pay from that.
	if told.ours != 0 && c.session.conn.Init.Has(lnwire.PrepaidClaims) && (amount >= largeSum || spendable-amount < largeSum) {
		rate := max(claimMargin*c.env.market(), minClaimRate)
		fees.Timeout = claimFee(&c.Local.Party, amount, min(rate.Fee(bolt3.TimeoutWeight), maxTimeoutFee(amount)))
	}
	return fees
}

func modestFee(rate ln.FeeRate, weight ln.Weight, amount ln.Msat) ln.Sat {
	return min(rate.Fee(weight), amount.Sat()/modestShare)
}

// maxTimeoutFee bounds what the offerer can burn of the receiver's money by publishing a revoked commitment.
func maxTimeoutFee(amount ln.Msat) ln.Sat {
	return max(minClaimRate.Fee(bolt3.TimeoutWeight), amount.Sat()/timeoutShare)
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
		ln.Sat(m.Fees.Timeout) > min(maxClaimFee(&c.Remote.Party, m.Amount), maxTimeoutFee(m.Amount)) {
		return errors.New("a prepaid transaction would take too much of its HTLC")
	}
	return nil
}

// unenforceable reports whether an incoming HTLC's preimage must stay secret, because its offerer could take
// that and then keep the money. A peer that has never offered prepaid transactions is trusted as before.
func (c *Channel) unenforceable(h *commitments.HTLC) bool {
	if !c.Prepays || !c.env.unreserved() || c.Local.Trims(h.Amount) {
		return false
	}
	market, fee := c.env.market(), h.FeeOn(true)
	switch {
	case fee < ln.Sat(claimFee(&c.Local.Party, h.Amount, modestFee(market, bolt3.SuccessWeight, h.Amount))):
		return true
	case fee > max(c.env.maxPeerRate(), c.commits.Rate()).Fee(bolt3.SuccessWeight):
		return true
	case c.commits.HeldRate() < market && market.Fee(bolt3.SuccessWeight) <= maxClaimFee(&c.Local.Party, h.Amount):
		return true
	}
	return c.underpaid(h) && c.underpaidSum(h) > commitments.MaxDustExposure
}

// underpaid reports whether a coin could claim an incoming HTLC at the market's rate, and its own fee cannot.
func (c *Channel) underpaid(h *commitments.HTLC) bool {
	needed := c.env.market().Fee(bolt3.SuccessWeight)
	return h.Incoming && h.FeeOn(true) < needed && needed <= maxClaimFee(&c.Local.Party, h.Amount)
}

// underpaidSum adds up the underpaid HTLCs as far as last. Like dust, they are taken on trust up to a limit.
func (c *Channel) underpaidSum(last *commitments.HTLC) (sum ln.Msat) {
	for _, h := range c.commits.HTLCs() {
		if c.underpaid(h) && h.ID <= last.ID && (h.Outcome() == nil || h.Preimage != nil) {
			sum += h.Amount
		}
	}
	return sum
}
