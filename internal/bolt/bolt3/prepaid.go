package bolt3

import (
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/hashes"
)

// An HTLC with a Fee has a second, prepaid HTLC transaction, for an owner with no coin to add to the
// first. The other side signs all of it. With less than SIGHASH_ALL, the owner of a revoked commitment
// could divert the fee, or have several HTLCs share one output and give the rest to a miner.

// The weights of BOLT 3's HTLC transactions.
const (
	SuccessWeight ln.Weight = 706
	TimeoutWeight ln.Weight = 666
)

// SuccessWeight is that of an HTLC-success transaction in this scheme.
func (s Scheme) SuccessWeight() ln.Weight { return SuccessWeight + s.extraWeight() }

// TimeoutWeight is that of an HTLC-timeout transaction in this scheme.
func (s Scheme) TimeoutWeight() ln.Weight { return TimeoutWeight + s.extraWeight() }

// FixedKeysWeight is what FixedKeys adds to the claim or the timeout of an HTLC.
const FixedKeysWeight ln.Weight = secretCheckSize

func (s Scheme) extraWeight() ln.Weight {
	if s.Fixed() {
		return FixedKeysWeight
	}
	return 0
}

// MaxTimeoutFee bounds what an HTLC's offerer can burn of the receiver's money by publishing a revoked commitment:
// 10 sat/vB, or a fiftieth of the HTLC.
func MaxTimeoutFee(amount ln.Msat) ln.Sat {
	return max(ln.FeeRate(2500).Fee(TimeoutWeight), amount.Sat()/50)
}

// MaxHTLCSigs is as many as fit in one message. Past it, the smallest HTLCs have no prepaid transaction.
const MaxHTLCSigs = 1020

// numberPrepaid places the signatures of the prepaid transactions after the others, the largest first.
func (t *Template) numberPrepaid() {
	for i := range slices.Backward(t.htlcs) {
		if h := &t.htlcs[i]; h.fee > 0 && t.htlcSigs < MaxHTLCSigs {
			h.prepaidSig = t.htlcSigs
			t.htlcSigs++
		}
	}
}

// appendPrepaid writes what is signed of the HTLC's prepaid transaction.
func (h *htlcOutput) appendPrepaid(buf []byte, at *wire.OutPoint) []byte {
	all := covered{
		version:   txVersion,
		prevouts:  hashes.Double(appendOutPoint(make([]byte, 0, 36), *at)),
		sequences: h.sequenceHash(),
		outputs:   h.prepaidOutputs,
		lockTime:  h.lockTime,
		hashType:  txscript.SigHashAll,
	}
	return all.appendSigned(buf, at, h.sequence, h.witnessScript, h.amount)
}

// PrepaidTx returns the owner's unsigned prepaid transaction for the HTLC at that output.
func (k *Keys) PrepaidTx(h HTLC, at wire.OutPoint, delay uint16) *wire.MsgTx {
	tx := k.HTLCTx(h, at, delay)
	tx.TxOut[0].Value -= int64(h.Fee)
	return tx
}

// PrepaidWitness is HTLCWitness for a prepaid transaction.
func PrepaidWitness(witnessScript []byte, other, owner curve.Signature, preimage []byte) wire.TxWitness {
	return htlcWitness(witnessScript, WitnessSignature(other, txscript.SigHashAll), owner, preimage)
}
