package electrum

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

const (
	// maxBranch is deeper than the tree of a block full of the smallest transactions.
	maxBranch = 20
	// witnessRules are consensus rules only, since a miner need obey no others.
	witnessRules = txscript.ScriptBip16 | txscript.ScriptVerifyWitness | txscript.ScriptVerifyDERSignatures | txscript.ScriptStrictMultiSig |
		txscript.ScriptVerifyCheckLockTimeVerify | txscript.ScriptVerifyCheckSequenceVerify
)

// proof answers blockchain.transaction.get_merkle.
type proof struct {
	Branch   list[txID] `json:"merkle"`
	Position uint32     `json:"pos"`
}

// check fails unless the proof puts the transaction at its Position in the block with that Merkle root.
func (p proof) check(id, root chainhash.Hash) error {
	if len(p.Branch) > maxBranch || p.Position>>len(p.Branch) != 0 {
		return fmt.Errorf("its Merkle proof of %v has an impossible shape", id)
	}
	node := id
	for level, sibling := range p.Branch {
		switch {
		case p.Position>>level&1 == 0:
			node = blockchain.HashMerkleBranches(&node, &sibling.hash)
		case sibling.hash == node: // An odd level repeats its last node, and the copy is no position.
			return fmt.Errorf("its Merkle proof of %v is past the end of the block", id)
		default:
			node = blockchain.HashMerkleBranches(&sibling.hash, &node)
		}
	}
	if node != root {
		return fmt.Errorf("its Merkle proof of %v does not lead to the block's header", id)
	}
	return nil
}

// coinbaseProof answers blockchain.transaction.id_from_pos for position 0.
type coinbaseProof struct {
	ID txID `json:"tx_hash"`
	// OldID is where electrs has it, up to 0.11.0.
	OldID  txID       `json:"tx_id"`
	Branch list[txID] `json:"merkle"`
}

func (c coinbaseProof) id() chainhash.Hash { return cmp.Or(c.ID.hash, c.OldID.hash) }

// positioned answers id_from_pos when no proof is asked for. It is a bare id, which electrs wraps as it would with one.
type positioned txID

func (p *positioned) UnmarshalJSON(raw []byte) error {
	var wrapped coinbaseProof
	if raw[0] != '{' {
		return json.Unmarshal(raw, (*txID)(p))
	}
	err := json.Unmarshal(raw, &wrapped)
	p.hash = wrapped.id()
	return err
}

// checkDepth fails unless p is as long as the coinbase's proof. A mined transaction of 64 bytes can pose as an inner node
// of the tree, with a false transaction one level below it (CVE-2017-12842). A coinbase cannot.
func (c coinbaseProof) checkDepth(p proof, root chainhash.Hash) error {
	if len(c.Branch) != len(p.Branch) {
		return errors.New("its Merkle proofs for one block differ in length")
	}
	return proof{Branch: c.Branch}.check(c.id(), root)
}

// checkWitnesses runs the scripts of the inputs for which spent gives an output. A txid does not cover witnesses, and
// so neither does a Merkle proof. A server could otherwise take a preimage out of a claim, and make a payment look failed.
func checkWitnesses(tx *wire.MsgTx, spent func(wire.OutPoint) *wire.TxOut) error {
	var hashes *txscript.TxSigHashes
	for i, in := range tx.TxIn {
		out := spent(in.PreviousOutPoint)
		if out == nil || !txscript.IsPayToWitnessScriptHash(out.PkScript) && !txscript.IsPayToWitnessPubKeyHash(out.PkScript) {
			continue
		}
		fetcher := txscript.NewCannedPrevOutputFetcher(out.PkScript, out.Value)
		if hashes == nil {
			hashes = txscript.NewTxSigHashes(tx, fetcher)
		}
		engine, err := txscript.NewEngine(out.PkScript, tx, i, witnessRules, nil, hashes, out.Value, fetcher)
		if err == nil {
			err = engine.Execute()
		}
		if err != nil {
			return fmt.Errorf("its copy of transaction %v has a false witness for input %d: %w", tx.TxHash(), i, err)
		}
	}
	return nil
}
