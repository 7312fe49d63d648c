package wallet

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/codec"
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
		row := w.describe(tx.ID, tx.MsgTx, map[wire.OutPoint]ln.Sat{})
		row.Height, row.Index, row.At = b.Height, tx.Index, w.env.Now()
		w.Feed.File(row)
	}
}

// describe is given the wallet's outputs that no block has yet, and adds the transaction's to them.
func (w *Wallet) describe(id chainhash.Hash, tx *wire.MsgTx, unmined map[wire.OutPoint]ln.Sat) *op.WalletTx {
	row := &op.WalletTx{TxID: id}
	own := true
	for _, in := range tx.TxIn {
		if c := w.coins[in.PreviousOutPoint]; c != nil {
			row.Spent += c.Amount
		} else if amount, ours := unmined[in.PreviousOutPoint]; ours {
			row.Spent += amount
		} else if own {
			own, row.Parent = false, in.PreviousOutPoint.Hash
		}
	}
	fee, places := row.Spent, map[*address]int{}
	for n, out := range tx.TxOut {
		fee -= ln.Sat(out.Value)
		if a := w.scripts[string(out.PkScript)]; a != nil {
			row.Received += ln.Sat(out.Value)
			if a.path.Change || row.Script == nil {
				row.Script, row.Change = out.PkScript, a.path.Change
			}
			if !a.path.Change {
				if places[a] == 0 {
					row.Deposits = append(row.Deposits, op.Paid{Script: out.PkScript})
					places[a] = len(row.Deposits)
				}
				row.Deposits[places[a]-1].Amount += ln.Sat(out.Value)
			}
			unmined[wire.OutPoint{Hash: id, Index: uint32(n)}] = ln.Sat(out.Value)
		} else if own && row.To == nil {
			row.To = out.PkScript
		}
	}
	if own {
		row.Fee = fee
	}
	return row
}

// transactions gives both kinds in one answer, so that a block cannot hide one from a page.
func (w *Wallet) transactions(r *op.ListWalletTxs) *op.Rows {
	page := w.Feed.Rows(&op.ListRows{Table: op.WalletTable, After: r.After, Limit: r.Limit})
	w.lookAhead()
	unmined := map[wire.OutPoint]ln.Sat{}
	for _, p := range w.expected() {
		// No height begins with that byte.
		row, key := w.describe(p.id, &wire.MsgTx{TxIn: p.tx.TxIn, TxOut: w.trusted(p)}, unmined), binary.BigEndian.AppendUint64([]byte{0xff}, p.Order)
		if row.Spent+row.Received == 0 || bytes.Compare(key, r.After) <= 0 {
			continue
		}
		if len(page.Rows) == r.Limit {
			page.More = true
			break
		}
		row.Relay = *w.relayOf(p.id)
		page.Rows = append(page.Rows, op.Row{Key: key, Value: codec.Marshal(row)})
	}
	return page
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
