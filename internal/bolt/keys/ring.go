// Package keys derives all of a node's secrets from one seed.
//
// The derivations are part of the stored format: changing one loses the money behind it.
package keys

import (
	"encoding/binary"
	"sync"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/hashes"
)

// Ring derives keys from a seed. It is immutable and safe for concurrent use.
type Ring struct {
	seed    Seed
	nodeKey curve.Scalar
	nodeID  ln.NodeID
	wallet  func() *account
	pool    func() map[curve.Point]bool
}

// NewRing returns the ring of a raw seed, which is also its wallet's BIP 32 seed. Its coin type is 0.
func NewRing(seed Seed) *Ring { return newRing(seed, seed[:], 0) }

func newRing(seed Seed, walletSeed []byte, coinType uint32) *Ring {
	r := &Ring{seed: seed, wallet: sync.OnceValue(func() *account { return newAccount(walletSeed, coinType) })}
	r.pool = sync.OnceValue(r.derivePool)
	r.nodeKey = r.Secret("node")
	r.nodeID = curve.Public(r.nodeKey)
	return r
}

// NodeKey returns the secret of the node's identity.
func (r *Ring) NodeKey() curve.Scalar { return r.nodeKey }

// NodeID returns the node's identity.
func (r *Ring) NodeID() ln.NodeID { return r.nodeID }

// Secret returns a value that is independent for each purpose and list of data. It can serve as a
// secret key: the chance of one out of range is 2^-128. The purposes "node" and "channel/..." are
// this package's own.
func (r *Ring) Secret(purpose string, data ...[]byte) [32]byte {
	// Lengths keep ("ab", "c") apart from ("a", "bc").
	input := append(binary.BigEndian.AppendUint32(make([]byte, 0, 128), uint32(len(purpose))), purpose...)
	for _, d := range data {
		input = append(binary.BigEndian.AppendUint32(input, uint32(len(d))), d...)
	}
	return hashes.HMAC(r.seed[:], input)
}

// PaymentKey names the key to which a peer's commitments pay our balance. Each from 1 to PoolSize may
// serve any number of channels: no secret of it is ever revealed, and a pool can be searched for on the
// chain with the seed alone.
type PaymentKey uint16

const (
	// ByPeer is the key of channels that are older than the pool. It follows from the peer's id.
	ByPeer PaymentKey = 0
	// PoolSize may never grow, or an older program would miss the new keys when it restores a seed.
	PoolSize = 4096
)

// Payment returns the secret of a payment key. Only ByPeer needs the peer.
func (r *Ring) Payment(peer ln.NodeID, key PaymentKey) curve.Scalar {
	if key == ByPeer {
		return r.Secret("channel/payment", peer[:])
	}
	return r.Secret("channel/pool", binary.BigEndian.AppendUint16(nil, uint16(key)))
}

// Channel returns the secrets of one channel. The salt must be random, and never a count: a node with an
// old disk or none would count to the same number again, and use secrets that it has revealed.
func (r *Ring) Channel(peer ln.NodeID, salt [32]byte, key PaymentKey) bolt3.Secrets {
	return bolt3.Secrets{
		Payment:    r.Payment(peer, key),
		Revocation: r.Secret("channel/revocation", peer[:], salt[:]),
		Delayed:    r.Secret("channel/delayed", peer[:], salt[:]),
		HTLC:       r.Secret("channel/htlc", peer[:], salt[:]),
		Seed:       r.Secret("channel/commitments", peer[:], salt[:]),
	}
}

// Funding returns a channel's nth funding key.
func (r *Ring) Funding(salt [32]byte, n uint64) curve.Scalar {
	return r.Secret("channel/funding", salt[:], binary.BigEndian.AppendUint64(nil, n))
}

// Wallet returns the key at m/84'/coin_type'/0'/change/index.
func (r *Ring) Wallet(change bool, index uint32) curve.Scalar {
	if change {
		return r.wallet().change.child(index).key
	}
	return r.wallet().receive.child(index).key
}
