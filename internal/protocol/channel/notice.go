package channel

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/events"
)

// Once the payee's shard has stored a preimage, the payer's shard need not wait to store it too. It tells the payer at once, in a notice
// that changes no commitment, and update_fulfill_htlc follows with the next write. See journal/early-preimages.md.

// Notice returns the message that tells the peer the preimage of an incoming HTLC, or nil if it is not to be told.
// It changes nothing that is stored, and need not wait at the gate. The preimage must be durable in another group.
func (c *Channel) Notice(id uint64, preimage *ln.Preimage) lnwire.Message {
	if !c.isOpen() || !c.Online() || !c.session.conn.Init.Has(lnwire.PreimageNotices) || c.pacer.MayRide() || c.env.HasTower {
		return nil
	}
	s, h := c.session, c.commits.Find(true, id)
	if h == nil || !c.commits.Committed(h) || h.Outcome() != nil || slices.Contains(s.noticed, id) || preimage.Hash() != h.Hash {
		return nil
	}
	s.noticed = append(s.noticed, id)
	return c.env.slabs.notices.New(lnwire.PreimageNotice{On: c.on(), HTLC: id, Preimage: *preimage})
}

// takeNoticed reports whether this connection has had a notice for an HTLC that is now being removed.
func (s *session) takeNoticed(id uint64) bool {
	i := slices.Index(s.noticed, id)
	if i >= 0 {
		s.noticed = slices.Delete(s.noticed, i, i+1)
	}
	return i >= 0
}

// receiveNotice refuses nothing, since a notice may overtake any message, and may come from a deposed leader.
func (s *session) receiveNotice(m *lnwire.PreimageNotice) {
	if !s.live || !s.c.isOpen() {
		return
	}
	if h := s.c.commits.Find(false, m.HTLC); h != nil && h.Preimage == nil && m.Preimage.Hash() == h.Hash {
		s.c.learnPreimage(h, &m.Preimage)
	}
}

// learnPreimage ends an HTLC of ours as paid. If the peer then fails it after all, retire books what was never collected.
func (c *Channel) learnPreimage(h *commitments.HTLC, preimage *ln.Preimage) {
	c.claimed(h, preimage)
	c.raise(c.env.slabs.ended.New(events.Ended{Origin: h.Origin, Hash: h.Hash, Outcome: Outcome{Preimage: preimage}, Expiry: h.Expiry, Paid: h.Amount + h.ExtraFee}))
}
