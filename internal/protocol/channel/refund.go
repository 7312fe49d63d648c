package channel

import (
	"errors"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// A payer's HTLC takes a signature of the hub's in each commitment on each candidate. While there are candidates, a payer with a vault
// therefore offers it with a delayed refund, which takes none. That refund has no CLTV, so the hub admits the HTLC only
// if the delay outlasts the expiry. See journal/delayed-refunds.md.

const (
	// refundMargin is by how many blocks the delay must outlast the expiry. A reorg may use up two of them.
	refundMargin = 6
	// offerMargin is what a payer leaves, so that a hub which is behind the chain seldom refuses.
	offerMargin = 72
	// maxDelayForRefund is the longest to_self_delay that allows a delayed refund. With it, a refund shows its hash
	// within ReceiptLife of the payment, which is how long a restored hub can count on its records.
	maxDelayForRefund = ServerDelay
	// keptFailures bounds the failed payments that a channel remembers.
	keptFailures = 64
)

// delaysRefund reports whether to offer an HTLC with a delayed refund. Its failure may be final only after the delay,
// so no other payment may be waiting for it: neither a forward, nor one that an app passes on from an invoice.
// The refund also needs the HTLC's terms until then, which only a vault keeps for a phone that is lost meanwhile.
func (c *Channel) delaysRefund(o *htlc.Outgoing) bool {
	peer, env := c.session.conn.Init, c.env
	switch {
	case env.Coordinator || env.Forwards || htlc.IsForward(o.Origin) || c.Splicer.CandidateCount() == 0:
		return false
	case !env.Trust.Vaulted || env.Detached:
		return false
	case !peer.Coordinator || !peer.Has(lnwire.DelayedRefunds):
		return false
	case commitments.FormatFor(peer) != commitments.Fixed || c.Format != commitments.Fixed || c.Local.Delay > maxDelayForRefund:
		return false
	}
	return outlasts(env.Height, c.Local.RefundDelay(), o.Expiry, offerMargin) && !c.Local.Trims(o.Amount) &&
		!slices.Contains(c.failedDelayed, o.Hash) && !env.MayHaveInvoice(o.Hash)
}

// outlasts reports whether a delay from a height ends at least margin blocks after an expiry.
func outlasts(height int32, delay uint16, expiry uint32, margin int64) bool {
	return int64(expiry)+margin <= int64(height)+int64(delay)
}

// noteFailedDelayed gives the payment's next attempt two stages, since the hub may have refused this one for its delay.
func (c *Channel) noteFailedDelayed(hash ln.Hash) {
	c.failedDelayed = append(c.failedDelayed[max(0, len(c.failedDelayed)+1-keptFailures):], hash)
}

// checkDelayed refuses a delayed refund that we have not invited.
func (c *Channel) checkDelayed(m *lnwire.UpdateAddHTLC) error {
	switch {
	case !m.Delayed:
	case !c.env.Coordinator || !c.session.conn.Init.Has(lnwire.DelayedRefunds):
		return errors.New("only a hub takes a delayed refund, and only with that feature")
	case !c.Format.Bonds() || !m.Windowed || m.Fees.Timeout != 0 || c.Remote.Delay > maxDelayForRefund:
		return errors.New("a delayed refund needs fixed keys, a claim window and a short delay, and has no prepaid timeout")
	}
	return nil
}

// refundsEarly reports whether the payer could take an incoming HTLC back before its expiry. It goes by the last block that
// the channel has read, and never by the tip: the payer's commitment may be in the very next one.
func (c *Channel) refundsEarly(h *commitments.HTLC) bool {
	return h.DelayedRefund && !outlasts(c.env.Height, c.RefundDelay(h), h.Expiry, refundMargin)
}
