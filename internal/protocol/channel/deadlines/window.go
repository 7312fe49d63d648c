package deadlines

import (
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// This file decides when a channel relies on the window of an incoming HTLC. It does so as little as it can:
// while it does, the node must run at least once in every window, for as long as the payer likes.

// defersClose reports whether closing for an HTLC would risk more than waiting. A commitment from a restored disk may
// be revoked. One that we cannot pay for lets the payer start the window at a time when our claim cannot be mined.
func (w *Watch) defersClose(h *commitments.HTLC) bool {
	return h.Incoming && h.Windowed && (w.guard.MayBeOld() || w.LacksCoin(h))
}

// LacksCoin reports whether the channel holds less than its CoinsToClose.
func (w *Watch) LacksCoin(h *commitments.HTLC) bool {
	needed := w.CoinsToClose(h)
	return needed > 0 && w.host.Position().Coins < needed
}

// CoinsToClose is zero unless our commitment or the HTLC's prepaid claim pays under the market. Publishing cannot be undone,
// so that is by the highest estimate, and holds if there is none, or one is overdue.
func (w *Watch) CoinsToClose(h *commitments.HTLC) ln.Sat {
	if !w.host.NeedsPrepaid() {
		return 0
	}
	p := *w.host.Position()
	p.Market = max(p.Market, w.node.Dearest)
	if p.Coinless && p.Held < p.Market || w.node.NoEstimate() || w.node.Caveats.Unquoted && !w.node.AwaitsQuote() || p.Underpaid(w.commits.Describe(h)) {
		return p.CoinsNeeded()
	}
	return 0
}

// ReliesOnWindow reports whether an HTLC would have closed the channel, but for its window.
func (w *Watch) ReliesOnWindow(h *commitments.HTLC) bool {
	return w.callsForClose(h) && w.defersClose(h)
}

// Outwaits reports whether to keep an incoming HTLC past its expiry, while its forward is undecided. The payer
// then closes the channel, which starts the window.
func (w *Watch) Outwaits(h *commitments.HTLC) bool {
	return h.Windowed && w.WorthWaitingFor(h)
}

// WorthWaitingFor reports whether an HTLC is worth claiming on chain, now or once a spike is over.
func (w *Watch) WorthWaitingFor(h *commitments.HTLC) bool {
	return !w.terms.IsDust(h.Amount) && (h.Amount >= onchain.WorthWaitingFor || risk.WorthClaiming(h.Amount, w.node.Market()))
}

// WindowAlarm says why an open channel relies on a claim window, or returns "".
func (w *Watch) WindowAlarm() string {
	if !slices.ContainsFunc(w.commits.HTLCs(), w.ReliesOnWindow) {
		return ""
	}
	return w.DeferralAlarm()
}

// DeferralAlarm is for a close that has been put off.
func (w *Watch) DeferralAlarm() string {
	why := "cannot pay for a close until fees fall or the wallet has a confirmed coin"
	if w.guard.MayBeOld() {
		why = "will not close from a disk that may be old"
	}
	return "the peer has not signed for a payment, and this node " + why + KeepRunning
}

// KeepRunning ends the alarm of a channel that relies on a window.
var KeepRunning = fmt.Sprintf("; keep the node running, or start it well within every %d blocks", bolt3.ClaimWindow)

// Exposed reports whether a settled payment is due on chain, so that only its window protects it until it is claimed there.
func (w *Watch) Exposed() bool {
	return slices.ContainsFunc(w.commits.HTLCs(), func(h *commitments.HTLC) bool {
		return h.Incoming && h.Windowed && h.Preimage != nil && w.callsForClose(h)
	})
}

// AwaitsSettling reports whether the payer has a preimage of ours, and can still publish a commitment with its HTLC.
// It may do so at once, so the time to claim can be a single window from now, whatever the expiry.
func (w *Watch) AwaitsSettling() bool {
	return slices.ContainsFunc(w.commits.HTLCs(), func(h *commitments.HTLC) bool {
		return h.Incoming && h.Preimage != nil && w.WorthWaitingFor(h)
	})
}
