package simchain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

const (
	faucetSubsidy = 20_000_000 * btcutil.SatoshiPerBitcoin
	// faucetBatch keeps the faucet's transactions small, since a wallet stores each coin's parent
	// and a splice sends it in one message.
	faucetBatch = 50
)

var (
	faucetWitness = []byte{txscript.OP_TRUE}
	faucetScript  = append([]byte{txscript.OP_0, txscript.OP_DATA_32}, chainhash.HashB(faucetWitness)...)
)

// Fund pays from the faucet and returns where each output is. The payments go in the next block,
// whatever the market feerate. A block holds some 29,000 of them, and the rest follow.
func (c *Chain) Fund(outputs ...*wire.TxOut) ([]wire.OutPoint, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	coin := c.spendable(c.faucet)
	if coin == nil {
		return nil, errors.New("someone else has spent the faucet's coin")
	}
	left := coin.Amount()
	for i, out := range outputs {
		switch {
		case out.Value <= 0 || out.Value > left:
			return nil, fmt.Errorf("outputs[%d]: amount must be from 1 to the faucet's %d sat, not %d", i, left, out.Value)
		case len(out.PkScript) == 0 || len(out.PkScript) > txscript.MaxScriptSize:
			return nil, fmt.Errorf("outputs[%d]: script must have 1 to %d bytes", i, txscript.MaxScriptSize)
		}
		left -= out.Value
	}
	var paid []wire.OutPoint
	for batch := range slices.Chunk(outputs, faucetBatch) {
		change := wire.NewTxOut(c.spendable(c.faucet).Amount(), faucetScript)
		tx := wire.NewMsgTx(2)
		tx.AddTxIn(wire.NewTxIn(&c.faucet, nil, wire.TxWitness{faucetWitness}))
		for _, out := range batch {
			tx.AddTxOut(out)
			change.Value -= out.Value
		}
		tx.AddTxOut(change)
		e, err := c.admit(tx, asMiner)
		if err != nil {
			return paid, err
		}
		e.forced, e.faucet = true, true
		for n := range batch {
			paid = append(paid, wire.OutPoint{Hash: e.id, Index: uint32(n)})
		}
		c.faucet = wire.OutPoint{Hash: e.id, Index: uint32(len(batch))}
	}
	return paid, nil
}
