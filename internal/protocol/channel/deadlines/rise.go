package deadlines

import (
	"cmp"
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/fees"
)

// This file acts on risk.Policy's Review, block by block.
const (
	// lapseBlocks is how long an honest peer's HTLCs can go on crossing a rise.
	lapseBlocks = 2
	// riseGrace is how many blocks the peer has to end its HTLCs before a rise closes the channel.
	riseGrace = 6
)

// rise has the heights since which a rise in fees has had the channel past its limits, or zeros.
type rise struct {
	// Outgrown is for an allowance whose cut the peer has not answered, and TooExpensive for the outputs that there are, or a splice.
	Outgrown     int32 `cbor:"1,keyasint"`
	TooExpensive int32 `cbor:"2,keyasint"`
	// Calm is as in risk.Policy.CannotWait.
	Calm ln.FeeRate `cbor:"3,keyasint,omitzero"`
}

// NoteRise judges the HTLCs in flight at the present feerate estimate, and updates Rise.
func (w *Watch) NoteRise() {
	if len(w.commits.HTLCs()) == 0 {
		w.Rise = rise{}
		return
	}
	p, was, now := w.host.Position(), w.Rise, rise{}
	if w.host.Limits().MuchAtStake(p) && w.terms.Local.MaxHTLCs > w.host.Limits().MaxFixed && p.Allowed > fees.LapsedAllowance(w.host.Limits(), &p.Commitments) {
		now.Outgrown = cmp.Or(was.Outgrown, w.node.Tip)
	}
	p.Forwards = w.node.Forwards // A phone with a reserve keeps to a forwarder's limits, but has no cause to close for its own payments.
	action := w.host.Limits().Review(risk.Assess(p))
	if action != risk.CarryOn {
		now.TooExpensive = cmp.Or(was.TooExpensive, w.node.Tip)
	}
	if action == risk.CloseNow && w.node.Lasted(now.TooExpensive, 1) { // the rest of the peer's time could lose it all
		now.TooExpensive = min(now.TooExpensive, w.node.Height-riseGrace)
	}
	if p.Coinless && w.host.Limits().PiledUp(p, risk.Claimable, risk.Claimable) {
		now.Calm = min(cmp.Or(was.Calm, p.Market), p.Market)
	}
	w.Rise = now
}

// over reports whether we must close while we still can. The peer may hold the other end of a
// forward too, and settle it when that is too late. So may an app with a payment that it holds.
func (r rise) over(node *base.Node) bool { return node.Lasted(r.TooExpensive, riseGrace) }

// longUnsigned reports whether the payer of a settled payment has had its time to sign.
func (w *Watch) longUnsigned(h *commitments.HTLC) bool {
	return h.Incoming && h.Preimage != nil && w.node.Height >= h.ClaimedAt+riseGrace
}

// HalfwayToLate reports whether the payer of a settled payment has had half of that time. It must then be asked to sign.
func HalfwayToLate(node *base.Node, h *commitments.HTLC) bool {
	return h.Incoming && h.Preimage != nil && node.Height >= h.ClaimedAt+riseGrace/2
}

// slipping reports whether a settled payment cannot wait for its deadline.
func (w *Watch) slipping(h *commitments.HTLC) bool {
	return w.longUnsigned(h) && w.host.Limits().CannotWait(w.host.Position(), h.Amount, w.Rise.Calm)
}

// risesPast reports whether a node that keeps a reserve would lose an HTLC to the market by waiting for its last blocks.
func (w *Watch) risesPast(h *commitments.HTLC) bool {
	return !w.node.Unreserved() && (w.Rise.over(w.node) || w.slipping(h))
}

// RiseAlarm says how a rise in fees threatens an open channel, or returns "".
func (w *Watch) RiseAlarm() string {
	switch {
	case slices.ContainsFunc(w.commits.HTLCs(), w.longUnsigned) && w.host.Limits().PiledUp(w.host.Position(), risk.Lost, risk.Lost):
		return "the peer has not signed for payments of over 100,000 sat that would cost more to claim than they are worth; it can take them back if fees stay up until they expire"
	case w.Rise.TooExpensive != 0:
		return fmt.Sprintf("%s; it closes by height %d unless they end or fees fall", outgrownReason, w.Rise.TooExpensive+riseGrace)
	}
	return ""
}

const outgrownReason = "a rise in fees is making a close too dear for the payments in flight"

// CloseReason is for an HTLC that is due.
func (w *Watch) CloseReason(h *commitments.HTLC) string {
	if w.Rise.over(w.node) || h.Incoming && w.node.BlocksLeft(h) > ClaimAhead+SpliceLead && !w.closesEarly(h) {
		return outgrownReason
	}
	return fmt.Sprintf("the peer has not settled an HTLC that expires at height %d", h.Expiry)
}
