package channel

import (
	"errors"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/onchain"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/risk"
)

// A peer can close at any time, and what the close cannot recover is then lost. That sum is bounded here, for
// both directions at once, and by the same rule at both ends. The end that offers an HTLC keeps within it, and
// the other fails what does not. For revoked commitments, see commitments.Funding's bonds.
const (
	// maxSmall bounds the payments that are not worth claiming.
	maxSmall = onchain.MaxSmall
	// The fees of a close may come to selfPaidPercent of the capacity, or to leastFeeLimit if that is more.
	leastFeeLimit ln.Sat = 100_000
)

// feeLimit goes by the smallest funding that a commitment could spend. An opener pays the fee alone, and so leaves
// out what its peer has spliced in, and would get back.
func (c *Channel) feeLimit() ln.Sat {
	capacity := c.Funding.Capacity
	for k := range c.candidates {
		capacity = min(capacity, k.Capacity)
	}
	if c.Opener {
		capacity = min(capacity, c.Opening.Start.Capacity+max(0, c.SplicedIn))
	}
	return max(leastFeeLimit, capacity*selfPaidPercent/100)
}

// exposure adds up what some HTLCs would lose us in a close.
type exposure struct {
	c      *Channel
	market ln.FeeRate
	// small is the sum of those that nobody would claim.
	small ln.Msat
	// prepaid is what the others' prepaid transactions pay beyond the price of a claim.
	prepaid ln.Sat
	outputs outputs
	// allowed is how many outputs the peer could have before we can object.
	allowed int
	// staked is the sum of them all, and urgent that of those which a late close loses. A phone does not forward, so its own are not.
	staked, urgent ln.Msat
	// spare is what the peer may yet pay while much is at stake. See commitments.State.ParkingSpare.
	spare ln.Msat
}

// exposure counts the output of every HTLC, and the amount of those that match.
func (c *Channel) exposure(match func(*commitments.HTLC) bool) exposure {
	e := exposure{c: c, market: c.env.market(), outputs: c.outputs(), allowed: int(c.Allowed)}
	e.spare = c.commits.ParkingSpare(match, e.market, c.env.parkedRoom())
	for _, h := range c.commits.HTLCs() {
		if match(h) {
			e.add(h.Amount, h.Fees, h.Incoming, !h.Sound && c.isSmall(h.Amount, h.Fees, h.Incoming))
		}
	}
	return e
}

// atStake leaves out the incoming HTLCs that we have failed.
func atStake(h *commitments.HTLC) bool { return !h.Incoming || h.Outcome() == nil || h.Preimage != nil }

// isSmall reports whether nobody would claim an HTLC at the market's rate.
func (c *Channel) isSmall(amount ln.Msat, fees lnwire.ClaimFees, incoming bool) bool {
	return c.IsDust(amount) || !onchain.WorthClaiming(amount, c.env.market()) || incoming && c.underpaid(fees)
}

// noteWorth keeps an HTLC that we are taking from counting as small after a rise in fees. Refusing others would not save
// it, and one that is held would shut every small payment out.
func (c *Channel) noteWorth(h *commitments.HTLC) { h.Sound = !c.isSmall(h.Amount, h.Fees, h.Incoming) }

func (e *exposure) add(amount ln.Msat, fees lnwire.ClaimFees, incoming, small bool) {
	if e.staked += amount; e.c.hasDeadline(incoming) {
		e.urgent += amount
	}
	if small {
		e.small += amount
	} else {
		e.prepaid += max(0, ln.Sat(max(fees.Success, fees.Timeout))-onchain.ClaimFee(e.market))
	}
}

// admit adds an HTLC whose output is counted already, or says which limit it would pass. However dear the
// market, a channel has room for one payment.
func (e *exposure) admit(amount ln.Msat, fees lnwire.ClaimFees, incoming bool) error {
	c, next := e.c, *e
	next.add(amount, fees, incoming, c.isSmall(amount, fees, incoming))
	if next.small > e.small && next.small > max(maxSmall, 2*onchain.ClaimFee(e.market)).Msat() {
		return errTooManySmall
	}
	if incoming {
		next.spare -= amount
	}
	switch {
	case next.staked <= maxHeldUp.Msat():
	case c.mayHoldUpClose(e.outputs, e.allowed, c.lowestRate()):
		return errTooManyFees
	case next.spare < 0:
		return errMayPark
	}
	if c.HasOutput(amount) {
		// A commitment that pays less than the market leaves the rest to its child.
		cost, arrears, limit := bolt3.Cost(max(c.commits.HighestRate(), e.market), e.paidFor()), c.arrears(), c.feeLimit()
		if arrears > limit || next.clogged(incoming) {
			return errCheapSplice
		}
		if e.outputs.all() > 1 && cost+arrears+next.prepaid > limit || next.prepaid > max(limit, onchain.ClaimFee(e.market)) {
			return errTooManyFees
		}
	}
	*e = next
	return nil
}

// paidFor is how many outputs count toward the limit on fees. An opener pays for those that the peer could yet add.
func (e *exposure) paidFor() int {
	if e.c.Opener {
		return e.outputs.withAllowed(e.allowed).all()
	}
	return e.outputs.all()
}

var (
	errTooManySmall = errors.New("has too many small payments in flight")
	errTooManyFees  = errors.New("has as many payments in flight as a close could pay the fees for")
	errMayPark      = errors.New("has had so many payments in flight that its peer could hold up a close in this market")
	errCheapSplice  = errors.New("has a splice open that may pay far less than the market, and hold up a close")
)

// forwardedBondShare is the part of a channel that forwards may tie up in a bond. Any stranger can cause those, for nothing.
const forwardedBondShare = 50

// checkBond says why we cannot offer a forward now.
func (c *Channel) checkBond(o *htlc.Offer, r *commitments.Room) *op.Error {
	if r.NextBond > c.Funding.Capacity/forwardedBondShare && r.Offered > 0 && c.HasOutput(o.Amount) && htlc.IsForward(o.Origin) {
		return op.Errorf(op.Busy, "channel %v has too many payments in flight for its size", c.Alias)
	}
	return nil
}

// checkExposure says why we cannot offer an HTLC now.
func (c *Channel) checkExposure(add *commitments.Add) *op.Error {
	e := c.exposure(atStake)
	if c.HasOutput(add.Amount) {
		if e.outputs.ours++; e.outputs.ours > c.allowanceGot() {
			return op.Errorf(op.Busy, "channel %v has as many payments in flight as its peer allows", c.Alias)
		}
	}
	if c.takesAllowance() {
		e.allowed = min(e.allowed, int(c.dueAllowance())) // we sign only when the peer has answered a cut
	}
	if err := e.admit(add.Amount, add.Fees, false); err != nil {
		return op.Errorf(op.Busy, "channel %v %v", c.Alias, err)
	}
	return nil
}

// passOn hands the switch the incoming HTLCs that have just become irrevocable, oldest first. It is too
// late to keep them out of a commitment, but one that we fail costs us only its output.
func (c *Channel) passOn(list []*commitments.HTLC) {
	earlier := func(h *commitments.HTLC) bool { return atStake(h) && (!h.Incoming || h.ID < list[0].ID) }
	e, spare := c.exposure(earlier), c.commits.PeerSpare(earlier, c.env.market())
	c.stranger.release(c, earlier)
	for _, h := range list {
		refuse := c.Closing.sealed() || c.uprooted() || c.LacksWindow(h) || c.unenforceable(h) || h.Amount > spare
		if !refuse && c.tooSlowFor(h) {
			refuse = true
			c.askBacking()
		}
		refuse = refuse || e.admit(h.Amount, h.Fees, true) != nil
		refuse = refuse || !h.Windowed && c.stranger.take(c, h.Amount) != risk.Fits
		if !refuse {
			spare -= h.Amount
			c.noteWorth(h)
			c.noteStake(h)
		}
		c.raise(c.env.slabs.committed.New(Committed{
			Channel: c.Alias, ID: h.ID, Amount: h.Amount, Hash: h.Hash, Expiry: h.Expiry, Onion: h.Onion,
			ExtraFee: h.ExtraFee, OnTrust: c.Unconfirmed() && !c.Opener, Refuse: refuse,
		}))
	}
}

// dearestRate is the highest at which the fees of a close keep to their limit.
func (c *Channel) dearestRate() ln.FeeRate {
	e := c.exposure(atStake)
	outputs := e.paidFor()
	if c.takesAllowance() { // a cut will follow
		outputs = e.outputs.all()
	}
	if outputs <= 1 {
		return maxSelfPaidRate
	}
	return bolt3.RateFor(c.feeLimit()-e.prepaid, outputs)
}
