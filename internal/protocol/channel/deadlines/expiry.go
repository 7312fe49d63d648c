package deadlines

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// Times of HTLCs, in blocks.
const (
	// ClaimAhead is what is left of an incoming HTLC when we claim it on chain.
	ClaimAhead = risk.ClaimMargin
	// A payment may arrive with no more than that, so the peer has settleGrace to take our preimage,
	// unless only claimLatest is left.
	settleGrace = 2
	claimLatest = 10
	// earlyClaimAhead replaces ClaimAhead on a hub, for plain HTLCs that come to over largeClaims.
	earlyClaimAhead = 72
	// SpliceLead is added while a candidate is open, which may confirm first.
	SpliceLead = 3
	// timeoutGrace is how long after an outgoing HTLC's expiry we take it back.
	timeoutGrace = 2
	// GiveUpAhead is the last moment to fail an incoming HTLC before its sender goes on chain.
	GiveUpAhead = 1
)

const largeClaims ln.Sat = 100_000

// Overdue reports whether an HTLC should take the channel on chain, once the peer has been heard.
func (w *Watch) Overdue(h *commitments.HTLC) bool {
	return w.callsForClose(h) && !w.defersClose(h)
}

// callsForClose goes by an HTLC's expiry and the market alone. An incoming one that has no output there does
// not, since closing would give it to the miners, nor one that we would not claim at today's fees, since
// closing would give it back to a payer that may yet settle. Nor does an outgoing one whose preimage we have:
// the money is the peer's, and closing would take it from a payee that has only gone to sleep.
func (w *Watch) callsForClose(h *commitments.HTLC) bool {
	left := w.node.BlocksLeft(h)
	switch {
	case w.Rise.over(w.node):
		return true
	case !h.Incoming:
		return h.Preimage == nil && left <= -timeoutGrace
	case h.Preimage == nil || w.terms.Local.Trims(h.Amount):
		return false
	case w.host.HasCandidates():
		left -= SpliceLead
	}
	due := left <= claimLatest || left <= ClaimAhead && w.node.Height >= h.ClaimedAt+settleGrace
	return due && w.host.Limits().WorthClosingFor(w.host.Position(), h.Amount) || w.slipping(h) || w.closesEarly(h)
}

// closesEarly reports whether a hub gives a close more time, since its payer can take a plain HTLC back by a pin or a fee
// spike that lasts until the expiry. A state that may be stale waits for its peer for as long as it can instead.
func (w *Watch) closesEarly(h *commitments.HTLC) bool {
	exposed := func(h *commitments.HTLC) bool {
		return !h.Windowed && w.longUnsigned(h) && w.node.BlocksLeft(h) <= earlyClaimAhead && risk.WorthClaiming(h.Amount, w.node.Market())
	}
	if !w.node.Coordinator || !exposed(h) || w.guard.InDoubt() {
		return false
	}
	var sum ln.Msat
	for _, other := range w.commits.HTLCs() {
		if exposed(other) {
			sum += other.Amount
		}
	}
	return sum > largeClaims.Msat()
}
