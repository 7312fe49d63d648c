package onchain

import (
	"bytes"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// Change returns what the transactions in a block have left of this close's coins, if that went to wallet.FirstChange.
// Only the wallet knows the key of any other script.
func (c *Monitor) Change(b *chain.Block) (change []wallet.Coin) {
	for _, held := range c.state.Coins {
		tx := b.Spender(held.Coin.OutPoint)
		if tx == nil || tx.TxIn[len(tx.TxIn)-1].PreviousOutPoint != held.Coin.OutPoint { // so that each transaction counts once
			continue
		}
		last, key := len(tx.TxOut)-1, curve.Public(c.cfg.Ring.Wallet(wallet.FirstChange.Change, wallet.FirstChange.Index))
		if out := tx.TxOut[last]; bytes.Equal(out.PkScript, bolt3.KeyOutput(key)) {
			at := wire.OutPoint{Hash: tx.ID, Index: uint32(last)}
			change = append(change, wallet.Coin{OutPoint: at, Amount: ln.Sat(out.Value), Path: wallet.FirstChange, Key: key})
		}
	}
	return change
}
