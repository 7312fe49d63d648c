package channel

import (
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// A restored node can spend the HTLCs of a commitment that its lost state published only with the peer's signatures.
// Another implementation does not sign again, so they go into our backup with such a peer.

// OwnSigned describes our commitment on the locked funding. It is empty if that has more HTLCs than the limit, or only dust.
func OwnSigned(c *Channel, limit int) (k onchain.SignedCommitment) {
	sigs, all := c.commits.SigsOn(&c.Funding.Funding), c.commits.HTLCs()
	if sigs == nil || len(sigs.HTLCs) == 0 || len(all) > limit {
		return k
	}
	k.HTLCs = make([]onchain.NumberedHTLC, 0, len(all))
	for h := range c.commits.Held() {
		k.HTLCs = append(k.HTLCs, onchain.NumberedHTLC{ID: h.ID, Terms: bolt3.HTLC{Offered: !h.Incoming, Amount: h.Amount, Hash: h.Hash, Expiry: h.Expiry}})
	}
	k.Sigs = append(k.Sigs, sigs.HTLCs...)
	return k
}

// RecallSigned takes the OwnSigned of a state that may be later than ours.
func RecallSigned(c *Channel, k onchain.SignedCommitment) {
	if len(k.Sigs) > 0 {
		c.greeting.signed = &k
	}
}
