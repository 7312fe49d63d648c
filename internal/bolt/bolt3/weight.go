package bolt3

import (
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
)

// Weights are upper bounds: they assume signatures of 73 bytes.
const (
	// TxBaseWeight covers the version, segwit marker, lock time, and counts below 253.
	TxBaseWeight ln.Weight = 4*(4+1+1+4) + 2
	// InputWeight is an input without its witness.
	InputWeight ln.Weight = 4 * (32 + 4 + 1 + 4)
	// SignatureWeight is one signature in a witness, with its length.
	SignatureWeight ln.Weight = 1 + 73
	// FundingInputWeight is an input that spends a funding output.
	FundingInputWeight = InputWeight + 1 + 1 + 2*SignatureWeight + 1 + 71
	// KeyInputWeight is an input that spends a P2WPKH output.
	KeyInputWeight = InputWeight + 1 + SignatureWeight + 1 + 33
	// FundingOutputWeight is a funding output, or any other P2WSH output.
	FundingOutputWeight ln.Weight = 4 * (8 + 1 + 34)

	// CommitmentWeight is that of a commitment with no HTLC output.
	CommitmentWeight ln.Weight = 1124
)

// AnchorAmount is the value of each anchor output.
const AnchorAmount ln.Sat = 330

// Cost is what the opener pays for a commitment with that many HTLC outputs: the fee and both anchors.
func Cost(rate ln.FeeRate, untrimmed int) ln.Sat {
	weight := CommitmentWeight + FundingOutputWeight*ln.Weight(untrimmed)
	return ln.Sat(int64(rate)*int64(weight)/1000) + 2*AnchorAmount // BOLT 3 rounds down, unlike FeeRate.Fee
}

// RateFor is the highest fee rate at which such a commitment's Cost is within a sum.
func RateFor(cost ln.Sat, untrimmed int) ln.FeeRate {
	weight := CommitmentWeight + FundingOutputWeight*ln.Weight(untrimmed)
	return ln.FeeRate(int64(max(0, cost-2*AnchorAmount)) * 1000 / int64(weight))
}

// OutputWeight is the weight of an output with that script.
func OutputWeight(script []byte) ln.Weight {
	return 4 * ln.Weight((&wire.TxOut{PkScript: script}).SerializeSize())
}

// DustLimit is the least that an output with that script may hold and still relay.
func DustLimit(script []byte) ln.Sat {
	if txscript.IsUnspendable(script) {
		return 0
	}
	// Nodes price the output and a typical input that spends it at 3 sat/vB.
	spend := ln.Sat(148)
	if txscript.IsWitnessProgram(script) {
		spend = 67
	}
	return 3 * (ln.Sat(OutputWeight(script)/4) + spend)
}
