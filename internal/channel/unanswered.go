package channel

import "harborlane.example/spliced/internal/htlc"

// Unanswered returns an incoming HTLC that has not been resolved, with its onion from the store.
func (c *Channel) Unanswered(id uint64) (in htlc.Incoming, ok bool) {
	h := c.commits.Find(true, id)
	if h == nil || h.Outcome() != nil {
		return in, false
	}
	onion := h.StoredOnion(c.env.Store.Get, c.prefix(livePrefix))
	return htlc.Incoming{Channel: c.Alias, ID: id, Amount: h.Amount, Hash: h.Hash, Expiry: h.Expiry, Onion: onion}, true
}
