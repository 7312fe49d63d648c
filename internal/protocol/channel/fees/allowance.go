package fees

import (
	"cmp"
	"errors"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/money/risk"
)

// Each output that the peer adds makes a close dearer, even if we fail its payment. Once we have revoked the commitment
// before it, that cannot be undone. So an HTLC that would take a close past its limits is refused, which leaves us the small
// commitment to close with. A spliced peer never comes to that: it is told how many outputs it may add, as by a
// max_accepted_htlcs that follows the market, and nothing that relies on a cut is signed until it has been answered.
// Any other peer's allowance is the real max_accepted_htlcs, which is low. Only an earlier release gave such a peer more.

// fewOutputs is also the allowance of a new channel.
const fewOutputs = risk.FewOutputs

// allowances are those of one connection, in outputs. Zero is for no limit.
type allowances struct {
	given, got uint16
	// asking says that the peer has yet to answer the one given, and firm that no HTLC from before that can still come.
	asking, firm bool
	// quiet says that the channel had never had many HTLCs at once when it reconnected, and has not since.
	quiet bool
	// twoWay says that our own payments have run out of signatures beside the peer's.
	twoWay bool
}

// fixedAllowance is the max_accepted_htlcs of a new channel whose peer takes no other. An opener pays for the outputs, so its
// limit also follows the channel's size.
func (a *Allowance) fixedAllowance() uint16 {
	l := a.host.Limits()
	if !a.terms.Opener {
		return l.MaxFixed
	}
	return uint16(min(max(l.FeeRoom(new(a.host.Outline()), max(a.commits.Rate(), risk.PlannedRate))/2, fewOutputs), int(l.MaxFixed)))
}

// LapsedAllowance is what is left of one that the market has outgrown.
func LapsedAllowance(l *risk.Policy, c *risk.Commitments) int { return max(l.RoomLeft(c), fewOutputs) }

// CheckOutputs judges the peer's newest HTLC. A peer that was given no allowance is refused only when the harm is real.
func (a *Allowance) CheckOutputs() error {
	lapsed, free := a.host.AllowanceLapsed(), max(int(a.Allowed), fewOutputs)
	// BOLT 2's own limit has been checked, and leaves out the HTLCs whose removal the peer has seen.
	within := a.Allowed >= a.terms.Local.MaxHTLCs || len(a.commits.HTLCs()) <= free
	if within && !lapsed {
		return nil
	}
	p := a.host.Position()
	switch outputs := a.Grace.unexcused(p.Outputs); {
	case lapsed && p.Outputs.Theirs > LapsedAllowance(a.host.Limits(), &p.Commitments) && a.host.Limits().MuchAtStake(p):
		return errors.New("more HTLCs than the market has left of its allowance")
	case within || p.Outputs.Theirs <= free:
	case a.Allowed > 0:
		return errors.New("more HTLCs than its allowance")
	case a.terms.Opener && outputs > a.host.Limits().FeeRoom(&p.Commitments, p.Highest):
		return errors.New("too many HTLCs for the commitment's fee rate")
	case outputs > a.host.Limits().CloseRoom(p.Floor, p.Market) && a.host.Limits().MuchAtStake(p):
		return errors.New("too many HTLCs for a close at the market's fee rate")
	}
	return nil
}

// DueAllowance is the most that the peer should have, at the rate that the commitment is heading for.
func (a *Allowance) DueAllowance(o *risk.Commitments) uint16 {
	rate := max(o.Highest, o.Market)
	// Until the peer has spoken, it may turn out to have no reserve. An estimate that we would believe needs no cut.
	if a.terms.Opener && (a.rates.selfPaid() || a.Prepays && !a.host.Online()) {
		rate = max(rate, risingRate(a.rates.node, a.host.Funding().Capacity, max(a.rates.peerEstimate(), believed(a.rates.node, maxSelfPaidRate))))
	}
	return uint16(min(a.host.Limits().Allowance(o, rate), MaxHTLCs))
}

// ampleOutputs is more than a steady stream of payments needs.
const ampleOutputs = 64

// nextAllowance changes an allowance seldom, since each change costs both ends a message and a write. A cut leaves room
// for the market to quadruple, as far as the peer has no use for more. A rise waits until the peer has a use for it,
// or the market has fallen far. Both leave at least an eighth for small moves.
func nextAllowance(given, due uint16, inUse int) uint16 {
	most, used := due-due/8, uint16(inUse)
	switch {
	case due == MaxHTLCs:
		return due
	case due < given:
		return min(most, max(due/4, ampleOutputs, 4*used))
	case due >= 8*given, due >= 2*given && given < ampleOutputs, 3*due >= 4*given && 2*used >= given:
		return most
	}
	return given
}

// next keeps a quiet channel to ampleOutputs, so that most fee spikes need no cut. A cut in channel_reestablish is free.
// One in a spike stops the channel's payments for a round trip, and comes to all of a hub's channels at once.
func (a *Allowance) next(given, due uint16, inUse int) uint16 {
	next := nextAllowance(given, due, inUse)
	if a.quiet {
		next = min(next, ampleOutputs)
	}
	return a.withinSignatures(given, next)
}

// reconnectStorm is how long after a hub's start its peers may all be returning, some with a backlog of payments.
const reconnectStorm = 30 * time.Second

// beginsQuiet is true only where a cut is cheap: between a hub and its peer, with no HTLC to repeat, and outside a storm.
func (a *Allowance) beginsQuiet() bool {
	cheap := a.host.Conn().Init.Coordinator
	if node := a.rates.node; node.Coordinator {
		cheap = !cheap && node.Now.Sub(node.Began).Abs() >= reconnectStorm
	}
	return a.commits.AlwaysFewHTLCs() && (cheap && len(a.commits.HTLCs()) == 0 || a.Allowed == ampleOutputs)
}

// Greet returns the one for channel_reestablish. It needs no answer, unless it is a cut and the peer may have HTLCs to repeat.
func (a *Allowance) Greet(public bool) uint16 {
	if !a.rates.TakesAllowance() {
		return 0
	}
	o := a.host.Outline()
	a.quiet = !public && a.beginsQuiet() // A public channel's allowance is divided among its payers.
	a.given = a.next(a.Allowed, a.DueAllowance(&o), o.Outputs.Theirs)
	a.raiseAllowed(a.given)
	a.firm = a.Allowed == a.given
	return a.given % MaxHTLCs
}

// raiseAllowed leaves a channel's first allowance until it is answered, since the peer may have HTLCs from before it to repeat.
func (a *Allowance) raiseAllowed(given uint16) {
	if a.Allowed > 0 {
		a.Allowed = max(a.Allowed, given)
	}
}

// Open sets the limits of a new channel.
func (a *Allowance) Open() {
	a.Grace = judged
	if !a.rates.TakesAllowance() {
		a.terms.Local.MaxHTLCs = a.fixedAllowance()
		a.Allowed = a.terms.Local.MaxHTLCs
		return
	}
	a.terms.Local.MaxHTLCs, a.Allowed = MaxHTLCs, fewOutputs
	a.allowances = allowances{given: fewOutputs, got: fewOutputs, firm: true}
}

// Update follows the market, and reports whether a cut has yet to be answered. The rate may not rise until then.
func (a *Allowance) Update() (unanswered bool) {
	if !a.rates.TakesAllowance() {
		return false
	}
	o := a.host.Outline()
	due := a.DueAllowance(&o)
	a.quiet = a.quiet && a.commits.AlwaysFewHTLCs()
	if next := a.next(a.given, due, o.Outputs.Theirs); !a.asking && (next != a.given || !a.firm) {
		a.given, a.asking, a.firm = next, true, a.firm && next > a.given
		a.raiseAllowed(next)
		a.host.Conn().Send(&lnwire.Allowance{On: a.host.On(), Outputs: next})
	}
	return a.asking && (!a.firm || due < a.given)
}

// ReliesOnCut reports whether our next signature has to wait for the answer to a cut. Until then the peer's outputs
// can hold up a close, so we sign for nothing that a late close would lose. That leaves a phone's own modest payments,
// which have no deadline, on a channel whose fee the peer pays.
func (a *Allowance) ReliesOnCut() bool {
	p := a.host.Position()
	stake := p.Pending()
	return p.Opener || p.Forwards || stake.Incoming > 0 || stake.Total > a.host.Limits().MaxHeldUp.Msat()
}

// Receive takes a new limit on our own outputs, and acknowledges it.
func (a *Allowance) Receive(m *lnwire.Allowance) error {
	if m.Outputs == 0 {
		return errors.New("an allowance of no outputs")
	}
	a.got = m.Outputs
	a.host.Conn().Send(&lnwire.AllowanceAck{On: a.host.On()})
	return nil
}

// ReceiveAck takes the peer's answer to the allowance that we last gave.
func (a *Allowance) ReceiveAck() error {
	if !a.asking {
		return errors.New("allowance_ack without an allowance")
	}
	a.confirm()
	// The peer's HTLCs have crossed ours. Only a new session takes back those that we have not signed.
	if a.commits.HasUnsignedOffer() && a.host.Limits().HoldsUp(a.host.Position(), a.host.Outline().Floor) {
		a.host.Reconnect("too many payments have crossed a rise in fees")
	}
	return nil
}

// confirm notes that no HTLC from before the allowance that we last gave can still come.
func (a *Allowance) confirm() {
	a.asking, a.firm = false, true
	a.Allowed = cmp.Or(a.Allowed, MaxHTLCs)
	a.ShrinkAllowed()
	a.host.ReviewRisk()
}

// ShrinkAllowed keeps room for the HTLCs that are listed, since the peer may have to repeat them on a new connection.
func (a *Allowance) ShrinkAllowed() {
	if a.firm && a.Allowed > a.given {
		a.Allowed = max(a.given, min(a.Allowed, uint16(a.host.Outline().Outputs.Theirs)))
	}
}

// Ours is how many outputs we may have on offer.
func (a *Allowance) Ours() int { return int(cmp.Or(a.got, MaxHTLCs)) }
