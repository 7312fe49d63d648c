package wallet

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

// A mined row's key is its height and index. That of an unconfirmed row is a byte with which no height begins, its Order, and then
// the height at which the listing came to such rows. The key that ends a page is followed by a seal.
const (
	unminedMark   = 0xff
	orderEnd      = 1 + 8
	minedKeyLen   = 4 + 4
	unminedKeyLen = orderEnd + 4
	// A seal is the tag of the row's transaction, and then minedSum.
	sealLen = 8 + 8
)

// transactions refuses to go on with a listing that would repeat or omit a transaction, because a reorg has moved it across the page's end.
func (w *Wallet) transactions(r *op.ListWalletTxs) (*op.Rows, *op.Error) {
	after := r.After
	if n := len(after) - sealLen; n == minedKeyLen || n == unminedKeyLen { // A token of 0.4.0 has none.
		if after = after[:n]; !w.sealHolds(after, r.After[n:]) {
			return nil, &op.Error{Code: op.Conflict, Field: "page_token", Message: "is from before a reorg that has changed the earlier pages; list again from the start"}
		}
	}
	page := w.pageAfter(after, r.Limit)
	if n := len(page.Rows); n > 0 && page.More {
		page.Rows[n-1].Key = w.sealed(page.Rows[n-1])
	}
	return page, nil
}

func tagOf(row *op.WalletTx) uint64 { return binary.BigEndian.Uint64(row.TxID[:]) }

func (w *Wallet) sealed(row op.Row) []byte {
	key := binary.BigEndian.AppendUint64(slices.Clip(row.Key), tagOf(codec.Stored[op.WalletTx](row.Value)))
	return binary.BigEndian.AppendUint64(key, w.minedSum(row.Key))
}

func (w *Wallet) sealHolds(key, seal []byte) bool {
	if order, height, ok := splitUnmined(key); ok { // A deep reorg numbers these anew.
		moved := func(row *op.WalletTx) bool { return tagOf(row) == binary.BigEndian.Uint64(seal) && *row.Order != order }
		if slices.ContainsFunc(w.unminedAt(height), moved) {
			return false
		}
	}
	return w.minedSum(key) == binary.BigEndian.Uint64(seal[8:])
}

func splitUnmined(key []byte) (order uint64, height int32, ok bool) {
	if len(key) != unminedKeyLen || key[0] != unminedMark {
		return 0, 0, false
	}
	return binary.BigEndian.Uint64(key[1:]), int32(binary.BigEndian.Uint32(key[orderEnd:])), true
}

// minedSum adds the tags of the transactions in the keepDepth blocks up to a key. A reorg that leaves the same ones there spoils no listing.
func (w *Wallet) minedSum(key []byte) (sum uint64) {
	last := &op.WalletTx{Height: int32(binary.BigEndian.Uint32(key)), Index: int(binary.BigEndian.Uint32(key[4:]))}
	if _, height, ok := splitUnmined(key); ok {
		last = &op.WalletTx{Height: height, Index: math.MaxInt32}
	}
	for value := range w.Feed.Between(&op.WalletTx{Height: max(0, last.Height-keepDepth)}, last) {
		sum += tagOf(codec.Stored[op.WalletTx](value))
	}
	return sum
}

// pageAfter gives both kinds in one answer, so that a block cannot hide one from a page.
func (w *Wallet) pageAfter(after []byte, limit int) *op.Rows {
	page, height := w.Feed.Rows(&op.ListRows{Table: op.WalletTable, After: after, Limit: limit}), w.state.Height
	if _, reached, ok := splitUnmined(after); ok {
		after, height = after[:orderEnd], reached
	}
	for _, row := range w.unminedAt(height) {
		place := binary.BigEndian.AppendUint64([]byte{unminedMark}, *row.Order)
		if bytes.Compare(place, after) <= 0 {
			continue
		}
		if len(page.Rows) == limit {
			page.More = true
			break
		}
		page.Rows = append(page.Rows, op.Row{Key: binary.BigEndian.AppendUint32(place, uint32(height)), Value: codec.Marshal(row)})
	}
	return page
}

// unminedAt lists, as they are now, the published transactions that no block up to a height has. So one that is mined between two pages keeps its place.
func (w *Wallet) unminedAt(height int32) []*op.WalletTx {
	rows := slices.DeleteFunc(w.rowsAbove(height), func(row *op.WalletTx) bool { return row.Order == nil })
	w.lookAhead()
	unmined := map[wire.OutPoint]ln.Sat{}
	for _, p := range w.expected() {
		if row := w.describe(p.id, &wire.MsgTx{TxIn: p.tx.TxIn, TxOut: w.trusted(p)}, unmined); row.Spent+row.Received > 0 {
			row.Order, row.Relay = &p.Order, *w.relayOf(p.id)
			rows = append(rows, row)
		}
	}
	slices.SortStableFunc(rows, func(a, b *op.WalletTx) int { return cmp.Compare(*a.Order, *b.Order) })
	return rows
}
