package onchain

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
)

// A lost forward may be too small for an output in its payer's close. Its payee's tag and its payer's OpenOffers still
// show that it was paid and never collected. So it is a loss, and the payer is owed the preimage.

// PaidIncoming is the incoming HTLC of a lost forward that was paid.
type PaidIncoming struct {
	ID       uint64      `cbor:"1,keyasint,omitzero"`
	Preimage ln.Preimage `cbor:"2,keyasint"`
	Dust     bool        `cbor:"3,keyasint,omitzero"`
}

// Uncollected lists those that have no output, or one that we have given up.
func (c *Monitor) Uncollected() (all []PaidIncoming) {
	var missed []ln.Preimage
	if u := c.state.Unread; u != nil && len(c.state.PaidIncoming) > 0 {
		for i := range u.Outputs {
			if o := &u.Outputs[i]; o.Missed {
				missed = append(missed, *o.Preimage)
			}
		}
	}
	for _, h := range c.state.PaidIncoming {
		if h.Dust || slices.Contains(missed, h.Preimage) {
			all = append(all, h)
		}
	}
	return all
}

func (t *pass) findPaidIncoming(forwards []LostForward) {
	s, u := &t.state, t.state.Unread
	if len(s.PeersOffers.IDs) == 0 || t.Tagged == 0 {
		return
	}
	for i := range forwards {
		f, id := &forwards[i], forwards[i].From.HTLC
		if f.From.Channel != t.Tagged || !slices.Contains(s.PeersOffers.IDs, id) {
			continue
		}
		at := slices.IndexFunc(s.PaidIncoming, func(h PaidIncoming) bool { return h.ID == id })
		if at < 0 && !t.knowsIncoming(id) {
			at, s.PaidIncoming = len(s.PaidIncoming), append(s.PaidIncoming, PaidIncoming{ID: id, Preimage: f.Preimage})
		}
		if at >= 0 && t.hasNoOutput(f) && !slices.Contains(u.Dust, id) {
			s.PaidIncoming[at].Dust, u.Dust = true, append(u.Dust, id)
			if f.Booked {
				t.result.BookedDust += f.Paid
			} else {
				t.result.Missed += f.Paid
			}
		}
	}
}

// hasNoOutput allows for a fee that has lifted the incoming HTLC over the limit. With no keys, it can only go by amounts.
func (c *Monitor) hasNoOutput(f *LostForward) bool {
	return f.Paid > 0 && f.Paid < DustLimit && !slices.ContainsFunc(c.state.Outputs, func(o output) bool {
		u := c.unreadAt(&o)
		return u != nil && o.Amount >= f.Paid && o.Amount-f.Paid <= f.Paid-f.Least && (!c.state.Close.Named || c.receivedScript(u, f.Hash) != nil)
	})
}

// knowsIncoming reports whether an HTLC is booked in another way, or may be in our balance, since its payer has the preimage.
func (c *Monitor) knowsIncoming(id uint64) bool {
	return c.peerReportOn(false, id) != noPeerReport || slices.ContainsFunc(c.snap.HTLCs, func(h HTLC) bool { return !h.Offered && h.ID == id })
}

// DustLimit is that of a spliced node's commitments.
const DustLimit ln.Sat = 354
