package bolt3

// A delayed refund lets a payer take its HTLC back from its own commitment with no signature of the payee's. It waits as
// long as both stages would, so the payee has no less time to punish the output. See docs/internals/protocol.md.

// RefundDelay is how many confirmations a commitment of this side needs before a delayed refund.
func (p *Party) RefundDelay() uint16 { return p.Delay + ClaimWindow }

// Delayed reports whether the commitment's owner takes the HTLC back by a delayed refund.
func (h *HTLC) Delayed() bool { return h.Offered && h.RefundDelay != 0 }

// OfferedKinds returns an offered HTLC with each script that it could have. A refundDelay of zero rules out the delayed one.
func (h HTLC) OfferedKinds(refundDelay uint16) []HTLC {
	staged, delayed := h, h
	staged.RefundDelay, delayed.RefundDelay = 0, refundDelay
	if refundDelay == 0 {
		return []HTLC{staged}
	}
	return []HTLC{staged, delayed}
}
