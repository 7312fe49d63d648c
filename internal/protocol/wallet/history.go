package wallet

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/feed"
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
		at, refiled := w.takeDate(chain.Receipt{Height: b.Height, ID: tx.ID})
		row.Height, row.Index, row.At = b.Height, tx.Index, at
		row.Stamp = op.Unix(b.Stamp)
		if p := w.find(tx.ID); p != nil {
			row.Order = &p.Order
			if row.Parent == (chainhash.Hash{}) && len(marksOf(tx.MsgTx)) > 0 {
				w.noteOutputs(tx.ID, tx.MsgTx, true)
			}
		} else if row.Parent == (chainhash.Hash{}) && !refiled {
			w.noteLost(tx.ID, tx.MsgTx)
		}
		w.Feed.File(row)
	}
}

// filing says when a mined transaction was first recorded.
type filing struct {
	Tx chain.Receipt `cbor:"1,keyasint,omitzero"`
	At time.Time     `cbor:"2,keyasint,omitzero"`
}

// keepDates comes before a replay, which can go back four weeks and must not move their rows into the export's present period.
func (w *Wallet) keepDates(from int32) {
	for _, row := range w.rowsAbove(from - 1) {
		w.state.Refiling = append(w.state.Refiling, filing{chain.Receipt{Height: row.Height, ID: row.TxID}, row.At})
	}
}

func (w *Wallet) takeDate(tx chain.Receipt) (at time.Time, refiled bool) {
	i := slices.IndexFunc(w.state.Refiling, func(f filing) bool { return f.Tx == tx })
	if i < 0 {
		return w.Feed.Date(w.env.Now()), false
	}
	at = w.state.Refiling[i].At
	w.state.Refiling = slices.Delete(w.state.Refiling, i, i+1)
	return at, true
}

func (w *Wallet) rowsAbove(height int32) (rows []*op.WalletTx) {
	_, last := feed.Place(&op.WalletTx{Height: height, Index: math.MaxInt32})
	for _, stored := range w.Feed.Rows(&op.ListRows{Table: op.WalletTable, After: last, Limit: math.MaxInt}).Rows {
		rows = append(rows, codec.Stored[op.WalletTx](stored.Value))
	}
	return rows
}

// giftsAt tells which of the wallet's transactions in a block neither spend a coin of ours nor come from a channel.
func (w *Wallet) giftsAt(height int32) map[chainhash.Hash]bool {
	gifts := map[chainhash.Hash]bool{}
	if w.Feed != nil {
		for stored := range w.Feed.Between(&op.WalletTx{Height: height}, &op.WalletTx{Height: height, Index: math.MaxInt32}) {
			row := codec.Stored[op.WalletTx](stored)
			gifts[row.TxID] = row.Spent == 0 && row.Order == nil && !row.Swept && !row.Spliced
		}
	}
	return gifts
}

// describe is given the wallet's outputs that no block has yet, and adds the transaction's to them.
func (w *Wallet) describe(id chainhash.Hash, tx *wire.MsgTx, unmined map[wire.OutPoint]ln.Sat) *op.WalletTx {
	row := &op.WalletTx{TxID: id}
	own, fromScript := true, false
	for _, in := range tx.TxIn {
		if c := w.coins[in.PreviousOutPoint]; c != nil {
			row.Spent += c.Amount
		} else if amount, ours := unmined[in.PreviousOutPoint]; ours {
			row.Spent += amount
		} else if own {
			own, row.Parent = false, in.PreviousOutPoint.Hash
			fromScript = len(in.Witness) > 1 && len(in.Witness[len(in.Witness)-1]) > len(ln.NodeID{})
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
	row.Swept = fromScript && row.Change
	row.Spliced = format.Has(format.WalletSplices) && slices.ContainsFunc(tx.TxIn, splicesFunding) &&
		slices.ContainsFunc(tx.TxOut, func(out *wire.TxOut) bool { return txscript.IsPayToWitnessScriptHash(out.PkScript) })
	return row
}

// splicesFunding knows an input by the witness of a 2-of-2: an empty item, two signatures and the script. That of a cooperative
// close has the final sequence, which BOLT 2 forbids in a splice.
func splicesFunding(in *wire.TxIn) bool {
	return in.Sequence != wire.MaxTxInSequenceNum && len(in.Witness) == 4 && bytes.HasSuffix(in.Witness[3], []byte{txscript.OP_2, txscript.OP_CHECKMULTISIG})
}

// books refuses while a replay or a restore has left rows out. The coins lack the same transactions, so no difference would show it.
func (w *Wallet) books() (*op.WalletBooks, *op.Error) {
	books := &op.WalletBooks{Height: w.state.Height, Tip: w.source.Tip().Height}
	replaying := slices.ContainsFunc(w.state.Refiling, func(f filing) bool { return f.Tx.Height > books.Height })
	if replaying || w.state.Receive.LostFrom != nil && books.Tip-books.Height >= chain.FinalDepth {
		return nil, op.ErrWalletRereads
	}
	w.Feed.Exported()
	for _, c := range w.coins {
		if c.unspent() {
			books.Held += c.Amount
		}
	}
	return books, nil
}
