package wallet

import (
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

const (
	// keepDepth is how long a coin that is gone stays on record: a day, far beyond any reorg.
	keepDepth = 144
	// maxPrevTx is what a 65,535-byte tx_add_input leaves for the transaction.
	maxPrevTx = 65_535 - 52
)

// Connect takes in the next block from the chain source, first undoing what it displaces. If it
// reports a change, the caller must store its cursor in the same Step. Otherwise it wrote nothing.
func (w *Wallet) Connect(b *chain.Block) (changed bool) {
	if b.Replay {
		w.keepDates(b.Height)
	}
	undone := b.Height <= w.state.Height && w.undo(b.Height)
	w.state.Height = b.Height
	received := w.receive(b)
	spent := w.spend(b)
	if received || len(spent) > 0 {
		w.file(b)
	}
	kept := w.keepMined(b, spent)
	kept = w.followLost(b) || kept
	ripened := w.ripen()
	ripened = w.expireSpliceOuts() || ripened
	decided := w.follow(b)
	decided = w.adoptChildren() || decided
	// While catching up, the blocks still to come may hold these transactions.
	if b.Height >= w.source.Tip().Height {
		w.rebroadcast()
		w.Splitter.watch()
		w.seekHopeless()
		w.seekMissed()
		w.seekAtTip()
	}
	refunded := w.Refunder.follow()
	bumped := b.Height >= w.present() && w.MayBegin() && w.chase()
	lifted := b.Height >= w.present() && w.liftCloses()
	changed = w.endSearch(b) || lifted || undone || received || len(spent) > 0 || kept || ripened || decided || refunded || bumped
	if changed {
		w.beginNotes(b.Height)
		w.prune()
		w.saveState()
	}
	return changed
}

// undo forgets the blocks from a height up. A displaced spend is likely to be mined again, so its
// coin rests until the new branch is final, whether or not it is reserved. An undone coin rests
// until the old tip, so that a long replay does not prune it, and announce it again, before reaching its block.
func (w *Wallet) undo(from int32) bool {
	coins := w.coinsWhere(func(c *coin) bool { return c.Height >= from || c.SpentAt >= from })
	for _, c := range coins {
		if c.SpentAt != 0 {
			c.SpentAt, c.RestsUntil = 0, w.state.Height+chain.FinalDepth
		}
		if c.Height >= from {
			c.Height, c.RestsUntil = 0, max(c.RestsUntil, w.state.Height)
		}
		w.saveCoin(c)
	}
	w.Feed.Truncate(&op.WalletTx{Height: from})
	return w.revive(from) || len(coins) > 0
}

func (w *Wallet) receive(b *chain.Block) (changed bool) {
	w.wide = w.inherited || w.Restored // which takes a while, so not before a block has to be read
	w.lookAhead()
	stored := map[chainhash.Hash]bool{}
	// Each find widens the look-ahead, which may uncover more in the same block.
	for found := w.paidIn(b); len(found) > 0; found = paidTo(b, w.lookAhead()) {
		for _, o := range found {
			w.addCoin(b, o)
			if !stored[o.Hash] {
				w.env.Put(txKey(keyspace.CoinParents, o.Hash), b.Tx(o.Hash).Stripped())
				stored[o.Hash] = true
			}
		}
		changed = true
	}
	return changed
}

// paidIn walks the block's outputs or the wallet's addresses, whichever are fewer.
func (w *Wallet) paidIn(b *chain.Block) []wire.OutPoint {
	if len(w.scripts) <= b.Scripts() {
		return append(paidTo(b, w.state.Receive.derived), paidTo(b, w.state.Change.derived)...)
	}
	var found []wire.OutPoint
	for _, tx := range b.Txs {
		for n, out := range tx.TxOut {
			if w.scripts[string(out.PkScript)] != nil {
				found = append(found, wire.OutPoint{Hash: tx.ID, Index: uint32(n)})
			}
		}
	}
	return found
}

func paidTo(b *chain.Block, addresses []*address) []wire.OutPoint {
	var found []wire.OutPoint
	for _, a := range addresses {
		found = append(found, b.Paying(a.script)...)
	}
	return found
}

func (w *Wallet) addCoin(b *chain.Block, o wire.OutPoint) {
	tx := b.Tx(o.Hash)
	out := tx.TxOut[o.Index]
	a := w.scripts[string(out.PkScript)]
	c := w.coins[o]
	if c != nil {
		w.young = slices.DeleteFunc(w.young, func(other *coin) bool { return other == c })
	} else {
		c = &coin{Coin: Coin{o, ln.Sat(out.Value), a.path, a.key}, Coinbase: tx.Index == 0, BigParent: len(tx.Stripped()) > maxPrevTx}
		w.coins[o], c.Owner = c, w.held[o]
		delete(w.held, o)
	}
	c.Height, c.Abandoned, c.Absence = b.Height, false, 0
	w.saveCoin(c)
	w.young = append(w.young, c)
	branch := w.branch(a.path.Change)
	branch.Seen = max(branch.Seen, a.path.Index+1)
}

// spend walks the block's inputs or the wallet's coins, whichever are fewer.
func (w *Wallet) spend(b *chain.Block) (spent []*coin) {
	if len(w.coins) <= b.Inputs() {
		spent = w.coinsWhere(func(c *coin) bool { return b.Spender(c.OutPoint) != nil })
	} else {
		for _, tx := range b.Txs {
			for _, in := range tx.TxIn {
				if c := w.coins[in.PreviousOutPoint]; c != nil {
					spent = append(spent, c)
				}
			}
		}
	}
	for _, c := range spent {
		c.SpentAt, c.SpentBy = b.Height, b.Spender(c.OutPoint).ID
		w.saveCoin(c)
	}
	return spent
}

// ripen counts a coin's becoming final as a change, so that no restart makes it young again.
func (w *Wallet) ripen() (changed bool) {
	gifts := map[int32]map[chainhash.Hash]bool{}
	w.young = slices.DeleteFunc(w.young, func(c *coin) bool {
		if chain.Depth(c.Height, w.state.Height) < chain.FinalDepth {
			return c.Height == 0
		}
		branch := w.branch(c.Path.Change)
		branch.Used = max(branch.Used, c.Path.Index+1)
		if c.Path.Change && gifts[c.Height] == nil {
			gifts[c.Height] = w.giftsAt(c.Height)
		}
		if (!c.Path.Change || gifts[c.Height][c.OutPoint.Hash]) && !c.Announced {
			c.Announced = true
			w.saveCoin(c)
			w.Feed.Add(&op.Deposit{OutPoint: c.OutPoint, Script: bolt3.KeyOutput(c.Key), Amount: c.Amount, Height: c.Height})
		}
		changed = true
		return true
	})
	return changed
}

// prune drops the records of coins that are long gone, and parents that no coin needs.
func (w *Wallet) prune() {
	old := w.state.Height - keepDepth
	w.pruneMined(old)
	w.state.Refiling = slices.DeleteFunc(w.state.Refiling, func(f filing) bool { return f.Tx.Height <= w.state.Height-chain.RecheckDepth })
	for _, c := range w.coinsWhere(func(c *coin) bool {
		if c.Height == 0 { // It is the sign that what spends it is unfunded, or that a close is missing.
			return c.RestsUntil < old && c.Owner == "" && w.spends[c.OutPoint.Hash] == 0 && !w.missed(c)
		}
		// A spent coin is the sign that its owner's earmark has been served.
		return c.SpentAt != 0 && c.SpentAt < w.state.Height-w.keepSpent() && w.state.Earmarks[c.Owner] == 0
	}) {
		delete(w.coins, c.OutPoint)
		w.env.Delete(coinKey(c.OutPoint))
		needed := false
		w.env.Scan(txKey(keyspace.Coins, c.OutPoint.Hash), nil, func(_, _ []byte) bool {
			needed = true
			return false
		})
		if !needed {
			w.env.Delete(txKey(keyspace.CoinParents, c.OutPoint.Hash))
		}
	}
}
