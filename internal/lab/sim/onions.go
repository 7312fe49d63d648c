package sim

import (
	"bytes"
	"crypto/sha256"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/htlc"
)

// sentOnions has the hash of each full onion that an end has sent, by its version and public key.
type sentOnions map[[34]byte][32]byte

// checkOnion holds an onion that is peeled or built again to the first. A phone has its payments beside its channels, so it never lacks one.
func (e *end) checkOnion(m *lnwire.UpdateAddHTLC) {
	switch {
	case len(m.Onion) != lnwire.OnionSize:
	case bytes.Equal(m.Onion, htlc.LostOnion):
		if p := e.byHash[m.Hash]; p != nil && p.from.node == e.node && e.node != e.hub {
			e.fail("%v sent its own payment %v again without the onion", e.node, m.Hash)
		}
	default:
		key, sum := [34]byte(m.Onion), sha256.Sum256(m.Onion)
		if first, again := e.onions[key]; again && first != sum {
			e.fail("%v sent two onions with one session key for %v", e.node, m.Hash)
		} else if again {
			e.count("onions sent again")
		}
		if e.onions == nil {
			e.onions = sentOnions{}
		}
		e.onions[key] = sum
	}
}
