package channel

import (
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
)

// A close can leave each end with half of what became of a payment: a preimage that the other never got,
// or no way to know whether it did. So both ends of a closing channel say which HTLCs they count as paid.

// Tell hands over a message for the peer of a closing channel, if that is connected and has our extension.
type Tell struct{ Message lnwire.Message }

// telling is what the peer's connection has been told.
type telling struct {
	// sent says that it has had a list, which held count HTLCs.
	sent  bool
	count int
	// asked says that its own list is unanswered.
	asked bool
}

// tellPaid sends our list once on each connection, when it changes, and in reply to the peer's.
func (c *Channel) tellPaid() {
	if len(c.commits.HTLCs()) == 0 && !c.telling.asked {
		return
	}
	m := &lnwire.PaidHTLCs{On: c.on(), Reply: c.telling.asked}
	for _, h := range c.commits.HTLCs() {
		if preimage := c.proof(h); preimage != nil {
			m.HTLCs = append(m.HTLCs, lnwire.PaidHTLC{Offered: !h.Incoming, ID: h.ID, Preimage: *preimage})
		}
	}
	if now := (telling{sent: true, count: len(m.HTLCs)}); now != c.telling {
		c.telling = now
		c.raise(&Tell{Message: m})
	}
}

// proof returns the preimage to show for an HTLC, or nil. If an invoice's money may never reach us, its
// payer is better refunded than given a proof of payment, unless another part gives it one anyway.
func (c *Channel) proof(h *commitments.HTLC) *ln.Preimage {
	if !h.Incoming || h.Outcome() == nil {
		return h.Preimage
	}
	o := h.Outcome()
	if o.Invoiced && !o.Split && (h.Preimage == nil || c.IsDust(h.Amount) || c.Closing.Behind) {
		return nil
	}
	return o.Preimage
}

func (c *Channel) receivePaid(m *lnwire.PaidHTLCs) {
	for _, h := range m.HTLCs {
		if h.Offered {
			c.closer.Acknowledge(h.ID, h.Preimage)
		} else {
			c.closer.Learn(h.ID, h.Preimage)
		}
	}
	c.telling.asked = c.telling.asked || !m.Reply
}
