package channel

import (
	"errors"
	"slices"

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
	// sought says that it has had one since we have lacked the point of its commitment.
	sought bool
	// forgotten has what the peer has paid since the state that it now has, once its numbers have been heard.
	forgotten []lnwire.PaidHTLC
	heard     bool
}

// maxForgotten is more than a channel has in flight, and fits in one message with all of those.
const maxForgotten = 600

// remind takes the peer's numbers and what checkNumbers made of them. On an old disk it may hold the incoming HTLCs of
// forwards that we have settled. It is told only preimages that it has paid for and been given, so a feigned loss gains nothing.
func (r *resolver) remind(m *lnwire.ChannelReestablish, err error) {
	t := &r.telling
	if !errors.Is(err, errPeerBehind) || m.NextCommitment == 0 || t.heard {
		return
	}
	t.heard = true
	for paid := range r.c.receiptsSince(&fork{Number: m.NextCommitment - 1}) {
		if t.forgotten = append(t.forgotten, lnwire.PaidHTLC{ID: paid.ID, Preimage: paid.Preimage}); len(t.forgotten) == maxForgotten {
			return
		}
	}
}

// tellPaid sends our list once on each connection, when it changes, and in reply to the peer's.
func (r *resolver) tellPaid() {
	c, t := r.c, &r.telling
	seek := !t.sought && r.closer.LacksPoint()
	if len(c.commits.HTLCs())+len(t.forgotten) == 0 && !t.asked && !seek {
		return
	}
	m := &lnwire.PaidHTLCs{On: c.on(), Reply: t.asked, HTLCs: slices.Clone(t.forgotten)}
	for _, h := range c.commits.HTLCs() {
		if preimage := r.proof(h); preimage != nil {
			m.HTLCs = append(m.HTLCs, lnwire.PaidHTLC{Offered: !h.Incoming, ID: h.ID, Preimage: *preimage})
		}
	}
	if !t.sent || t.asked || seek || t.count != len(m.HTLCs) {
		t.sent, t.asked, t.sought, t.count = true, false, t.sought || seek, len(m.HTLCs)
		if len(c.commits.HTLCs()) > 0 { // our numbers have it too, but are not sent once the close is final
			m.Point, _ = c.commits.LocalPoints()
		}
		c.raise(&Tell{Message: m})
	}
}

// proof returns the preimage to show for an HTLC, or nil. If an invoice's money may never reach us, its
// payer is better refunded than given a proof of payment, unless another part gives it one anyway.
func (r *resolver) proof(h *commitments.HTLC) *ln.Preimage {
	if !h.Incoming || h.Outcome() == nil {
		return h.Preimage
	}
	o := h.Outcome()
	if o.Invoiced && !o.Split && (h.Preimage == nil || r.c.IsDust(h.Amount) || r.c.Guard.Proved) {
		return nil
	}
	return o.Preimage
}

func (r *resolver) receivePaid(m *lnwire.PaidHTLCs) {
	for _, h := range m.HTLCs {
		if h.Offered {
			r.closer.Acknowledge(h.ID, h.Preimage)
		} else {
			r.learn(h.ID, h.Preimage)
		}
	}
	if r.closer.Behind() {
		r.closer.NameNewer(m.Point)
	}
	r.telling.asked = r.telling.asked || !m.Reply
}
