package onchain

import (
	"slices"

	"harborlane.example/spliced/internal/ln"
)

// A lost forward may be too small for an output in its payer's close. Its payee's tag and its payer's OpenOffers still
// show that it was paid and never collected. So it is a loss, and the payer is owed the preimage.

// PaidDust is the incoming HTLC of such a forward.
type PaidDust struct {
	ID       uint64      `cbor:"1,keyasint,omitzero"`
	Preimage ln.Preimage `cbor:"2,keyasint"`
}

// PaidDust lists those that have been found.
func (c *Closer) PaidDust() []PaidDust {
	if c.state.Unread == nil {
		return nil
	}
	return c.state.Unread.Dust
}

func (t *turn) findPaidDust(forwards []LostForward) {
	u, open := t.state.Unread, t.state.PeersOffers.IDs
	if len(open) == 0 || t.Tagged == 0 {
		return
	}
	for i := range forwards {
		f := &forwards[i]
		if f.From.Channel != t.Tagged || !slices.Contains(open, f.From.HTLC) || !t.hasNoOutput(f) || t.knowsIncoming(f.From.HTLC) {
			continue
		}
		u.Dust, t.result.Missed = append(u.Dust, PaidDust{f.From.HTLC, f.Preimage}), t.result.Missed+f.Paid
	}
}

// hasNoOutput allows for a fee that has lifted the incoming HTLC over the limit.
func (c *Closer) hasNoOutput(f *LostForward) bool {
	return f.Paid > 0 && f.Paid < DustLimit && !slices.ContainsFunc(c.state.Outputs, func(o output) bool {
		return c.unreadAt(&o) != nil && o.Amount >= f.Paid && o.Amount-f.Paid <= f.Paid-f.Least
	})
}

// knowsIncoming reports whether an HTLC is booked in another way, or may be in our balance, since its payer has the preimage.
func (c *Closer) knowsIncoming(id uint64) bool {
	return c.testimonyOn(false, id) != noTestimony ||
		slices.ContainsFunc(c.snap.HTLCs, func(h HTLC) bool { return !h.Offered && h.ID == id }) ||
		slices.ContainsFunc(c.state.Unread.Dust, func(d PaidDust) bool { return d.ID == id })
}

// DustLimit is that of a spliced node's commitments.
const DustLimit ln.Sat = 354
