package wallet

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// file records the transactions of a block that made or spent coins. The coins' own records last only a day.
func (w *Wallet) file(b *chain.Block) {
	var txs []*chain.Tx
	for _, c := range w.coins {
		if c.Height == b.Height {
			txs = append(txs, b.Tx(c.OutPoint.Hash))
		}
		if c.SpentAt == b.Height {
			txs = append(txs, b.Tx(c.SpentBy))
		}
	}
	slices.SortFunc(txs, func(a, b *chain.Tx) int { return a.Index - b.Index })
	for _, tx := range slices.Compact(txs) {
		w.Feed.File(w.describe(tx, b.Height))
	}
}

func (w *Wallet) describe(tx *chain.Tx, height int32) *op.WalletTx {
	row := &op.WalletTx{TxID: tx.ID, Height: height, Index: tx.Index, At: w.env.Now()}
	own := true
	for _, in := range tx.TxIn {
		if c := w.coins[in.PreviousOutPoint]; c != nil {
			row.Spent += c.Amount
		} else if own {
			own, row.Parent = false, in.PreviousOutPoint.Hash
		}
	}
	fee := row.Spent
	for n, out := range tx.TxOut {
		fee -= ln.Sat(out.Value)
		if c := w.coins[wire.OutPoint{Hash: tx.ID, Index: uint32(n)}]; c != nil {
			row.Received, row.Script = row.Received+c.Amount, out.PkScript
		}
	}
	if own {
		row.Fee = fee
	}
	return row
}

func (w *Wallet) books() *op.WalletBooks {
	books := &op.WalletBooks{Height: w.state.Height}
	for _, c := range w.coins {
		if c.unspent() {
			books.Held += c.Amount
		}
	}
	return books
}
