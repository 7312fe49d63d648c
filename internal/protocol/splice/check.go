package splice

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
)

// Terms are what the two sides agreed before taking turns.
type Terms struct {
	FeeRate  ln.FeeRate
	LockTime uint32
	// Funding is the new funding output.
	Funding   wire.TxOut
	PeerDelta ln.Sat
	// MinFee is the fee of the transaction that this one replaces.
	MinFee ln.Sat
	// LowerID says that our node id sorts before the peer's.
	LowerID bool
}

// Result is a checked splice transaction.
type Result struct {
	FundingIndex uint32  `cbor:"1,keyasint"`
	Inputs       []Input `cbor:"2,keyasint"`
	// Ours lists the outputs that we added. Formats 4 and 5 have none.
	Ours    []int      `cbor:"3,keyasint,omitempty"`
	FeeRate ln.FeeRate `cbor:"4,keyasint"`
	Fee     ln.Sat     `cbor:"5,keyasint"`
	// SignFirst says that we send tx_signatures without waiting for the peer's.
	SignFirst bool `cbor:"6,keyasint"`
}

// leastWeight is the lightest that an input can be once signed.
func leastWeight(in Input) ln.Weight {
	const bare, keyWitness, taprootWitness = 164, 107, 66
	switch {
	case in.Shared:
		return bolt3.FundingInputWeight - 4
	case txscript.IsPayToWitnessPubKeyHash(in.Spends.PkScript):
		return bare + keyWitness
	}
	return bare + taprootWitness
}

// Finish applies BOLT 2's checks to a construction that is Done, or would be with one more tx_complete.
func (b *Builder) Finish(t Terms) (*wire.MsgTx, *Result, error) {
	if len(b.inputs) > maxParts || len(b.outputs) > maxParts {
		return nil, nil, fmt.Errorf("more than %d inputs or outputs", maxParts)
	}
	tx := b.Tx(t.LockTime)
	r := &Result{Inputs: b.inputs, FeeRate: t.FeeRate}

	weight, peerWeight, peerFee := bolt3.TxBaseWeight, ln.Weight(0), -t.PeerDelta
	if !b.initiator {
		peerWeight = bolt3.TxBaseWeight
	}
	var ourInputs, theirInputs ln.Sat
	shared, fundings := 0, 0
	for _, in := range b.inputs {
		amount := ln.Sat(in.Spends.Value)
		weight += leastWeight(in)
		if in.Ours {
			ourInputs += amount
		} else {
			theirInputs += amount
			peerWeight += leastWeight(in)
		}
		if in.Shared {
			shared++
		} else if !in.Ours {
			peerFee += amount
		}
	}
	r.Fee = ourInputs + theirInputs
	for i, out := range b.outputs {
		amount := ln.Sat(out.Out.Value)
		r.Fee -= amount
		weight += bolt3.OutputWeight(out.Out.PkScript)
		if out.Ours {
			r.Ours = append(r.Ours, i)
		} else {
			peerWeight += bolt3.OutputWeight(out.Out.PkScript)
		}
		if bytes.Equal(out.Out.PkScript, t.Funding.PkScript) {
			if out.Out.Value != t.Funding.Value || out.Ours != b.initiator {
				return nil, nil, errors.New("the funding output is not the agreed one")
			}
			fundings++
			r.FundingIndex = uint32(i)
		} else if !out.Ours {
			peerFee -= amount
		}
	}

	// Nodes estimate witnesses a little differently, so the peer may fall 5% short.
	switch owed := t.FeeRate.Fee(peerWeight) * 95 / 100; {
	case shared != 1:
		return nil, nil, errors.New("the transaction does not spend the channel's funding")
	case fundings != 1:
		return nil, nil, fmt.Errorf("the transaction has %d funding outputs", fundings)
	case b.mayCountTwice(t.Funding):
		return nil, nil, errors.New("we add no output to a transaction in which the peer spends a script, since that may be another channel of ours")
	case peerFee < owed:
		return nil, nil, fmt.Errorf("the peer pays %d sat in fees and owes %d", peerFee, owed)
	case r.Fee < t.MinFee:
		return nil, nil, fmt.Errorf("the replacement pays %d sat in fees, and the last transaction %d", r.Fee, t.MinFee)
	case r.Fee < ln.Sat(weight/4):
		return nil, nil, errors.New("the transaction pays too little to relay")
	case weight > MaxWeight:
		return nil, nil, errors.New("the transaction is too heavy to relay")
	}
	r.SignFirst = ourInputs < theirInputs || ourInputs == theirInputs && t.LowerID
	return tx, r, nil
}

// mayCountTwice reports whether an output of ours could be the one that another of our channels
// expects of this same transaction. That channel's funding would look like a coin of the peer's here.
func (b *Builder) mayCountTwice(funding wire.TxOut) bool {
	paysUs := func(out Output) bool { return out.Ours && !bytes.Equal(out.Out.PkScript, funding.PkScript) }
	mayBeFunding := func(in Input) bool { return !in.Shared && txscript.IsPayToWitnessScriptHash(in.Spends.PkScript) }
	return slices.ContainsFunc(b.outputs, paysUs) && slices.ContainsFunc(b.inputs, mayBeFunding)
}

// Prepare builds the curve table that checking a peer's witnesses needs. Left to the first splice,
// that would hold up a group's Step and, on a starved machine, its heartbeats.
func Prepare() {
	btcec.ScalarBaseMultNonConst(new(btcec.ModNScalar).SetInt(1), new(btcec.JacobianPoint))
}

// AttachPeer puts the peer's witnesses on tx, and checks that they spend its coins, would relay and
// sign the whole transaction.
func (r *Result) AttachPeer(tx *wire.MsgTx, witnesses []wire.TxWitness) error {
	spent := txscript.NewMultiPrevOutFetcher(nil)
	var theirs []int
	for i, in := range r.Inputs {
		spent.AddPrevOut(in.OutPoint, &in.Spends)
		if !in.Ours && !in.Shared {
			theirs = append(theirs, i)
		}
	}
	if len(witnesses) != len(theirs) {
		return fmt.Errorf("%d witnesses for %d inputs", len(witnesses), len(theirs))
	}
	checks, most := 0, spareChecks+checksPerInput*len(theirs)
	for n, i := range theirs {
		if !standardWitness(r.Inputs[i].Spends.PkScript, witnesses[n]) {
			return fmt.Errorf("witness %d is not standard", n)
		}
		checks += signatureChecks(r.Inputs[i].Spends.PkScript, witnesses[n])
	}
	if checks > most {
		return fmt.Errorf("the witnesses need %d signature checks, and may have %d", checks, most)
	}
	hashes := txscript.NewTxSigHashes(tx, spent)
	for n, i := range theirs {
		out := r.Inputs[i].Spends
		tx.TxIn[i].Witness = witnesses[n]
		engine, err := txscript.NewEngine(out.PkScript, tx, i, txscript.StandardVerifyFlags, nil, hashes, out.Value, spent)
		if err == nil {
			err = engine.Execute()
		}
		if err != nil {
			return fmt.Errorf("witness %d: %w", n, err)
		}
		if !signsAll(out.PkScript, witnesses[n]) {
			return fmt.Errorf("witness %d does not use SIGHASH_ALL", n)
		}
	}
	return nil
}

// A peer's scripts run inside a Step, and its coins may be invented. These allow for common multisig coins.
const checksPerInput, spareChecks = 3, 20

// signatureChecks is the most that running a standard witness can take.
func signatureChecks(script []byte, witness wire.TxWitness) (checks int) {
	if !txscript.IsPayToTaproot(script) {
		return txscript.GetWitnessSigOpCount(nil, script, witness)
	}
	if len(witness) < 2 {
		return 1
	}
	for ops := txscript.MakeScriptTokenizer(0, witness[len(witness)-2]); ops.Next(); {
		if slices.Contains([]byte{txscript.OP_CHECKSIG, txscript.OP_CHECKSIGVERIFY, txscript.OP_CHECKSIGADD}, ops.Opcode()) {
			checks++
		}
	}
	return checks
}

// standardWitness applies the limits that mempools have and the script engine lacks.
func standardWitness(script []byte, witness wire.TxWitness) bool {
	const maxScript, maxItems, maxItem = 3600, 100, 80
	small := func(stack wire.TxWitness) bool {
		return !slices.ContainsFunc(stack, func(item []byte) bool { return len(item) > maxItem })
	}
	switch last := len(witness) - 1; {
	case last < 0:
		return false
	case txscript.IsPayToWitnessScriptHash(script):
		return len(witness[last]) <= maxScript && last <= maxItems && small(witness[:last])
	case txscript.IsPayToTaproot(script) && last > 0: // a script and its control block, or an annex
		return len(witness[last]) > 0 && witness[last][0] != txscript.TaprootAnnexTag && small(witness[:last-1])
	}
	return true
}

// signsAll looks at whatever in a valid witness is shaped like a signature.
func signsAll(script []byte, witness wire.TxWitness) bool {
	taproot := txscript.IsPayToTaproot(script)
	for _, item := range witness {
		ecdsa := !taproot && len(item) >= 9 && item[0] == 0x30 && int(item[1]) == len(item)-3
		schnorr := taproot && len(witness) == 1 && len(item) == 65
		if (ecdsa || schnorr) && item[len(item)-1] != byte(txscript.SigHashAll) {
			return false
		}
	}
	return true
}
