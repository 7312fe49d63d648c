// Package towertest makes up channels and their commitments, for tests of a tower that need no nodes.
package towertest

import (
	"encoding/binary"
	"math/bits"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/hashes"
	"harborlane.example/spliced/internal/keeper/tower"
)

// Delay is each Channel's.
const Delay = 20

// Channel is one whose secrets follow from a number. Its keys need not be on the curve, since a tower only copies them.
type Channel struct {
	Caller curve.Point
	tower.Terms
	seed [32]byte
}

// New returns the nth.
func New(n int) *Channel {
	seed := hashes.SHA256(binary.BigEndian.AppendUint64(nil, uint64(n)))
	c := &Channel{seed: seed, Terms: tower.Terms{
		Secret: seed, Delay: Delay, Mask: bolt3.Obscured(binary.BigEndian.Uint64(seed[:]) & bolt3.MaxNumber), Payout: bolt3.KeyOutput(curve.Point{2}),
	}}
	copy(c.Caller[1:], seed[:])
	return c
}

// Update registers the channel, with that many commitments revoked.
func (c *Channel) Update(token string, revoked uint64) *tower.Update {
	u := &tower.Update{Register: &tower.Registration{Token: token, Terms: c.Terms}, Newest: revoked}
	for slot := range bits.Len64(revoked) {
		// The last number below revoked that ends in a zero and then this many ones.
		ones := uint64(1)<<slot - 1
		number := (revoked-1-ones)>>(slot+1)<<(slot+1) | ones
		u.Revoked.Slots = append(u.Revoked.Slots, bolt3.Slot{Number: number, Secret: bolt3.CommitmentSecret(c.seed, number)})
	}
	return u
}

// Delayed returns an output with the script of a commitment's to_local.
func (c *Channel) Delayed(number uint64, amount int64) *wire.TxOut {
	keys := bolt3.RevokedKeys(c.Revocation, c.Terms.Delayed, curve.Public(c.Secret), bolt3.CommitmentSecret(c.seed, number))
	return wire.NewTxOut(amount, bolt3.ScriptOutput(keys.DelayedScript(Delay)))
}

// Commitment returns a transaction that shows a number of the channel.
func (c *Channel) Commitment(number uint64, outputs ...*wire.TxOut) *wire.MsgTx {
	obscured := number ^ uint64(c.Mask)
	return &wire.MsgTx{
		Version: 2, TxOut: outputs, LockTime: 0x20<<24 | uint32(obscured&0xffffff),
		TxIn: []*wire.TxIn{{PreviousOutPoint: wire.OutPoint{Hash: c.seed}, Sequence: 0x80<<24 | uint32(obscured>>24)}},
	}
}
