package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// SignetMarker begins the push that holds a block's solution, in the output that has its witness commitment (BIP 325).
const SignetMarker = "\xec\xc7\xda\xa2"

const signetFlags = txscript.ScriptBip16 | txscript.ScriptVerifyWitness | txscript.ScriptVerifyDERSignatures | txscript.ScriptStrictMultiSig

// ErrUnsigned says that a block does not solve the signet's challenge. It is forged, or of another signet.
var ErrUnsigned = errors.New("it is not signed for this signet's challenge")

func (n *Network) checkSignature(block *wire.MsgBlock) error {
	if n.Challenge == nil || block.BlockHash() == *n.GenesisHash {
		return nil
	}
	tx, err := n.SignetSpend(block)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnsigned, err)
	}
	if !n.solves(tx) {
		return ErrUnsigned
	}
	return nil
}

func (n *Network) solves(tx *wire.MsgTx) bool {
	spent := txscript.NewCannedPrevOutputFetcher(n.Challenge, 0)
	engine, err := txscript.NewEngine(n.Challenge, tx, 0, signetFlags, nil, txscript.NewTxSigHashes(tx, spent), 0, spent)
	return err == nil && engine.Execute() == nil
}

// SignetSpend returns BIP 325's "to_sign" transaction, whose input has the block's solution and must satisfy the challenge.
func (n *Network) SignetSpend(block *wire.MsgBlock) (*wire.MsgTx, error) {
	if len(block.Transactions) == 0 {
		return nil, errors.New("it has no coinbase")
	}
	return n.signetSpend(NewSeal(block))
}

func (n *Network) signetSpend(seal *Seal) (*wire.MsgTx, error) {
	coinbase := seal.Coinbase.Copy()
	commitment := witnessCommitment(coinbase)
	if commitment == nil {
		return nil, errors.New("it has no witness commitment")
	}
	var solution []byte
	commitment.PkScript, solution = cutSolution(commitment.PkScript)
	root, header := seal.rootWith(coinbase), &seal.Header
	signed := slices.Concat(binary.LittleEndian.AppendUint32(nil, uint32(header.Version)), header.PrevBlock[:], root[:])
	signed = binary.LittleEndian.AppendUint32(signed, uint32(header.Timestamp.Unix()))

	toSpend := &wire.MsgTx{
		TxIn:  []*wire.TxIn{{PreviousOutPoint: wire.OutPoint{Index: wire.MaxPrevOutIndex}, SignatureScript: appendPush([]byte{txscript.OP_0}, signed)}},
		TxOut: []*wire.TxOut{{PkScript: n.Challenge}},
	}
	in := &wire.TxIn{PreviousOutPoint: wire.OutPoint{Hash: toSpend.TxHash()}}
	if len(solution) > 0 && !readSolution(solution, in) {
		return nil, errors.New("its solution is malformed")
	}
	return &wire.MsgTx{TxIn: []*wire.TxIn{in}, TxOut: []*wire.TxOut{{PkScript: []byte{txscript.OP_RETURN}}}}, nil
}

func witnessCommitment(coinbase *wire.MsgTx) *wire.TxOut {
	for _, out := range slices.Backward(coinbase.TxOut) {
		if len(out.PkScript) >= blockchain.CoinbaseWitnessPkScriptLength && bytes.HasPrefix(out.PkScript, blockchain.WitnessMagicBytes) {
			return out
		}
	}
	return nil
}

// cutSolution takes the first solution out of a script, and leaves its marker.
func cutSolution(script []byte) (rest, solution []byte) {
	for ops := txscript.MakeScriptTokenizer(0, script); ops.Next(); {
		data := ops.Data()
		if after, marked := bytes.CutPrefix(data, []byte(SignetMarker)); marked && len(solution) == 0 {
			data, solution = []byte(SignetMarker), after
		}
		if len(data) == 0 {
			rest = append(rest, ops.Opcode())
		} else {
			rest = appendPush(rest, data)
		}
	}
	if len(solution) == 0 {
		return script, nil
	}
	return rest, solution
}

func appendPush(script, data []byte) []byte {
	if len(data) == 1 { // The builder would turn a small number into its opcode.
		return append(script, txscript.OP_DATA_1, data[0])
	}
	push, _ := txscript.NewScriptBuilder().AddFullData(data).Script() // AddFullData has no limit to fail on.
	return append(script, push...)
}

// readSolution decodes a scriptSig and a witness, which must fill the solution.
func readSolution(solution []byte, into *wire.TxIn) (ok bool) {
	r := bytes.NewReader(solution)
	item := func() ([]byte, error) { return wire.ReadVarBytes(r, 0, uint32(r.Len()), "solution") }
	var err error
	if into.SignatureScript, err = item(); err != nil {
		return false
	}
	count, err := wire.ReadVarInt(r, 0)
	for ; err == nil && count > 0; count-- {
		var data []byte
		data, err = item()
		into.Witness = append(into.Witness, data)
	}
	return err == nil && r.Len() == 0
}
