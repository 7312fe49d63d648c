// Package chaintest makes coins that tests can spend without keys, and runs btcd for them.
package chaintest

import (
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// Anyone is an output script that Spend can spend.
var Anyone = Lock([]byte{txscript.OP_TRUE})

// Lock returns the P2WSH output script for a witness script.
func Lock(script []byte) []byte {
	return append([]byte{txscript.OP_0, txscript.OP_DATA_32}, chainhash.HashB(script)...)
}

// Spend spends outputs to Anyone, and pays the amounts to Anyone.
func Spend(inputs []wire.OutPoint, amounts ...int64) *wire.MsgTx {
	tx := wire.NewMsgTx(2)
	for _, o := range inputs {
		tx.AddTxIn(&wire.TxIn{PreviousOutPoint: o, Witness: wire.TxWitness{{txscript.OP_TRUE}}})
	}
	for _, amount := range amounts {
		tx.AddTxOut(wire.NewTxOut(amount, Anyone))
	}
	return tx
}

// Out names one output of tx, in the form that Spend takes.
func Out(tx *wire.MsgTx, index uint32) []wire.OutPoint {
	return []wire.OutPoint{{Hash: tx.TxHash(), Index: index}}
}
