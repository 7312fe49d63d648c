package stray

import (
	"bytes"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
)

// Spend is what the claim or the timeout of an HTLC output shows.
type Spend struct {
	// Staged says that it pays a script beside its input, as an HTLC transaction does. On a peer's commitment that tells
	// the peer's spend from ours, since we have signed both and our own pays a key.
	Staged bool `cbor:"1,keyasint,omitzero"`
	// Preimage is from the witness, which no signature covers. So it does not say who has the money.
	Preimage *ln.Preimage `cbor:"2,keyasint,omitzero"`
	Script   []byte       `cbor:"3,keyasint,omitzero"`
	LockTime uint32       `cbor:"4,keyasint,omitzero"`
}

// ByOwner reports whether the commitment's owner may have made it: by an HTLC transaction, a bonded claim or a delayed refund.
func (s *Spend) ByOwner() bool {
	shown, _ := bolt3.ReadHTLCScript(s.Script)
	return s.Staged || shown.Bonded && s.Preimage != nil || shown.Delayed && s.Preimage == nil
}

// ReadSpend returns the zero Spend for an input that is neither a claim nor a timeout.
func ReadSpend(tx *wire.MsgTx, input int) Spend {
	in := tx.TxIn[input]
	if !SpendsHTLC(in) {
		return Spend{}
	}
	s := Spend{Script: slices.Clone(bolt3.WitnessScript(in.Witness)), LockTime: tx.LockTime}
	shown, _ := bolt3.ReadHTLCScript(s.Script)
	s.Staged = shown.HasSecondStage() && input < len(tx.TxOut) && txscript.IsPayToWitnessScriptHash(tx.TxOut[input].PkScript)
	if preimage, ok := bolt3.PreimageIn(in.Witness); ok {
		s.Preimage = &preimage
	}
	return s
}

// SpendsHTLC reports whether an input is the claim or the timeout of an HTLC.
func SpendsHTLC(in *wire.TxIn) bool {
	script := bolt3.WitnessScript(in.Witness)
	_, isHTLC := bolt3.ReadHTLCScript(script)
	return isHTLC && len(script) <= bolt3.MaxScript && !bolt3.PunishesHTLC(in.Witness)
}

// Signers returns the two keys of the funding output that an input spends, or nil if it spends none.
func Signers(in *wire.TxIn) []curve.Point {
	const items, size = 4, 71 // of the witness, and of its script: 2 <key> <key> 2 CHECKMULTISIG
	if len(in.Witness) != items || len(in.Witness[items-1]) != size {
		return nil
	}
	script := in.Witness[items-1]
	a, b := curve.Point(script[2:35]), curve.Point(script[36:69])
	if !bytes.Equal(script, bolt3.FundingScript(a, b)) {
		return nil
	}
	return []curve.Point{a, b}
}
