package channel

import (
	"cmp"
	"errors"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/risk"
)

// Each output that the peer adds makes a close dearer, even if we fail its payment. Once we have revoked the commitment
// before it, that cannot be undone. So an HTLC that would take a close past its limits is refused, which leaves us the small
// commitment to close with. A spliced peer never comes to that: it is told how many outputs it may add, as by a
// max_accepted_htlcs that follows the market, and we neither sign nor raise the rate until it has taken note of a cut.
// Any other peer's allowance is the real max_accepted_htlcs, which is low. Only an earlier release gave such a peer more.
const (
	// fewOutputs is also the allowance of a new channel.
	fewOutputs = risk.FewOutputs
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

// fixedAllowance is the max_accepted_htlcs of a new channel whose peer takes no other.
func (c *Channel) fixedAllowance() uint16 {
	if !c.Opener {
		return mostFixed
	}
	return uint16(min(max(limits.FeeRoom(new(c.outline()), max(c.commits.Rate(), fixedRate))/2, fewOutputs), mostFixed))
}

// lapsedAllowance is what is left of one that the market has outgrown.
func lapsedAllowance(c *risk.Commitments) int { return max(limits.RoomLeft(c), fewOutputs) }

// checkOutputs judges the peer's newest HTLC. A peer that was given no allowance is refused only when the harm is real.
func (c *Channel) checkOutputs() error {
	lapsed, free := c.env.lasted(c.Rise.Outgrown, lapseBlocks), max(int(c.Allowed), fewOutputs)
	// BOLT 2's own limit has been checked, and leaves out the HTLCs whose removal the peer has seen.
	within := c.Allowed >= c.Local.MaxHTLCs || len(c.commits.HTLCs()) <= free
	if within && !lapsed {
		return nil
	}
	p := c.position()
	switch outputs := c.Grace.unexcused(p.Outputs); {
	case lapsed && p.Outputs.Theirs > lapsedAllowance(&p.Commitments) && limits.MuchAtStake(p):
		return errors.New("more HTLCs than the market has left of its allowance")
	case within || p.Outputs.Theirs <= free:
	case c.Allowed > 0:
		return errors.New("more HTLCs than its allowance")
	case c.Opener && outputs > limits.FeeRoom(&p.Commitments, p.Highest):
		return errors.New("too many HTLCs for the commitment's fee rate")
	case outputs > limits.CloseRoom(p.Floor, p.Market) && limits.MuchAtStake(p):
		return errors.New("too many HTLCs for a close at the market's fee rate")
	}
	return nil
}

func (c *Channel) takesAllowance() bool { return c.session.conn.Init.Has(lnwire.Allowances) }

// dueAllowance is the most that the peer should have, at the rate that the commitment is heading for.
func (c *Channel) dueAllowance() uint16 {
	o := c.outline()
	rate := max(o.Highest, o.Market)
	// Until the peer has spoken, it may turn out to have no reserve. An estimate that we would believe needs no cut.
	if c.Opener && (c.selfPaid() || c.Prepays && !c.session.live) {
		rate = max(rate, c.env.selfPaidRate(c.Funding.Capacity, max(c.peerEstimate(), c.env.believed(maxSelfPaidRate))))
	}
	return uint16(min(limits.Allowance(&o, rate), maxHTLCs))
}

// nextAllowance leaves an eighth for small moves of the market, and rises only by much.
func nextAllowance(given, due uint16) uint16 {
	switch {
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
	a.given = nextAllowance(c.Allowed, c.dueAllowance())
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
	due := c.dueAllowance()
	if next := nextAllowance(a.given, due); !a.asking && (next != a.given || !a.firm) {
		a.given, a.asking, a.firm = next, true, a.firm && next > a.given
		c.raiseAllowed(next)
		c.send(&lnwire.Allowance{On: c.on(), Outputs: next})
	}
	return a.asking && (!a.firm || due < a.given)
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
	if c.commits.HasUnsignedOffer() && limits.HoldsUp(c.position(), c.outline().Floor) {
		c.restart("too many payments have crossed a rise in fees")
	}
	return nil
}

// shrinkAllowed keeps room for the HTLCs that are listed, since the peer may have to repeat them on a new connection.
func (c *Channel) shrinkAllowed() {
	if a := &c.session.allowances; a.firm && c.Allowed > a.given {
		c.Allowed = max(a.given, min(c.Allowed, uint16(c.outline().Outputs.Theirs)))
	}
}

// ours is how many outputs we may have on offer.
func (a *allowances) ours() int { return int(cmp.Or(a.got, maxHTLCs)) }
