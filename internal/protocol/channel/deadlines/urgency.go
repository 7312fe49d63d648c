package deadlines

import (
	"cmp"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// These bound how long a node that may have a stale backup waits for its peer before it goes on chain.
// journal/deadlines-after-a-gap.md has the reasons.
const (
	// lastCall is what is left of a claim that waits for as long as it can. A hub may have many at once, and leaves claimLatest.
	lastCall = 6
	// worthTheRisk is the part of our balance from which claims do not wait so long: an eighth.
	worthTheRisk = 8

	// ample is the leeway of a wait that loses nothing.
	ample = base.GraceShare * recovery.Patience
)

// leeway returns the blocks from the start of the grace period until an overdue HTLC costs us money.
func (w *Watch) leeway(h *commitments.HTLC) int64 {
	left := int64(h.Expiry) - int64(w.node.Grace.Height())
	switch {
	case h.Incoming:
		return left
	case !htlc.IsForward(h.Origin):
		return ample
	}
	left = int64(w.forward(h).CommitmentBy() - w.node.Grace.Height())
	return min(left, max(1, left-ClaimAhead))
}

// forward returns the deadlines of an outgoing HTLC that is one. Formats 4 and 5 did not store its slack.
func (w *Watch) forward(h *commitments.HTLC) risk.Forward {
	return risk.Forward{
		Timelock: risk.Timelock{Expiry: h.Expiry, Windowed: h.Windowed},
		Slack:    cmp.Or(htlc.Slack(h.Origin), int32(w.node.Policy.ExpiryDelta)),
	}
}

// Due reports whether an HTLC must take the channel on chain now.
func (w *Watch) Due(h *commitments.HTLC) bool {
	return w.Overdue(h) && (w.cannotWait(h) || (!w.guard.InDoubt() || w.urgent(h)) && !w.node.AwaitsGrace(w.leeway(h)))
}

// urgent reports whether an overdue HTLC is worth the risk of publishing a state that the peer has not confirmed.
func (w *Watch) urgent(h *commitments.HTLC) bool {
	// An HTLC that looks urgent in the middle of a catch-up may have expired long ago.
	switch tip := max(w.node.Height, w.node.Tip); {
	case h.Incoming:
		claim := recovery.Claim{Expired: tip >= int32(h.Expiry), LastCall: w.atLastCall(h), Costly: w.costly(h)}
		return w.guard.RisksClaim(claim, w.node.Watched)
	case htlc.IsForward(h.Origin):
		f := w.forward(h)
		return w.guard.RisksForward(recovery.Forward{ToCommit: f.CommitmentBy() - tip, ToTimeOut: f.TimeoutBy() - tip}, w.node.Watched)
	}
	return false
}

// atLastCall reports whether a claim has only the blocks left that it takes to enforce it.
func (w *Watch) atLastCall(h *commitments.HTLC) bool {
	left := w.node.BlocksLeft(h)
	if w.host.HasCandidates() {
		left -= SpliceLead
	}
	return left <= lastCall || w.node.Coordinator && left <= claimLatest
}

// costly is as in recovery.Claim. A window protects a claim whose close a rise has priced out, so for that alone a phone takes no risk.
func (w *Watch) costly(h *commitments.HTLC) bool {
	early := w.node.BlocksLeft(h) > ClaimAhead+SpliceLead
	return w.risesPast(h) || w.claimsAreLarge() && (!early || !h.Windowed)
}

// claimsAreLarge weighs what we could lose by waiting against what an old commitment would forfeit.
func (w *Watch) claimsAreLarge() bool {
	var claims ln.Msat
	for _, h := range w.commits.HTLCs() {
		if h.Incoming && h.Preimage != nil {
			claims += h.Amount
		}
	}
	return claims*worthTheRisk >= w.commits.Paid().Ours
}
