// Package sweep builds and signs the transactions that spend claims.
//
// It keeps no state and knows no channel. The caller chooses each fee, with package feebump, from the weights that
// package claim gives. Signing waits on the curve.Batch.
package sweep

import (
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/money/claim"
)

const txVersion = 2

// MaxFee is the most that a claim can pay from its own amount, and still leave an output that relays.
func MaxFee(amount ln.Sat, to []byte) ln.Sat { return amount - bolt3.DustLimit(to) }

// Alone pays one claim, less the fee, to an output script. The claim must not be Presigned, and the fee must not pass MaxFee.
func Alone(b *curve.Batch, c claim.Claim, to []byte, fee ln.Sat) *wire.MsgTx {
	tx := Begin(c)
	tx.AddTxOut(wire.NewTxOut(int64(c.Amount-fee), to))
	Sign(b, tx, bolt3.NewHasher(tx), 0, c)
	return tx
}

// Together pays claims that have no lock time to one output script. If the fee leaves too little for that output, all goes to the miner.
func Together(b *curve.Batch, claims []claim.Claim, to []byte, fee ln.Sat) *wire.MsgTx {
	tx, left := &wire.MsgTx{Version: txVersion}, -fee
	for _, c := range claims {
		tx.AddTxIn(&wire.TxIn{PreviousOutPoint: c.OutPoint, Sequence: c.Sequence})
		left += c.Amount
	}
	if left < bolt3.DustLimit(to) {
		left, to = 0, noOutput
	}
	tx.AddTxOut(wire.NewTxOut(int64(left), to))
	h := bolt3.NewHasher(tx)
	for i, c := range claims {
		Sign(b, tx, h, i, c)
	}
	return tx
}

// noOutput is padded, since a transaction of under 82 bytes without its witness may not relay.
var noOutput = append([]byte{txscript.OP_RETURN, txscript.OP_DATA_20}, make([]byte, 20)...)

// Begin returns a transaction with one unsigned input and no output.
func Begin(c claim.Claim) *wire.MsgTx {
	return &wire.MsgTx{Version: txVersion, TxIn: []*wire.TxIn{{PreviousOutPoint: c.OutPoint, Sequence: c.Sequence}}, LockTime: c.LockTime}
}

// AddInput appends an unsigned input with no timelock, such as a wallet UTXO that pays the fee.
func AddInput(tx *wire.MsgTx, at wire.OutPoint) {
	tx.AddTxIn(&wire.TxIn{PreviousOutPoint: at, Sequence: claim.Replaceable})
}

// Sign sets the witness of an input that needs only our signature.
func Sign(b *curve.Batch, tx *wire.MsgTx, h *bolt3.Hasher, input int, c claim.Claim) {
	ours := bolt3.WitnessSignature(signature(b, h, input, c), txscript.SigHashAll)
	tx.TxIn[input].Witness = append(wire.TxWitness{ours}, c.Witness...)
}

func signature(b *curve.Batch, h *bolt3.Hasher, input int, c claim.Claim) (sig curve.Signature) {
	b.Sign(c.Secret, h.SigHash(input, c.Script(), c.Amount), &sig)
	b.Wait()
	return sig
}
