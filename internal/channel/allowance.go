package channel

import (
	"cmp"
	"errors"
	"math"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/onchain"
)

// Each output that the peer adds makes a close dearer, even if we fail its payment. Once we have revoked the commitment
// before it, that cannot be undone. So an HTLC that would take a close past its limits is refused, which leaves us the small
// commitment to close with. A spliced peer never comes to that: it is told how many outputs it may add, as by a
// max_accepted_htlcs that follows the market, and we neither sign nor raise the rate until it has taken note of a cut.
// Any other peer's allowance is the real max_accepted_htlcs, which is low. Only an earlier release gave such a peer more.
const (
	// A close whose child costs more than its HTLCs are worth is not made, and the peer can take them. So
	// one of those two sums stays within maxHeldUp, whatever the capacity.
	maxHeldUp = onchain.MaxHeldUp
	// fewOutputs are never refused, since a peer that takes no allowance cannot know how dear we think the market.
	// They are also the allowance of a new channel.
	fewOutputs = 8
	// An allowance that cannot follow the market is at most mostFixed, and leaves an opener room for fixedRate.
	mostFixed            = 30
	fixedRate ln.FeeRate = 25_000
)

// allowances are those of one connection, in outputs. Zero is for no limit.
type allowances struct {
	given, got uint16
	// asking says that the peer has yet to answer the one given, and firm that no HTLC from before that can still come.
	asking, firm bool
}

// outputs counts the HTLCs that have one, by who offered them.
type outputs struct{ ours, theirs int }

func (o outputs) all() int { return o.ours + o.theirs }

func (c *Channel) outputs() (o outputs) {
	for _, h := range c.commits.HTLCs() {
		switch {
		case !c.HasOutput(h.Amount):
		case h.Incoming:
			o.theirs++
		default:
			o.ours++
		}
	}
	return o
}

// lowestRate is the least that a commitment could pay without our leave.
func (c *Channel) lowestRate() ln.FeeRate {
	if c.Opener {
		return c.commits.LowestRate()
	}
	return min(c.commits.LowestRate(), max(c.FeeFloor/2, ln.MinFeeRate))
}

// closeRoom is how many outputs a commitment that pays a rate may have, for its child to cost no more than maxHeldUp.
// However dear the market, that is the peer's few and one of ours.
func (e *Env) closeRoom(rate ln.FeeRate) int {
	if rate >= e.market() {
		return math.MaxUint16
	}
	lacks := e.market() - rate
	left := maxHeldUp - lacks.Fee(bolt3.CommitmentWeight) - onchain.ChildFee(e.market())
	return max(fewOutputs+1, int(1000*int64(left)/(int64(lacks)*int64(bolt3.FundingOutputWeight))))
}

// parkedRoom is closeRoom for a revoked commitment, which may pay any rate.
func (e *Env) parkedRoom() int { return e.closeRoom(ln.MinFeeRate) }

// lackRoom is what our own outputs leave of closeRoom. They may date from a cheaper day.
func (c *Channel) lackRoom(rate ln.FeeRate) int {
	return max(1, c.env.closeRoom(rate)-c.outputs().ours)
}

// feeRoom is how many outputs keep to the limit on fees at a rate.
func (c *Channel) feeRoom(rate ln.FeeRate) int {
	return max(1, int((c.feeLimit()-bolt3.Cost(rate, 0))/rate.Fee(bolt3.FundingOutputWeight)))
}

// passesFeeLimit reports whether we would pay more than that limit for some outputs.
func (c *Channel) passesFeeLimit(o outputs) bool {
	return c.Opener && o.all() > c.feeRoom(c.commits.HighestRate())
}

// holdsUpClose reports whether a commitment that pays a rate would be too dear to get mined.
func (c *Channel) holdsUpClose(o outputs, rate ln.FeeRate) bool {
	return o.all() > c.env.closeRoom(rate)
}

// mayHoldUpClose also counts all that the peer could add.
func (c *Channel) mayHoldUpClose(o outputs, allowed int, rate ln.FeeRate) bool {
	return c.holdsUpClose(o.withAllowed(allowed).withAllowed(fewOutputs), rate)
}

// withAllowed adds the outputs that the peer could yet add, and we could not refuse. One with no allowance is left room
// for as many again, so that it meets failed payments before it meets a refusal.
func (o outputs) withAllowed(allowed int) outputs {
	if allowed == 0 {
		allowed = max(2*o.theirs, o.ours)
	}
	o.theirs = max(o.theirs, allowed)
	return o
}

// fixedAllowance is the max_accepted_htlcs of a new channel whose peer takes no other.
func (c *Channel) fixedAllowance() uint16 {
	if !c.Opener {
		return mostFixed
	}
	return uint16(min(max(c.feeRoom(max(c.commits.Rate(), fixedRate))/2, fewOutputs), mostFixed))
}

// muchAtStake reports whether we have let in more than a close that comes too late may lose.
func (c *Channel) muchAtStake() bool { return c.exposure(c.letIn).staked > maxHeldUp.Msat() }

func (c *Channel) letIn(h *commitments.HTLC) bool {
	return atStake(h) && (!h.Incoming || c.commits.Committed(h))
}

// checkOutputs judges the peer's newest HTLC. A peer that was given no allowance is refused only when the harm is real.
func (c *Channel) checkOutputs() error {
	if c.overLapsedAllowance() {
		return errors.New("more HTLCs than the market has left of its allowance")
	}
	// BOLT 2's own limit has been checked, and leaves out the HTLCs whose removal the peer has seen.
	if c.Allowed >= c.Local.MaxHTLCs || len(c.commits.HTLCs()) <= max(int(c.Allowed), fewOutputs) {
		return nil
	}
	switch o := c.outputs(); {
	case o.theirs <= max(int(c.Allowed), fewOutputs):
	case c.Allowed > 0:
		return errors.New("more HTLCs than its allowance")
	case c.passesFeeLimit(c.unexcused(o)):
		return errors.New("too many HTLCs for the commitment's fee rate")
	case c.holdsUpClose(c.unexcused(o), c.lowestRate()) && c.muchAtStake():
		return errors.New("too many HTLCs for a close at the market's fee rate")
	}
	return nil
}

func (c *Channel) takesAllowance() bool { return c.session.conn.Init.Has(lnwire.Allowances) }

// dueAllowance is the most that the peer should have, at the rate that the commitment is heading for.
func (c *Channel) dueAllowance() uint16 {
	rate := max(c.commits.HighestRate(), c.env.market())
	// Until the peer has spoken, it may turn out to have no reserve. An estimate that we would believe needs no cut.
	if c.Opener && (c.selfPaid() || c.Prepays && !c.session.live) {
		rate = max(rate, c.env.selfPaidRate(c.Funding.Capacity, max(c.peerEstimate(), c.env.believed(maxSelfPaidRate))))
	}
	room := c.feeRoom(rate)
	if c.Opener { // we pay for both sides' outputs, and ours may date from a lower rate
		room = max(1, min(room/2, room-c.outputs().ours))
	}
	return uint16(min(room, c.env.closeRoom(c.lowestRate())/2, c.lackRoom(c.lowestRate()), maxHTLCs))
}

// nextAllowance leaves an eighth for small moves of the market, and rises only by much.
func (c *Channel) nextAllowance(given uint16) uint16 {
	switch due := c.dueAllowance(); {
	case due == maxHTLCs:
		return due
	case due < given || due >= 2*given:
		return due - due/8
	}
	return given
}

// greetAllowance returns the one for channel_reestablish. It needs no answer unless it is a cut.
func (c *Channel) greetAllowance() uint16 {
	if !c.takesAllowance() {
		return 0
	}
	a := &c.session.allowances
	a.given = c.nextAllowance(c.Allowed)
	c.raiseAllowed(a.given)
	a.firm = c.Allowed == a.given
	return a.given % maxHTLCs
}

// raiseAllowed leaves a channel's first allowance until it is answered, since the peer may have HTLCs from before it to repeat.
func (c *Channel) raiseAllowed(given uint16) {
	if c.Allowed > 0 {
		c.Allowed = max(c.Allowed, given)
	}
}

// openAllowance sets the limits of a new channel.
func (c *Channel) openAllowance() {
	c.Grace = judged
	if !c.takesAllowance() {
		c.Local.MaxHTLCs = c.fixedAllowance()
		c.Allowed = c.Local.MaxHTLCs
		return
	}
	c.Local.MaxHTLCs, c.Allowed = maxHTLCs, fewOutputs
	c.session.allowances = allowances{given: fewOutputs, got: fewOutputs, firm: true}
}

// updateAllowance follows the market, and reports whether a cut has yet to be answered.
func (c *Channel) updateAllowance() (waits bool) {
	a := &c.session.allowances
	if !c.takesAllowance() {
		return false
	}
	if next := c.nextAllowance(a.given); !a.asking && (next != a.given || !a.firm) {
		a.given, a.asking, a.firm = next, true, a.firm && next > a.given
		c.raiseAllowed(next)
		c.send(&lnwire.Allowance{On: c.on(), Outputs: next})
	}
	return a.asking && (!a.firm || c.dueAllowance() < a.given)
}

func (c *Channel) receiveAllowance(m *lnwire.Allowance) error {
	if m.Outputs == 0 {
		return errors.New("an allowance of no outputs")
	}
	c.session.allowances.got = m.Outputs
	c.send(&lnwire.AllowanceAck{On: c.on()})
	return nil
}

func (c *Channel) receiveAllowanceAck() error {
	a := &c.session.allowances
	if !a.asking {
		return errors.New("allowance_ack without an allowance")
	}
	a.asking, a.firm = false, true
	c.Allowed = cmp.Or(c.Allowed, maxHTLCs)
	c.shrinkAllowed()
	c.noteRise()
	// The peer's HTLCs have crossed ours. Only a new session takes back those that we have not signed.
	if c.commits.HasUnsignedOffer() && c.holdsUpClose(c.outputs(), c.lowestRate()) && c.muchAtStake() {
		c.restart("too many payments have crossed a rise in fees")
	}
	return nil
}

// shrinkAllowed keeps room for the HTLCs that are listed, since the peer may have to repeat them on a new connection.
func (c *Channel) shrinkAllowed() {
	if a := &c.session.allowances; a.firm && c.Allowed > a.given {
		c.Allowed = max(a.given, min(c.Allowed, uint16(c.outputs().theirs)))
	}
}

// allowanceGot is how many outputs we may have on offer.
func (c *Channel) allowanceGot() int { return int(cmp.Or(c.session.allowances.got, maxHTLCs)) }
