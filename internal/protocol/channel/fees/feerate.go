package fees

import (
	"errors"
	"fmt"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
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
	// maxRelayedRate is 5,000 sat/vB. Servers refuse to broadcast at twice that, and trimmed HTLCs add to a commitment's fee.
	// No commitment of ours pays more, whatever the market or the peer says.
	maxRelayedRate ln.FeeRate = 1_250_000
	// greetingWait is how long a new connection is given to bring a commitment that a fee update can ride on, unless that is urgent.
	greetingWait = 1500 * time.Millisecond
)

// estimates are the market's rate as each end has told it on this connection. Only an end with no reserve does.
type estimates struct {
	ours, theirs ln.FeeRate
	// idleFrom is the first time for a fee update that needs a commitment of its own.
	idleFrom time.Time
}

// CommitRate is the fee rate that an opener aims for if both ends have coins for a child.
func CommitRate(node *base.Node) ln.FeeRate { return min(node.Market(), MaxCommitRate) }

// maxPeerRate is the highest fee rate that we take a peer's word for.
func maxPeerRate(node *base.Node) ln.FeeRate {
	return min(10*max(node.FeeRate, MaxCommitRate), maxRelayedRate)
}

// MaxCommitRateOf is the highest commitment fee rate that we accept from a peer.
func MaxCommitRateOf(node *base.Node, peer *lnwire.Init) ln.FeeRate {
	if peer.Has(lnwire.PrepaidClaims) {
		return max(maxPeerRate(node), maxSelfPaidRate)
	}
	return maxPeerRate(node)
}

// rateWithin is the highest at which a commitment takes no more than a part of its channel.
func rateWithin(capacity ln.Sat, percent int64) ln.FeeRate {
	return min(ln.FeeRate(int64(capacity)*percent*10/int64(bolt3.CommitmentWeight)), maxSelfPaidRate)
}

// selfPaidRate is the fee rate that an opener aims for if either end has no reserve. peer is its peer's estimate.
func selfPaidRate(node *base.Node, capacity ln.Sat, peer ln.FeeRate) ln.FeeRate {
	ahead := max(min(max(2*node.Market(), minSelfPaidRate), rateWithin(capacity, marginPercent)), aheadOf(peer, capacity))
	// The eighth spares a round at each small rise.
	level := min(9*believed(node, peer)/8, rateWithin(capacity, selfPaidPercent))
	return max(CommitRate(node), ahead, level)
}

// risingRate is the rate to which an opener goes when it has to raise it. In a climbing market that is half as much
// again as selfPaidRate, so that the market has to double, and not only rise by a third, before the next update.
func risingRate(node *base.Node, capacity ln.Sat, peer ln.FeeRate) ln.FeeRate {
	rate := selfPaidRate(node, capacity, peer)
	if node.Climbing && node.Coordinator {
		rate = max(rate, min(3*node.Market(), rateWithin(capacity, marginPercent)))
	}
	return rate
}

// aheadOf is the most that an opener pays on its peer's word.
func aheadOf(estimate ln.FeeRate, capacity ln.Sat) ln.FeeRate {
	return min(3*estimate/2, rateWithin(capacity, marginPercent))
}

// believed is the market's rate, or as much of a peer's higher estimate as could be honest.
func believed(node *base.Node, peer ln.FeeRate) ln.FeeRate {
	return max(node.Market(), min(peer, 3*node.Market()/2))
}

// OpeningRate guesses that a peer which is no hub has no reserve. It says so only when the channel is ready.
func OpeningRate(node *base.Node, peer *lnwire.Init, capacity ln.Sat) ln.FeeRate {
	rate := CommitRate(node)
	switch {
	case peer.Has(lnwire.PrepaidClaims) && (node.Unreserved() || !peer.Coordinator):
		rate = selfPaidRate(node, capacity, 0)
	case base.Foreign(peer): // Core Lightning wants half of its estimate at the opening
		rate = max(rate, min(node.Market(), rateWithin(capacity, selfPaidPercent)))
	}
	return rate
}

func (r *Rates) selfPaid() bool { return r.estimates.ours+r.estimates.theirs != 0 }

// TellEstimate returns the rate to tell the peer, or zero if we need nothing of it.
func (r *Rates) TellEstimate() ln.FeeRate {
	if r.NeedsPrepaid() {
		r.estimates.ours = r.node.Market()
	}
	r.FeeFloor = min(r.FeeFloor, r.estimates.ours)
	return r.estimates.ours
}

// estimateIsStale reports whether the market has left the commitment behind, or has halved, since we told the peer.
func (r *Rates) estimateIsStale() bool {
	told := r.estimates.ours
	return told != 0 && r.node.Market() > max(r.commits.Rate(), told) || r.estimateHasHalved()
}

func (r *Rates) estimateHasHalved() bool { return 2*r.node.Market() < r.estimates.ours }

// ReceiveEstimate takes the peer's feerate estimate, which is zero if it keeps a reserve.
func (r *Rates) ReceiveEstimate(rate ln.FeeRate) {
	if r.host.Conn() != nil && r.host.Conn().Init.Has(lnwire.PrepaidClaims) {
		r.estimates.theirs = rate
	}
}

// peerEstimate is as much of the peer's estimate as we pay for.
func (r *Rates) peerEstimate() ln.FeeRate {
	return min(r.estimates.theirs, maxPeerRate(r.node))
}

// RaiseFeeFloor follows our estimate up, as far as the lowest rate that is settled or pending. An honest opener may
// halve that rate once before it hears of the estimate, and goes no lower than the estimate afterwards.
func (r *Rates) RaiseFeeFloor() {
	if r.host.Conn() == nil || r.terms.Opener {
		return
	}
	r.FeeFloor = max(r.FeeFloor, min(r.estimates.ours, r.commits.LowestRate()))
}

// Urgency is how soon a channel must follow the market.
type Urgency uint8

// The grades.
const (
	// Optional is for no change, or one so small that it is made only in a commitment that is signed anyway.
	Optional Urgency = iota
	// Due is for one that is worth a round of its own, unless a commitment is about to be signed.
	Due
	// UnderMarket is for a commitment that would not be mined. Its update waits for nothing.
	UnderMarket
)

func dueIf(worthARound bool) Urgency {
	if worthARound {
		return Due
	}
	return Optional
}

// nextRate returns the fee rate that the opener would move to, which is the present one for none.
func (r *Rates) nextRate() (rate ln.FeeRate, urgency Urgency) {
	now := r.commits.Rate()
	if !r.selfPaid() {
		rate = max(CommitRate(r.node), r.lowestCut(now))
		if 4*max(rate-now, now-rate) <= now || rate > now && r.host.Room(rate).Send < 0 || rate < now && (!r.mayLowerTo(rate) || r.shortAt(rate)) {
			return now, Optional
		}
		return rate, dueIf(rate > 2*now || now > MaxCommitRate)
	}
	aim, needed := selfPaidRate(r.node, r.host.Funding().Capacity, r.peerEstimate()), believed(r.node, r.peerEstimate())
	switch behind := now < needed; {
	case aim > now && (behind || 4*aim > 5*now):
		rate = r.affordable(aim, min(aim, 9*needed/8))
		switch {
		case rate <= now:
		case behind && (rate >= min(aim, needed) || 8*rate > 9*now): // The peer refuses payments while we are behind.
			return r.ahead(rate), UnderMarket
		case 4*rate > 5*now:
			return r.ahead(rate), dueIf(3*rate > 4*now)
		}
	// An HTLC's receiver judges it by the rate of the first commitment that has it, so the rate may not fall from then on.
	case now/2 >= max(aim, r.estimates.theirs) && !r.commits.HasSignedOffer() && r.mayLowerTo(now/2):
		return now / 2, Due
	}
	return now, Optional
}

// ahead takes a rise on to risingRate, as far as that is affordable.
func (r *Rates) ahead(rate ln.FeeRate) ln.FeeRate {
	if !r.node.Climbing {
		return rate
	}
	return max(rate, r.affordable(risingRate(r.node, r.host.Funding().Capacity, r.peerEstimate()), rate))
}

// lowestCut is how far the rate may fall from now. Core Lightning refuses a cut to under its mempool's minimum, which
// may be above our market, and one that is signed comes again on every connection. So a cut leaves a margin.
func (r *Rates) lowestCut(now ln.FeeRate) ln.FeeRate {
	switch {
	case !r.terms.Profile().Has(commitments.RefusesDeepFeeCuts) || r.host.Conn().Init.Has(lnwire.LNDLeases): // lnd takes any cut
		return 0
	case r.node.Unpriced:
		return now
	}
	return min(now, 5*r.node.Market()/4+MaxCommitRate)
}

// mayLowerTo keeps a peer from making its outputs cheap, by saying that it has a reserve after all.
func (r *Rates) mayLowerTo(rate ln.FeeRate) bool {
	p := r.host.Position()
	return !r.host.Limits().MayHoldUp(&p.Commitments, rate) || !r.host.Limits().MuchAtStake(p)
}

// affordable is the rate to rise to. That is aim if the opener can then still send. Otherwise it is as much of least as
// the opener has the money for: the buffer is kept for just such a rise, and a reserve is no use in a commitment that is never mined.
func (r *Rates) affordable(aim, least ln.FeeRate) ln.FeeRate {
	if r.host.Room(aim).Send < 0 {
		aim = min(least, r.commits.PayableRate(r.host.PlannedStakes()))
	}
	p := r.host.Position()
	outputs := p.PaidFor()
	if r.TakesAllowance() { // a cut will follow
		outputs = p.Outputs.All()
	}
	if outputs <= 1 {
		return min(aim, maxSelfPaidRate)
	}
	return min(aim, bolt3.RateFor(r.host.Limits().FeeLimit(&p.Commitments)-p.Pending().Prepaid, outputs))
}

// LeftBehind reports whether our commitment pays under the market, and its opener cannot raise it so far.
func (r *Rates) LeftBehind() bool {
	market := r.node.Market()
	if r.commits.HeldRate() >= market {
		return false
	}
	balance := r.commits.Folded().Theirs
	if r.terms.Opener {
		balance = r.commits.Folded().Ours
	}
	return min(rateWithin(r.host.Funding().Capacity, selfPaidPercent), bolt3.RateFor(balance.Sat(), 1)) < market
}

// setsFee reports whether we may send update_fee. BOLT 2 allows none once a closing channel is empty.
func (r *Rates) setsFee() bool {
	if !r.terms.Opener || r.commits.RateMoving() {
		return false
	}
	for range r.commits.InFlight() {
		return true
	}
	return !r.host.ShutDown()
}

// Urgency says how soon the channel should spend a round, or a message, on following the market.
func (r *Rates) Urgency() Urgency {
	if !r.setsFee() {
		return dueIf(!r.terms.Opener && r.estimateHasHalved()) // the opener follows a rise by itself
	}
	_, urgency := r.nextRate()
	return urgency
}

// UpdateFee follows the market. It returns the time for which it puts that off, or the zero time. While a signature
// lingers, an update that is not urgent waits for it.
func (r *Rates) UpdateFee() (until time.Time) {
	if r.estimateIsStale() {
		r.host.Conn().Send(&lnwire.FeeEstimate{On: r.host.On(), Estimate: r.TellEstimate()})
	}
	if !r.setsFee() {
		return until
	}
	rate, urgency := r.nextRate()
	switch idle := r.commits.OwnSigned(); {
	case rate == r.commits.Rate() || idle && urgency == Optional || urgency != UnderMarket && r.host.Lingers():
		return until
	case idle && urgency != UnderMarket && r.selfPaid() && r.node.Now.Before(r.estimates.idleFrom):
		return r.estimates.idleFrom
	}
	r.commits.SetRate(rate)
	r.host.Conn().Send(&lnwire.UpdateFee{On: r.host.On(), FeeRate: rate})
	return until
}

// RepeatFee has the peer sign a new commitment that changes nothing, if we may send update_fee.
func (r *Rates) RepeatFee() {
	if rate := r.commits.Rate(); r.setsFee() {
		r.commits.SetRate(rate)
		r.host.Conn().Send(&lnwire.UpdateFee{On: r.host.On(), FeeRate: rate})
	}
}

// ReceiveFee takes update_fee. repeating says that the peer may have signed it before this connection.
func (r *Rates) ReceiveFee(m *lnwire.UpdateFee, repeating bool) error {
	before, most := r.commits.NewestRate(), MaxCommitRateOf(r.node, r.host.Conn().Init)
	if repeating { // One that the peer signed in a spike comes again on every connection. Its bond keeps such a rate from harming us.
		most = maxRelayedRate
	}
	switch {
	case m.FeeRate < ln.MinFeeRate || m.FeeRate > most:
		return fmt.Errorf("commitment fee rate of %d sat/kw", m.FeeRate)
	case m.FeeRate < min(before, r.FeeFloor/2):
		return fmt.Errorf("commitment fee rate of %d sat/kw, with the market at %d", m.FeeRate, r.FeeFloor)
	case m.FeeRate < before && r.FeeFloor != 0 && r.commits.MayClaim():
		return errors.New("a lower commitment fee rate while we may have to claim an HTLC")
	case m.FeeRate < before && r.host.Limits().HoldsUp(r.host.Position(), m.FeeRate):
		return errors.New("a lower commitment fee rate would make a close too dear for the payments in flight")
	}
	return r.commits.ReceiveRate(m.FeeRate)
}

// shortAt reports whether Core Lightning would refuse even a cut to that rate, since the fee would still take our reserve.
func (r *Rates) shortAt(rate ln.FeeRate) bool {
	return r.terms.Profile().Has(commitments.NeedsOpenerAboveReserve) && r.terms.Splices && r.commits.Newest().Ours.Sat() < r.host.Funding().Stake.LocalReserve+bolt3.Cost(rate, len(r.commits.HTLCs()))
}
