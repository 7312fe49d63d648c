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
		own := min(claimMargin*c.env.market(), max(5*max(c.peerEstimate(), maxCommitRate), c.commits.Rate())) // as much as it takes
		if c.env.Guessing {
			// The peer's estimate is the only one. The limit on fees bounds what a false one can burn.
			own = max(own, 3*c.peerEstimate()/2)
		}
		fees.Success = claimFee(&c.Remote.Party, amount, max(own.Fee(bolt3.SuccessWeight), modestFee(modest, bolt3.SuccessWeight, amount)))
	}
	// A timeout of our own has no deadline, so it can wait until our balance is out of the channel and pay from that.
	if told.ours != 0 && (amount >= largeSum || spendable-amount < largeSum) {
		rate := max(claimMargin*c.env.market(), minClaimRate)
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
	market, fee := c.env.market(), h.FeeOn(true)
	switch {
	case fee > max(c.env.maxPeerRate(), c.commits.Rate()).Fee(bolt3.SuccessWeight):
		return true
	case !c.needsPrepaid() || c.Local.Trims(h.Amount):
		return false
	}
	return fee < ln.Sat(claimFee(&c.Local.Party, h.Amount, modestFee(market, bolt3.SuccessWeight, h.Amount))) || c.crowdsOut(0, h.ID)
}

// tooSlowFor reports whether a close would not be mined in time for an incoming HTLC. The peer can keep our commitment
// out of the mempool with one of its own, so those count too if much is at stake.
func (c *Channel) tooSlowFor(h *commitments.HTLC) bool {
	if !c.needsPrepaid() || h.Amount <= c.largestOnTrust() {
		return false
	}
	upTo := func(other *commitments.HTLC) bool { return other.Incoming && other.ID <= h.ID && atStake(other) }
	parks := c.commits.LowestRate() < c.env.market() || c.mayBeParked()
	slow := c.commits.HeldRate() < c.env.market() || parks && c.exposure(upTo).staked > cloggedStake.Msat()
	return slow && !c.backed()
}

// mayBeParked reports whether we would need a coin to get past a revoked commitment, and any splice under it.
func (c *Channel) mayBeParked() bool {
	if !c.needsPrepaid() {
		return false
	}
	_, is := c.commits.OutOfReach(c.env.market() + ln.FeeRate(1000*int64(c.arrears())/int64(bolt3.CommitmentWeight)))
	return is
}

// coinlessLimit returns the most that we can take while we hold no coin, and any alarm for that.
func (c *Channel) coinlessLimit() (most ln.Msat, alarm string) {
	switch {
	case c.backed():
	case c.pricedOut():
		return c.largestOnTrust(), pricedOutAlarm
	case c.mayBeParked():
		if c.Backing.Until != 0 { // a payment has been refused
			alarm = parkedAlarm
		}
		return max(cloggedStake.Msat(), c.largestOnTrust()), alarm
	}
	return ln.MaxMoney.Msat(), ""
}

// largestOnTrust is the largest HTLC that could not pay for its own claim, so that a slow commitment makes no difference.
func (c *Channel) largestOnTrust() ln.Msat {
	fee := c.env.market().Fee(bolt3.SuccessWeight)
	return (fee + max(fee, c.Local.DustLimit)).Msat() - 1
}

// pricedOut reports whether our commitment has to pay its own way and is behind the market, and its opener cannot raise it so far.
func (c *Channel) pricedOut() bool { return c.needsPrepaid() && c.leftBehind() }

// PeerMayRefuse reports whether a peer with no coin would fail a payment of that size, for what our commitments can pay.
func (c *Channel) PeerMayRefuse(amount ln.Msat) bool {
	parks := amount > cloggedStake.Msat() && c.commits.OursOutOfReach(c.env.market())
	return c.Prepays && amount > c.largestOnTrust() && (c.leftBehind() || parks)
}

func (c *Channel) leftBehind() bool {
	market := c.env.market()
	if c.commits.HeldRate() >= market {
		return false
	}
	balance := c.commits.Folded().Theirs
	if c.Opener {
		balance = c.Balance()
	}
	return min(rateWithin(c.Funding.Capacity, selfPaidPercent), bolt3.RateFor(balance.Sat(), 1)) < market
}

const pricedOutAlarm = "the commitment cannot pay the market's fee rate, so until fees fall the channel receives large payments only if the wallet has a free confirmed coin"

const parkedAlarm = "an old commitment of the peer's could hold up a close in this market, so until fees fall or the channel is spliced it receives over 100,000 sat at a time only if the wallet has a free confirmed coin"

func (c *Channel) needsPrepaid() bool { return c.Prepays && c.env.unreserved() }

// underpaid reports whether an incoming HTLC would need a coin that we may not have, to be claimed at the market's rate.
func (c *Channel) underpaid(fees lnwire.ClaimFees) bool {
	return c.needsPrepaid() && ln.Sat(fees.Success) < c.env.market().Fee(bolt3.SuccessWeight)
}
