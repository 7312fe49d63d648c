package channel

import (
	"bytes"
	"iter"
	"slices"

	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// Unanswered returns an incoming HTLC that has not been resolved, with its onion from the store.
func (c *Channel) Unanswered(id uint64) (in htlc.Incoming, ok bool) {
	h := c.commits.Find(true, id)
	if h == nil || h.Outcome() != nil {
		return in, false
	}
	onion := h.StoredOnion(c.env.Store.Get, c.prefix(keyspace.Channels))
	return htlc.Incoming{Channel: c.Alias, ID: id, Amount: h.Amount, Hash: h.Hash, Expiry: h.Expiry, Onion: onion, PathKey: h.PathKey}, true
}

// Unseen reports whether the channel has yet to lock in an incoming HTLC.
func Unseen(c *Channel, id uint64) bool { return unseen(c, id, c.commits.Find(true, id)) }

func unseen(c *Channel, id uint64, h *commitments.HTLC) bool {
	return id >= c.commits.NextIncoming() || h != nil && !c.commits.Committed(h)
}

// LostOnions lists the origins of the HTLCs that a loaded channel may have to send again.
func (c *Channel) LostOnions() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, u := range c.commits.Unacknowledged() {
			if h := u.HTLC; c.isOpen() && h != nil && !h.Incoming && h.Onion == nil && !yield(h.Origin) {
				return
			}
		}
	}
}

// Recalled gives one of those its onion back.
func (c *Channel) Recalled(r *htlc.Recalled) {
	for _, h := range c.commits.HTLCs() {
		if bytes.Equal(h.Origin, r.Origin) {
			h.Onion = r.Onion
		}
	}
}

// Awaited names the incoming HTLCs that the switch has yet to answer.
func Awaited(c *Channel) (all []htlc.Incoming) {
	for _, h := range c.commits.HTLCs() {
		if c.withSwitch(h) {
			all = append(all, htlc.Incoming{Channel: c.Alias, ID: h.ID})
		}
	}
	return all
}

// KnowsOffer reports whether the channel has an offer with that origin, made or doubted. It then reports the outcome unasked, or has.
func KnowsOffer(c *Channel, origin []byte) bool {
	return MayHavePaid(c, origin) ||
		slices.ContainsFunc(c.commits.HTLCs(), func(h *commitments.HTLC) bool { return !h.Incoming && htlc.SameOrigin(h.Origin, origin) })
}

// Settled returns an incoming HTLC whose preimage the channel has, or nil.
func Settled(c *Channel, id uint64) *htlc.Settled {
	h := c.commits.Find(true, id)
	if h == nil || h.Preimage == nil {
		return nil
	}
	return &htlc.Settled{Channel: c.Alias, ID: id, Amount: h.Amount, Expiry: h.Expiry, Preimage: *h.Preimage}
}

// SettledBetween lists those that got it at a range of heights.
func SettledBetween(c *Channel, first, last int32) (all []*htlc.Settled) {
	for _, h := range c.commits.HTLCs() {
		if h.Incoming && h.Preimage != nil && first <= h.ClaimedAt && h.ClaimedAt <= last {
			all = append(all, Settled(c, h.ID))
		}
	}
	return all
}
