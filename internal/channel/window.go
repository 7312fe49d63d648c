package channel

import (
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/onchain"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/risk"
)

// PolicyToward returns our terms for a forward to a peer. Its payee can claim for as long as the window lasts,
// so the incoming HTLC must outlast that too.
func (env *Env) PolicyToward(peer *lnwire.Init) ln.Policy {
	policy := env.Policy
	policy.ExpiryDelta += uint16(risk.Window(commitments.FormatFor(peer).HasWindow()))
	return policy
}

// ErrShortDelta refuses a forward that CoversDelta does not pass.
var ErrShortDelta = op.Errorf(op.NoRoute, "the payment's expiries leave too few blocks for the claim window")

// CoversDelta reports whether an offer to a peer leaves our delta and any window. Our own payments need none.
func (env *Env) CoversDelta(peer *lnwire.Init, o *htlc.Offer) bool {
	// The switch has checked the delta without the window, by the policy of the day on which the forward came.
	if !htlc.IsForward(o.Origin) || !commitments.FormatFor(peer).HasWindow() {
		return true
	}
	return htlc.Slack(o.Origin) >= int32(env.LeastExpiryDelta())+bolt3.ClaimWindow
}

// claimWindow decides when a channel relies on the window of an incoming HTLC. It does so as little as it can:
// while it does, the node must run at least once in every window, for as long as the payer likes.
type claimWindow struct{ c *Channel }

// defersClose reports whether closing for an HTLC would risk more than waiting. A commitment from a restored disk may
// be revoked. One that we cannot pay for lets the payer start the window at a time when our claim cannot be mined.
func (w claimWindow) defersClose(h *commitments.HTLC) bool {
	return h.Incoming && h.Windowed && (w.c.Guard.Restored() || w.lacksCoin(h))
}

// lacksCoin reports whether our commitment or the HTLC's prepaid claim pays under the market, with no coin to add.
func (w claimWindow) lacksCoin(h *commitments.HTLC) bool {
	if !w.c.needsPrepaid() {
		return false
	}
	p := w.c.position()
	return p.Stuck() || p.Underpaid(w.c.commits.Describe(h)) && !p.Backed()
}

// reliedOn reports whether an HTLC would have closed the channel, but for its window.
func (w claimWindow) reliedOn(h *commitments.HTLC) bool {
	return callsForClose(w.c, h) && w.defersClose(h)
}

// seekCoin asks the wallet, once in a block, for the coin that would let a deferred close go ahead.
func (w claimWindow) seekCoin(h *commitments.HTLC) {
	c := w.c
	if c.Backing.Until < c.env.Height+backingBlocks && c.Backing.Ticket == 0 && w.reliedOn(h) && !c.Guard.Restored() {
		c.reserveBacking(c.position())
		c.env.recheckBy(c.env.Now.Add(blindRecheck)) // a phone may not be running at the next block
	}
}

// outwaits reports whether to keep an incoming HTLC past its expiry, while its forward is undecided. The payer
// then closes the channel, which starts the window.
func (w claimWindow) outwaits(h *commitments.HTLC) bool {
	return h.Windowed && !w.c.IsDust(h.Amount) && (h.Amount >= onchain.WorthWaitingFor || w.c.env.claimable(h.Amount))
}

func (w claimWindow) alarm() string {
	c := w.c
	if c.Stage != active || !slices.ContainsFunc(c.commits.HTLCs(), w.reliedOn) {
		return ""
	}
	why := "cannot pay for a close until fees fall or the wallet has a confirmed coin"
	if c.Guard.Restored() {
		why = "will not close from a disk that may be old"
	}
	return fmt.Sprintf("the peer has not signed for a payment, and this node %s; keep it running, or start it well within every %d blocks", why, bolt3.ClaimWindow)
}
