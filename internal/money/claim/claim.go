// Package claim says how an output of a force-close is spent: with which key and witness, from which block, and by which.
//
// It has one constructor for each branch of BOLT 3's scripts. It keeps no state and knows no channel, so a watchtower
// can use it as well as a node. Package sweep turns claims into transactions.
package claim

import (
	"math"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/money/risk"
)

const (
	// NoDeadline is the Deadline of an output that nobody else can spend.
	NoDeadline = math.MaxInt32
	// Replaceable is the sequence of an input with no relative timelock. It signals BIP 125.
	Replaceable = wire.MaxTxInSequenceNum - 2
)

// Claim is an output, and the path by which we spend it.
type Claim struct {
	OutPoint wire.OutPoint
	Amount   ln.Sat
	*Path
}

// Path is one branch of an output's script.
type Path struct {
	// Secret is the private key that signs.
	Secret curve.Scalar
	// Witness is what follows the signatures. It ends with the script.
	Witness            [][]byte
	Sequence, LockTime uint32
	// Presigned says that the spend must be the HTLC transaction that the peer has signed, which needs a wallet UTXO for its fee.
	Presigned bool
	// Deadline is the height by which the spend should be mined.
	Deadline int32
}

// ToRemote spends our balance in the peer's commitment.
func ToRemote(secret curve.Scalar, script []byte) Path {
	return Path{Secret: secret, Witness: [][]byte{script}, Sequence: bolt3.HTLCSequence, Deadline: NoDeadline}
}

// Delayed spends our own to_local, or the output of our HTLC transaction, after its delay.
func Delayed(secret curve.Scalar, script []byte, delay uint16) Path {
	return Path{Secret: secret, Witness: [][]byte{nil, script}, Sequence: uint32(delay), Deadline: NoDeadline}
}

// Anchor spends our anchor, to pay for its commitment by CPFP.
func Anchor(fundingKey curve.Scalar, script []byte) Path {
	return Path{Secret: fundingKey, Witness: [][]byte{script}, Sequence: Replaceable, Deadline: NoDeadline}
}

// HTLCSuccess spends an HTLC output with its preimage.
func HTLCSuccess(secret curve.Scalar, script []byte, preimage ln.Preimage, deadline int32) Path {
	return Path{Secret: secret, Witness: [][]byte{preimage[:], script}, Sequence: bolt3.HTLCSequence, Deadline: deadline}
}

// HTLCTimeout takes back an HTLC that we offered.
func HTLCTimeout(secret curve.Scalar, keys *bolt3.Keys, h bolt3.HTLC, deadline int32) Path {
	return Path{Secret: secret, Witness: [][]byte{nil, keys.HTLCScript(h)}, Sequence: h.TimeoutSequence(), LockTime: h.Expiry, Deadline: deadline}
}

// Revoked has what it takes to punish one revoked commitment.
type Revoked struct {
	Keys *bolt3.Keys
	// Secret is the private key of Keys.Revocation, and Revealed is the commitment's per-commitment secret.
	Secret, Revealed curve.Scalar
}

// Delayed punishes the cheat's to_local, or the output of its HTLC transaction. The cheat can sweep it delay blocks after minedAt.
// With a tower's branch the deadline is where that opens, since the cheat may have got the tower's key.
func (r Revoked) Delayed(delay uint16, minedAt int32) Path {
	contested := delay
	if r.Keys.Scheme == bolt3.TowerKeys {
		contested = bolt3.TowerDelay(delay)
	}
	return Path{Secret: r.Secret, Witness: r.Keys.DelayedPenalty(r.Revealed, delay), Sequence: bolt3.HTLCSequence, Deadline: minedAt + int32(contested) - 1}
}

// Late is Delayed for a tower, whose Secret is that of Keys.Tower.
func (r Revoked) Late(delay uint16, minedAt int32) Path {
	return Path{Secret: r.Secret, Witness: r.Keys.TowerPenalty(r.Revealed, delay), Sequence: uint32(bolt3.TowerDelay(delay)), Deadline: minedAt + int32(delay) - 1}
}

// bondedPenaltyTarget is how many blocks we allow the penalty on a bonded HTLC.
const bondedPenaltyTarget = 6

// HTLC punishes an HTLC output. With a second stage there is no deadline, since the cheat can only move the money to an
// output that we also punish.
func (r Revoked) HTLC(h bolt3.HTLC, minedAt int32) Path {
	p := Path{Secret: r.Secret, Witness: r.Keys.HTLCPenalty(r.Revealed, h), Sequence: bolt3.HTLCSequence, Deadline: NoDeadline}
	switch {
	case h.Delayed():
		p.Deadline = minedAt + int32(h.RefundDelay) - 1
	case !h.HasSecondStage():
		p.Deadline = minedAt + bondedPenaltyTarget
	}
	return p
}

// Script is the output's witness script.
func (p *Path) Script() []byte { return p.Witness[len(p.Witness)-1] }

// From is the first height of the tip at which the next block may hold the spend of an output that was mined at minedAt.
// It is only for a path whose Sequence is a relative timelock.
func (p *Path) From(minedAt int32) int32 {
	return max(minedAt+int32(p.Sequence)-1, int32(p.LockTime))
}

// Weight is what the spend adds to a transaction. That of a presigned one includes its output.
func (p *Path) Weight() ln.Weight {
	const multisigDummy = 1
	input := bolt3.InputWeight + bolt3.SignatureWeight + ln.Weight(wire.TxWitness(p.Witness).SerializeSize())
	if p.Presigned {
		return input + bolt3.SignatureWeight + multisigDummy + bolt3.FundingOutputWeight
	}
	return input
}

// WeightAlone is the weight of a transaction that claims nothing else, and pays the output script to.
func (p *Path) WeightAlone(to []byte) ln.Weight {
	if p.Presigned {
		return risk.ClaimWeight
	}
	return bolt3.TxBaseWeight + p.Weight() + bolt3.OutputWeight(to)
}
