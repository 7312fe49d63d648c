package channel

import (
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// A restored node can take back a lost payment of its own only with the HTLC's hash. No payer's close shows that, and
// another implementation does not repeat it. So it goes into our backup with such a peer.

// OwnOffers says of our oldest payments in flight, up to a limit, what a spliced peer would say after a close.
func OwnOffers(c *Channel, limit int) (offers []onchain.PeerReport) {
	for _, h := range c.commits.HTLCs() {
		if !h.Incoming && !htlc.IsForward(h.Origin) && h.Preimage == nil && len(offers) < limit {
			offers = append(offers, onchain.PeerReport{
				Offered: true, ID: h.ID, Hash: h.Hash, Amount: h.Amount, Expiry: h.Expiry, From: onchain.Source{Channel: onchain.NoPayer},
			})
		}
	}
	return offers
}

// RecallOffers takes the OwnOffers of a state that may be later than ours.
func RecallOffers(c *Channel, offers []onchain.PeerReport) { c.greeting.offers = offers }

func (r *resolver) hearRecalledOffers() {
	c := r.c
	for _, word := range c.greeting.offers {
		if r.needsTestimony() && (c.Recovers() || word.ID >= c.commits.NextOutgoing()) { // the disk knows the others
			r.monitor.Hear(word)
		}
	}
}
