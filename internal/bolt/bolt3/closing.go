package bolt3

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"
)

// ClosingTx returns the unsigned transaction that closing_signed negotiates. The caller leaves out
// dust; the outputs are put in the order of BIP 69.
func ClosingTx(funding wire.OutPoint, outputs ...*wire.TxOut) *wire.MsgTx {
	return &wire.MsgTx{
		Version: txVersion,
		TxIn:    []*wire.TxIn{{PreviousOutPoint: funding, Sequence: wire.MaxTxInSequenceNum}},
		TxOut: slices.SortedFunc(slices.Values(outputs), func(a, b *wire.TxOut) int {
			return cmp.Or(cmp.Compare(a.Value, b.Value), bytes.Compare(a.PkScript, b.PkScript))
		}),
	}
}
