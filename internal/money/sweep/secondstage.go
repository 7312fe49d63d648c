package sweep

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/money/claim"
)

// HTLC is a Presigned claim, with the peer's signature for the transaction that spends it.
type HTLC struct {
	claim.Claim
	Terms          bolt3.HTLC
	PeersSignature curve.Signature
}

// SecondStage builds the HTLC transactions of one commitment of ours.
type SecondStage struct {
	Keys *bolt3.Keys
	// Delay is our to_self_delay.
	Delay uint16
}

// Batch merges HTLC transactions that have the same lock time, as the peer's SIGHASH_SINGLE|ANYONECANPAY allows. It pays no fee,
// so the caller appends inputs and change, and then calls SignBatch. BOLT 2's limit of 483 HTLCs keeps it under the standard size.
func (s SecondStage) Batch(htlcs ...HTLC) *wire.MsgTx {
	tx := &wire.MsgTx{Version: txVersion, LockTime: htlcs[0].LockTime}
	for _, h := range htlcs {
		alone := s.Keys.HTLCTx(h.Terms, h.OutPoint, s.Delay)
		tx.AddTxIn(alone.TxIn[0])
		tx.AddTxOut(alone.TxOut[0])
	}
	return tx
}

// SignBatch sets the witnesses of the inputs that Batch made for the same HTLCs.
func SignBatch(b *curve.Batch, tx *wire.MsgTx, hasher *bolt3.Hasher, htlcs ...HTLC) {
	for i, h := range htlcs {
		tx.TxIn[i].Witness = bolt3.HTLCWitness(h.Script(), h.PeersSignature, signature(b, hasher, i, h.Claim), h.Witness[0])
	}
}

// Prepaid returns the signed transaction that takes its fee, Terms.Fee, from the HTLC. PeersSignature must be the one for that.
func (s SecondStage) Prepaid(b *curve.Batch, h HTLC) *wire.MsgTx {
	tx := s.Keys.PrepaidTx(h.Terms, h.OutPoint, s.Delay)
	ours := signature(b, bolt3.NewHasher(tx), 0, h.Claim)
	tx.TxIn[0].Witness = bolt3.PrepaidWitness(h.Script(), h.PeersSignature, ours, h.Witness[0])
	return tx
}
