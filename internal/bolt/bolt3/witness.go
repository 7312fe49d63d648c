package bolt3

import (
	"bytes"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
)

// DelayedPenalty returns what follows the signature in the penalty on a DelayedScript. revealed is the per-commitment secret.
func (k *Keys) DelayedPenalty(revealed curve.Scalar, delay uint16) [][]byte {
	witness := k.penalty(revealed, []byte{1}, k.DelayedScript(delay))
	if k.Scheme == TowerKeys {
		return append([][]byte{{1}}, witness...)
	}
	return witness
}

// HTLCPenalty is DelayedPenalty for an HTLC output.
func (k *Keys) HTLCPenalty(revealed curve.Scalar, h HTLC) [][]byte {
	return k.penalty(revealed, bytes.Clone(k.Revocation[:]), k.HTLCScript(h))
}

func (k *Keys) penalty(revealed curve.Scalar, selector, script []byte) [][]byte {
	if k.Scheme.Fixed() {
		return [][]byte{revealed[:], selector, script}
	}
	return [][]byte{selector, script}
}

// Witnesses and scripts are read by position, never by search. A penalty's secret looks like a preimage, and the
// peer can make its revocation hash look like any payment's hash.

// WitnessScript returns the last item of a witness.
func WitnessScript(w wire.TxWitness) []byte {
	if len(w) == 0 {
		return nil
	}
	return w[len(w)-1]
}

// Selector returns the item of a witness that chooses its script's branch, which is the last before the script.
func Selector(w wire.TxWitness) []byte {
	if len(w) < 2 {
		return nil
	}
	return w[len(w)-2]
}

// PreimageIn returns the preimage that the spend of an HTLC output shows, if it is a claim.
func PreimageIn(w wire.TxWitness) (ln.Preimage, bool) {
	if item := Selector(w); len(item) == len(ln.Preimage{}) {
		return ln.Preimage(item), true
	}
	return ln.Preimage{}, false
}

// ShownHTLC is what the witness script of an HTLC output says.
type ShownHTLC struct {
	Scheme  Scheme
	Offered bool // by the owner
	Bonded  bool
	// Delayed says that its owner can take it back by a delayed refund.
	Delayed bool
	// ShortHash is the RIPEMD-160 of the payment hash.
	ShortHash [20]byte
}

// HasSecondStage is as for an HTLC.
func (h ShownHTLC) HasSecondStage() bool { return !h.Bonded && !h.Delayed }

// ReadHTLCScript returns false for a script that is not laid out as an HTLC's.
func ReadHTLCScript(script []byte) (h ShownHTLC, ok bool) {
	// Offsets in BOLT 3's scripts. That of an offered HTLC is the shorter.
	const penaltyBranch, kind, receivedHash, offeredHash, offeredSize = 25, 66, 69, 109, 136
	const delayGrowth = 2 // what a delayed refund adds, before the hash
	if len(script) < offeredSize || script[0] != txscript.OP_DUP {
		return h, false
	}
	if script[penaltyBranch] == txscript.OP_SWAP {
		h.Scheme = FixedKeys
		if script[penaltyBranch+1] == txscript.OP_RIPEMD160 {
			h.Scheme = TowerKeys
		}
		script = script[secretCheckSize:]
	}
	switch {
	case len(script) == offeredSize && script[kind] == txscript.OP_NOTIF:
		h.Offered, h.ShortHash = true, [20]byte(script[offeredHash:])
	case len(script) == offeredSize+delayGrowth && script[kind] == txscript.OP_NOTIF && script[kind+1] == txscript.OP_2DROP:
		h.Offered, h.Delayed, h.ShortHash = true, true, [20]byte(script[offeredHash+delayGrowth:])
	case len(script) > offeredSize && script[kind] == txscript.OP_IF:
		h.ShortHash = [20]byte(script[receivedHash:])
		h.Bonded = script[receivedHash+len(h.ShortHash)+1] == txscript.OP_DROP
	default:
		return ShownHTLC{}, false
	}
	return h, true
}
