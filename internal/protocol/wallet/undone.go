package wallet

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// A reorg deeper than expected can return a final transaction to the mempool. Others rely on it, as a settlement's
// members do, so it must be sent again, and its coins must not go to another. Hence a copy is kept for keepDepth.

func minedKey(height int32, index int) []byte {
	return binary.BigEndian.AppendUint64([]byte(keyspace.MinedTxs), uint64(height)<<32|uint64(index))
}

// keepMined stores a block's transactions that the wallet has published, or has signed for somebody else to.
// Claims are left to their channels, which replace them.
func (w *Wallet) keepMined(b *chain.Block, spent []*coin) (changed bool) {
	kept := map[*chain.Tx]bool{}
	keep := func(tx *chain.Tx, p published) {
		if tx != nil && !kept[tx] {
			p.Raw, p.Fate, kept[tx] = chain.EncodeTx(tx.MsgTx), chain.Fate{ConfirmedAt: b.Height}, true
			w.env.Put(minedKey(b.Height, tx.Index), codec.Marshal(&p))
		}
	}
	for _, p := range w.published {
		keep(b.Tx(p.id), *p)
	}
	for _, c := range spent {
		if c.Claimant == 0 {
			keep(b.Tx(c.SpentBy), published{})
		}
	}
	return len(kept) > 0
}

// revive publishes again the final transactions of the blocks from a height up. They go ahead of the
// rest, which may be their children.
func (w *Wallet) revive(from int32) (changed bool) {
	var keys [][]byte
	var undone []*published
	w.env.Scan([]byte(keyspace.MinedTxs), minedKey(from, 0), func(key, value []byte) bool {
		keys = append(keys, bytes.Clone(key))
		if p := storedPublished(value); p.Fate.Final(w.state.Height) && w.find(p.id) == nil {
			undone = append(undone, p)
		}
		return true
	})
	for _, key := range keys {
		w.env.Delete(key)
	}
	if len(undone) == 0 {
		return len(keys) > 0
	}
	rest := len(w.published)
	for _, p := range undone {
		p.Fate, p.Since, p.Undone, p.Absence = chain.Fate{}, w.present(), true, 0
		w.add(p)
	}
	w.published = slices.Concat(undone, w.published[:rest])
	for i, p := range w.published {
		p.Order = uint64(i)
		w.savePublished(p)
	}
	return true
}

// unfunded reports whether p spends a coin that a reorg has taken, and that nothing of ours makes again.
func (w *Wallet) unfunded(p *published) bool {
	return slices.ContainsFunc(p.tx.TxIn, func(in *wire.TxIn) bool {
		c := w.coins[in.PreviousOutPoint]
		taken := c != nil && c.Height == 0 || c == nil && p.Own != nil // an earlier release pruned its record
		return taken && w.find(in.PreviousOutPoint.Hash) == nil
	})
}

// pruneMined drops the copies from below a height.
func (w *Wallet) pruneMined(below int32) {
	group.DeleteBelow(w.env, []byte(keyspace.MinedTxs), minedKey(max(below, 0), 0))
}
