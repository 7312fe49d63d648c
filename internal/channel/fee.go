package channel

import (
	"errors"
	"fmt"
	"time"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/channel/base"
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/risk"
)

// An end with no reserve of coins cannot give its commitment a child, so that has to pay its own way. Such an
// end tells its peer what it takes the market's rate to be, and the opener keeps the commitment ahead of both
// their estimates. See journal/no-coin.md.
const (
	// The commitment of such a channel pays from 5 to 500 sat/vB. It runs ahead of the market only within
	// marginPercent of its capacity, and keeps up with it within selfPaidPercent.
	minSelfPaidRate                ln.FeeRate = 1250
	maxSelfPaidRate                ln.FeeRate = 125_000
	marginPercent, selfPaidPercent            = 3, risk.FeePercent
	// greetingWait is how long a new connection is given to bring a commitment that a fee update can ride on.
	greetingWait = 1500 * time.Millisecond
)

// estimates are the market's rate as each end has told it on this connection. Only an end with no reserve does.
type estimates struct {
	ours, theirs ln.FeeRate
	// idleFrom is the first time for a fee update that needs a commitment of its own.
	idleFrom time.Time
}

// commitRate is the fee rate that an opener aims for if both ends have coins for a child.
func (e *Env) commitRate() ln.FeeRate { return min(e.Market(), maxCommitRate) }

// unreserved reports whether we may have no coin when a channel closes.
func (e *Env) unreserved() bool { return !e.Coordinator && !e.KeepsReserve }

// maxPeerRate is the highest fee rate that we take a peer's word for.
func (e *Env) maxPeerRate() ln.FeeRate { return 10 * max(e.FeeRate, maxCommitRate) }

// maxCommitRateOf is the highest commitment fee rate that we accept from a peer.
func (e *Env) maxCommitRateOf(peer *lnwire.Init) ln.FeeRate {
	if peer.Has(lnwire.PrepaidClaims) {
		return max(e.maxPeerRate(), maxSelfPaidRate)
	}
	return e.maxPeerRate()
}

// rateWithin is the highest at which a commitment takes no more than a part of its channel.
func rateWithin(capacity ln.Sat, percent int64) ln.FeeRate {
	return min(ln.FeeRate(int64(capacity)*percent*10/int64(bolt3.CommitmentWeight)), maxSelfPaidRate)
}

// selfPaidRate is the fee rate that an opener aims for if either end has no reserve. peer is its peer's estimate.
func (e *Env) selfPaidRate(capacity ln.Sat, peer ln.FeeRate) ln.FeeRate {
	ahead := max(min(max(2*e.Market(), minSelfPaidRate), rateWithin(capacity, marginPercent)), aheadOf(peer, capacity))
	// The eighth spares a round at each small rise.
	level := min(9*e.believed(peer)/8, rateWithin(capacity, selfPaidPercent))
	return max(e.commitRate(), ahead, level)
}

// aheadOf is the most that an opener pays on its peer's word.
func aheadOf(estimate ln.FeeRate, capacity ln.Sat) ln.FeeRate {
	return min(3*estimate/2, rateWithin(capacity, marginPercent))
}

// believed is the market's rate, or as much of a peer's higher estimate as could be honest.
func (e *Env) believed(peer ln.FeeRate) ln.FeeRate { return max(e.Market(), min(peer, 3*e.Market()/2)) }

// openingRate guesses that a peer which is no hub has no reserve. It says so only when the channel is ready.
func (e *Env) openingRate(peer *lnwire.Init, capacity ln.Sat, push ln.Msat) ln.FeeRate {
	rate := e.commitRate()
	switch {
	case peer.Has(lnwire.PrepaidClaims) && (e.unreserved() || !peer.Coordinator):
		rate = e.selfPaidRate(capacity, 0)
	case foreign(peer): // Core Lightning wants half of its estimate at the opening
		rate = max(rate, min(e.Market(), rateWithin(capacity, selfPaidPercent)))
	}
	if checkFunds(capacity, push, rate) != nil {
		return e.commitRate()
	}
	return rate
}

func (c *Channel) selfPaid() bool { return c.session.estimates.ours+c.session.estimates.theirs != 0 }

// tellEstimate returns the rate to tell the peer, or zero if we need nothing of it.
func (c *Channel) tellEstimate() ln.FeeRate {
	s := c.session
	if c.needsPrepaid() {
		s.estimates.ours = c.env.Market()
	}
	c.FeeFloor = min(c.FeeFloor, s.estimates.ours)
	return s.estimates.ours
}

// estimateIsStale reports whether the market has left the commitment behind, or has halved, since we told the peer.
func (c *Channel) estimateIsStale() bool {
	told := c.session.estimates.ours
	return told != 0 && c.env.Market() > max(c.commits.Rate(), told) || c.estimateHasHalved()
}

func (c *Channel) estimateHasHalved() bool { return 2*c.env.Market() < c.session.estimates.ours }

func (c *Channel) receiveEstimate(rate ln.FeeRate) {
	if c.session != nil && c.session.conn.Init.Has(lnwire.PrepaidClaims) {
		c.session.estimates.theirs = rate
	}
}

// peerEstimate is as much of the peer's estimate as we pay for.
func (c *Channel) peerEstimate() ln.FeeRate {
	return min(c.session.estimates.theirs, c.env.maxPeerRate())
}

// raiseFeeFloor follows our estimate up, as far as the lowest rate that is settled or pending. An honest opener may
// halve that rate once before it hears of the estimate, and goes no lower than the estimate afterwards.
func (c *Channel) raiseFeeFloor() {
	if c.session == nil || c.Opener {
		return
	}
	c.FeeFloor = max(c.FeeFloor, min(c.session.estimates.ours, c.commits.LowestRate()))
}

// nextRate returns the fee rate that the opener would move to, which is the present one for none. stale says that the
// move is worth a round of its own. Smaller ones wait for a commitment that is being signed anyway.
func (c *Channel) nextRate() (rate ln.FeeRate, stale bool) {
	now := c.commits.Rate()
	if !c.selfPaid() {
		rate = max(c.env.commitRate(), c.lowestCut(now))
		if 4*max(rate-now, now-rate) <= now || rate > now && c.Splicer.Room(rate).Send < 0 || rate < now && (!c.mayLowerTo(rate) || c.shortAt(rate)) {
			return now, false
		}
		return rate, rate > 2*now || now > maxCommitRate
	}
	aim, needed := c.env.selfPaidRate(c.Funding.Capacity, c.peerEstimate()), c.env.believed(c.peerEstimate())
	switch behind := now < needed; {
	case aim > now && (behind || 4*aim > 5*now):
		rate = c.affordable(aim, min(aim, 9*needed/8))
		if rate > now && (behind && (rate >= min(aim, needed) || 8*rate > 9*now) || 4*rate > 5*now) {
			return rate, behind || 3*rate > 4*now // The peer refuses payments while we are behind.
		}
	// An HTLC's receiver judges it by the rate of the first commitment that has it, so the rate may not fall from then on.
	case now/2 >= max(aim, c.session.estimates.theirs) && !c.commits.HasSignedOffer() && c.mayLowerTo(now/2):
		return now / 2, true
	}
	return now, false
}

// lowestCut is how far the rate may fall from now. Core Lightning refuses a cut to under its mempool's minimum, which
// may be above our market, and one that is signed comes again on every connection. So a cut leaves a margin.
func (c *Channel) lowestCut(now ln.FeeRate) ln.FeeRate {
	switch {
	case !c.Profile().Has(commitments.RefusesDeepFeeCuts) || c.session.conn.Init.Has(lnwire.LNDLeases): // lnd takes any cut
		return 0
	case c.env.Unpriced:
		return now
	}
	return min(now, 5*c.env.Market()/4+maxCommitRate)
}

// mayLowerTo keeps a peer from making its outputs cheap, by saying that it has a reserve after all.
func (c *Channel) mayLowerTo(rate ln.FeeRate) bool {
	p := c.position()
	return !limits.MayHoldUp(&p.Commitments, rate) || !limits.MuchAtStake(p)
}

// affordable is the rate to rise to. That is aim if the opener can then still send. Otherwise it is as much of least as
// the opener has the money for: the buffer is kept for just such a rise, and a reserve is no use in a commitment that is never mined.
func (c *Channel) affordable(aim, least ln.FeeRate) ln.FeeRate {
	if c.Splicer.Room(aim).Send < 0 {
		aim = min(least, c.commits.PayableRate(c.Splicer.PlannedStakes()))
	}
	p := c.position()
	outputs := p.PaidFor()
	if c.takesAllowance() { // a cut will follow
		outputs = p.Outputs.All()
	}
	if outputs <= 1 {
		return min(aim, maxSelfPaidRate)
	}
	return min(aim, bolt3.RateFor(limits.FeeLimit(&p.Commitments)-p.Pending().Prepaid, outputs))
}

// leftBehind reports whether our commitment pays under the market, and its opener cannot raise it so far.
func (c *Channel) leftBehind() bool {
	market := c.env.Market()
	if c.commits.HeldRate() >= market {
		return false
	}
	balance := c.commits.Folded().Theirs
	if c.Opener {
		balance = c.Balance()
	}
	return min(rateWithin(c.Funding.Capacity, selfPaidPercent), bolt3.RateFor(balance.Sat(), 1)) < market
}

// setsFee reports whether we may send update_fee. BOLT 2 allows none once a closing channel is empty.
func (c *Channel) setsFee() bool {
	if !c.Opener || c.commits.RateMoving() {
		return false
	}
	for range c.commits.InFlight() {
		return true
	}
	return !c.Closing.sealed() && !c.session.close.shutdown.Has(base.ByPeer)
}

// FeeIsStale reports whether an idle channel should spend a round, or a message, on following the market.
func (c *Channel) FeeIsStale() bool {
	if c.Stage != active || !c.Online() {
		return false
	}
	if !c.setsFee() {
		return !c.Opener && c.estimateHasHalved() // the opener follows a rise by itself
	}
	_, stale := c.nextRate()
	return stale
}

// updateFee follows the market. It returns the time for which it puts that off, or the zero time.
func (c *Channel) updateFee() (until time.Time) {
	if c.estimateIsStale() {
		c.send(&lnwire.FeeEstimate{On: c.on(), Estimate: c.tellEstimate()})
	}
	if !c.setsFee() {
		return until
	}
	now := c.commits.Rate()
	rate, stale := c.nextRate()
	switch idle := c.commits.OwnSigned(); {
	case rate == now || idle && !stale:
		return until
	case idle && c.selfPaid() && c.env.Now.Before(c.session.estimates.idleFrom):
		return c.session.estimates.idleFrom
	}
	c.commits.SetRate(rate)
	c.send(&lnwire.UpdateFee{On: c.on(), FeeRate: rate})
	return until
}

func (c *Channel) receiveFee(m *lnwire.UpdateFee) error {
	before := c.commits.NewestRate()
	switch err := c.mayUpdate(); {
	case err != nil:
		return err
	// One that the peer signed in a spike comes again on every connection. Its bond keeps such a rate from harming us.
	case m.FeeRate < ln.MinFeeRate || m.FeeRate > c.env.maxCommitRateOf(c.session.conn.Init) && !c.session.repeating:
		return fmt.Errorf("commitment fee rate of %d sat/kw", m.FeeRate)
	case m.FeeRate < min(before, c.FeeFloor/2):
		return fmt.Errorf("commitment fee rate of %d sat/kw, with the market at %d", m.FeeRate, c.FeeFloor)
	case m.FeeRate < before && c.FeeFloor != 0 && c.commits.MayClaim():
		return errors.New("a lower commitment fee rate while we may have to claim an HTLC")
	case m.FeeRate < before && limits.HoldsUp(c.position(), m.FeeRate):
		return errors.New("a lower commitment fee rate would make a close too dear for the payments in flight")
	}
	return c.commits.ReceiveRate(m.FeeRate)
}

// shortAt reports whether Core Lightning would refuse even a cut to that rate, since the fee would still take our reserve.
func (c *Channel) shortAt(rate ln.FeeRate) bool {
	return c.Profile().Has(commitments.NeedsOpenerAboveReserve) && c.Splices && c.commits.Newest().Ours.Sat() < c.Funding.Stake.LocalReserve+bolt3.Cost(rate, len(c.commits.HTLCs()))
}
