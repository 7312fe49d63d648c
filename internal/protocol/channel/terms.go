package channel

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/channel/announce"
)

// Terms are what we charge to forward over a channel, and the HTLCs that it can carry.
type Terms struct {
	Policy ln.Policy `cbor:"1,keyasint"`
	Min    ln.Msat   `cbor:"2,keyasint"`
	Max    ln.Msat   `cbor:"3,keyasint"`
}

// ChannelUpdate returns the signed, private statement of what we charge to forward to peer, from
// which it makes route hints.
func ChannelUpdate(b *curve.Batch, ring *keys.Ring, chain chainhash.Hash, alias ln.ShortID, peer ln.NodeID, terms Terms, now time.Time) *lnwire.ChannelUpdate {
	t := htlc.Terms{Policy: terms.Policy, Min: terms.Min, Max: terms.Max, Timestamp: uint32(now.Unix()), Second: announce.IsSecond(ring.NodeID(), peer)}
	u := t.Update(chain, alias)
	b.Sign(ring.NodeKey(), u.SigHash(), &u.Signature)
	b.Wait()
	return u
}
