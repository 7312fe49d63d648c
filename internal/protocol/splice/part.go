package splice

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// The most that one side of a channel may add, so that no member crowds out the others.
const (
	MaxCoins   = wallet.MemberCoins
	MaxOutputs = 16
	// BasicOutputs is the limit at a hub without lnwire.BatchedPayouts.
	BasicOutputs = 2
	// MinHubChange is the least change that the hub keeps in a settlement, so that it always has an output to bump with.
	MinHubChange ln.Sat = 10_000
)

// MaxCandidates keeps a channel's batch of signatures within BOLT 2's 20.
const MaxCandidates = 16

// Part is what one channel adds to a settlement. A member's own copy leaves out the hub's share.
type Part struct {
	// Spends is the channel's current funding, and Capacity its amount.
	Spends   wire.OutPoint `cbor:"1,keyasint"`
	Capacity ln.Sat        `cbor:"2,keyasint"`
	// Funding is the new funding output.
	Funding wire.TxOut `cbor:"3,keyasint"`
	Member  Share      `cbor:"4,keyasint"`
	Hub     Share      `cbor:"5,keyasint"`
}

// Coins returns the inputs besides the funding, in the order that they appear.
func (p *Part) Coins() []wallet.Coin { return slices.Concat(p.Member.Coins, p.Hub.Coins) }

// Inputs returns all that the part spends.
func (p *Part) Inputs() []wire.OutPoint {
	inputs := []wire.OutPoint{p.Spends}
	for _, coin := range p.Coins() {
		inputs = append(inputs, coin.OutPoint)
	}
	return inputs
}

// Outputs returns the funding output and those that must directly follow it.
func (p *Part) Outputs() []wire.TxOut {
	return slices.Concat([]wire.TxOut{p.Funding}, p.Member.Outputs, p.Hub.Outputs)
}

// Weight is what the part adds to the signed transaction, at most.
func (p *Part) Weight() ln.Weight {
	return ChannelWeight + ShareWeight(p.Member) + ShareWeight(p.Hub)
}

// ShareWeight is what a side's own coins and outputs weigh.
func ShareWeight(s Share) ln.Weight {
	weight := ln.Weight(len(s.Coins)) * bolt3.KeyInputWeight
	for _, out := range s.Outputs {
		weight += bolt3.OutputWeight(out.PkScript)
	}
	return weight
}

// Place says where a part is in a transaction.
type Place struct {
	Input  int
	Output uint32
	// Coins holds the input of each of Part.Coins.
	Coins []int
}

// Locate finds the part in tx. The member's outputs must directly follow its funding output, or the
// hub could show one output to two channels and keep the second one's money.
func (p *Part) Locate(tx *wire.MsgTx) (Place, error) {
	input := func(o wire.OutPoint) int {
		return slices.IndexFunc(tx.TxIn, func(in *wire.TxIn) bool { return in.PreviousOutPoint == o })
	}
	at := Place{Input: input(p.Spends)}
	for _, coin := range p.Coins() {
		at.Coins = append(at.Coins, input(coin.OutPoint))
	}
	if at.Input < 0 || slices.Contains(at.Coins, -1) {
		return at, errors.New("the transaction lacks one of the channel's inputs")
	}
	want := slices.Concat([]wire.TxOut{p.Funding}, p.Member.Outputs)
	same := func(got *wire.TxOut, want wire.TxOut) bool {
		return got.Value == want.Value && bytes.Equal(got.PkScript, want.PkScript)
	}
	for i := 0; i+len(want) <= len(tx.TxOut); i++ {
		if slices.EqualFunc(tx.TxOut[i:i+len(want)], want, same) {
			at.Output = uint32(i)
			return at, nil
		}
	}
	return at, errors.New("the transaction lacks the channel's outputs, in their order")
}

// CheckShare is the hub's check that a member's answer is well formed and pays its quoted fee. It
// returns the fee that the answer pays.
func CheckShare(s Share, rate ln.FeeRate, common ln.Weight) (ln.Sat, error) {
	if len(s.Coins) > MaxCoins || len(s.Outputs) > MaxOutputs {
		return 0, fmt.Errorf("more than %d inputs or %d outputs", MaxCoins, MaxOutputs)
	}
	fee := wallet.Sum(s.Coins) - s.Delta
	for _, out := range s.Outputs {
		if !Relays(out) {
			return 0, errors.New("an output is dust or not standard")
		}
		fee -= ln.Sat(out.Value)
	}
	// Change that is too small for an output goes to the fee. Any more would fall to the hub, if it had
	// to outbid the transaction without this member.
	quoted := rate.Fee(common + ShareWeight(s))
	if fee < quoted || fee > quoted+rate.Fee(bolt3.FundingOutputWeight)+MinOutput {
		return 0, fmt.Errorf("it pays %d sat of a quoted %d", fee, quoted)
	}
	return fee, nil
}

// ProofHash is what a member signs with a coin's key, so that nobody can block a settlement with a
// coin that is not theirs. It can be no transaction's signature hash, which is a double SHA-256 of
// other data, and is of no use on another channel or in another settlement.
func ProofHash(channel ln.ChannelID, roll uint64, coin wire.OutPoint) [32]byte {
	text := append([]byte("spliced: I can spend this coin"), channel[:]...)
	text = binary.BigEndian.AppendUint64(text, roll)
	text = append(text, coin.Hash[:]...)
	return sha256.Sum256(binary.BigEndian.AppendUint32(text, coin.Index))
}
