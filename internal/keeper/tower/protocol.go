// Package tower is the watchtower, which punishes and claims for a phone that is away. docs/tower.md is its manual.
//
// A tower knows no funding outpoint and no payment. It reads the number of each mined commitment, derives the secret that
// revoked it, and sweeps the outputs that have the resulting script. So it keeps the same few rows for a channel however
// many payments and splices that has.
//
// A [Tower] has no sockets, disks or goroutines, and the simulator calls it directly. Package service runs one.
package tower

import (
	"encoding/binary"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/hashes"
	"harborlane.example/spliced/internal/keeper/link"
)

// The limits on one channel.
const (
	// MaxCommitments would take 34 years at a thousand a second.
	MaxCommitments = 1 << 40
	// MaxClaimBytes bounds the sum of an Update's sealed claims.
	MaxClaimBytes = 56 << 10
	// MaxClaims bounds the claims that are read from one SealedClaims.
	MaxClaims = 100
	// MaxSighted bounds the transactions in a Report.
	MaxSighted = 4096
)

// Protocol lists the tower's messages. A caller's key names one channel.
var Protocol = &link.Protocol{Name: "tower", MaxMessage: 512 << 10, Answers: []uint16{17}, Messages: map[uint16]any{
	16: (*Update)(nil), 17: (*Report)(nil),
}}

// Update is the only call, so that a short run needs one round trip. It is safe to repeat, and is answered with a
// Report once it is durable.
type Update struct {
	// Register is needed until the tower knows the channel, and is then ignored.
	Register *Registration `cbor:"1,keyasint,omitzero"`
	// Revoked replaces the stored secrets only if it yields them all.
	Revoked bolt3.Revocations `cbor:"2,keyasint"`
	// Newest is the highest number that a commitment of either side has.
	Newest uint64 `cbor:"3,keyasint"`
	// Claims join the stored ones, unless Revoked is behind. They stay until Revoked has advanced by two.
	Claims []SealedClaims `cbor:"4,keyasint,omitempty"`
	// Shortfall is what a closing phone lacks in coins.
	Shortfall ln.Sat `cbor:"5,keyasint,omitzero"`
}

// Registration is a channel's enrolment token and its Terms.
type Registration struct {
	Token string `cbor:"1,keyasint"`
	Terms `cbor:"2,keyasint"`
}

// Terms are what it takes, besides a revoked secret, to find and sweep the delayed outputs of a cheat.
type Terms struct {
	// Secret is that of the tower's key in the script.
	Secret curve.Scalar `cbor:"1,keyasint"`
	// Revocation is the phone's basepoint, and Delayed and Delay are its peer's.
	Revocation curve.Point `cbor:"2,keyasint"`
	Delayed    curve.Point `cbor:"3,keyasint"`
	Delay      uint16      `cbor:"4,keyasint"`
	// Mask is how commitment 0 shows its number.
	Mask bolt3.Obscured `cbor:"5,keyasint"`
	// Payout is the output script for all that the tower rescues or gives.
	Payout []byte `cbor:"6,keyasint"`
}

// Report is what the tower knows of a channel.
type Report struct {
	// Height is that of the last block that the tower has read.
	Height int32 `cbor:"1,keyasint"`
	// Newer has the stored secrets if the Update's were behind. They show that the caller has lost state, and let it punish.
	Newer *bolt3.Revocations `cbor:"2,keyasint,omitzero"`
	// Sightings are the mined commitments that have one of the channel's numbers, in any form. Some are other channels'.
	Sightings []Sighting `cbor:"3,keyasint,omitempty"`
	// Since is the height from which they are complete. It is zero for a channel that enrolled with a tower of 0.6.0.
	Since int32 `cbor:"4,keyasint,omitzero"`
	// Full says that the Update's claims were refused, since they would have pushed out Needed ones. Its secrets were taken.
	Full bool `cbor:"5,keyasint,omitzero"`
	// TakesCoins says that the tower sends claims with several inputs. One of 0.6.0 ignores them.
	TakesCoins bool `cbor:"6,keyasint,omitzero"`
}

// Sighting is a mined commitment.
type Sighting struct {
	Funding wire.OutPoint `cbor:"1,keyasint"`
	// Txs has the commitment, and then the spends of its outputs and of its second stages.
	Txs []chain.Receipt `cbor:"2,keyasint"`
	// Spent has the output that each of those spends takes.
	Spent []wire.OutPoint `cbor:"3,keyasint,omitempty"`
	// Shown is the ScriptMark of the funding's witness script. A tower of 0.6.0 gives none.
	Shown uint64 `cbor:"4,keyasint,omitzero"`
}

// ScriptMark shows that a tower has seen the witness script of a funding, which only the channel's ends know until it is spent.
func ScriptMark(script []byte) uint64 {
	mac := hashes.HMAC([]byte("spliced tower sighting"), script)
	return binary.BigEndian.Uint64(mac[:])
}
