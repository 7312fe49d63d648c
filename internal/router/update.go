package router

import (
	"bytes"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/keys"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
)

// ChannelUpdate returns the signed, private statement of what we charge to forward to peer, from
// which it makes route hints. It sets no limit on amounts, since splices change what fits.
func ChannelUpdate(ring *keys.Ring, chain chainhash.Hash, alias ln.ShortID, peer ln.NodeID, policy ln.Policy, now time.Time) *lnwire.ChannelUpdate {
	u := &lnwire.ChannelUpdate{
		Chain: chain, ShortID: alias, Timestamp: uint32(now.Unix()),
		MessageFlags: lnwire.UpdateMustBeOne | lnwire.UpdateDontForward,
		Policy:       policy, HTLCMinimum: 1, HTLCMaximum: uint64(ln.MaxMoney.Msat()),
	}
	if self := ring.NodeID(); bytes.Compare(self[:], peer[:]) > 0 {
		u.ChannelFlags = lnwire.UpdateFromSecondNode
	}
	u.Signature = curve.Sign(ring.NodeKey(), u.SigHash())
	return u
}
