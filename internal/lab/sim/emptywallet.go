package sim

import (
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/simchain"
)

// A hub refuses no HTLC with a claim window for want of coins, so closes can use up its anchor reserve before it has claimed one.
// This file tells that from the chain alone.

const reserveRanOut excuse = "reserve-2, closes had used up the wallet"

// walletHistory is what the hub's confirmed coins came to before each block.
type walletHistory struct {
	before map[int32]ln.Sat
	// squandered says that something other than a close left less than the reserve, after the wallet was cut down to that.
	squandered bool
}

func (w *world) hubWalletHistory() walletHistory {
	const addresses = 2000 // Far more than a run uses.
	ours := map[string]bool{}
	for i := range uint32(2 * addresses) {
		ours[string(bolt3.KeyOutput(curve.Public(w.hub.ring.Wallet(i%2 == 1, i/2))))] = true
	}
	history, coins := walletHistory{before: map[int32]ln.Sat{}}, map[wire.OutPoint]ln.Sat{}
	var sum ln.Sat
	for height := int32(simchain.StartHeight); height <= w.chain.Tip().Height; height++ {
		history.before[height] = sum
		for _, tx := range w.chain.Block(height).Txs[1:] {
			r, _ := w.chain.Lookup(tx.ID)
			had := sum
			for _, in := range r.Tx.TxIn {
				sum -= coins[in.PreviousOutPoint]
			}
			for i, out := range r.Tx.TxOut {
				if ours[string(out.PkScript)] {
					coins[wire.OutPoint{Hash: tx.ID, Index: uint32(i)}] = ln.Sat(out.Value)
					sum += ln.Sat(out.Value)
				}
			}
			if sum < min(had, w.hub.anchorReserve) && !slices.ContainsFunc(r.Tx.TxIn, w.spendsAClose) {
				history.squandered = true
			}
		}
	}
	return history
}

func (w *world) spendsAClose(in *wire.TxIn) bool {
	parent, known := w.chain.Lookup(in.PreviousOutPoint.Hash)
	return known && w.byFunding[in.PreviousOutPoint] == nil && txscript.IsPayToWitnessScriptHash(parent.Tx.TxOut[in.PreviousOutPoint.Index].PkScript)
}

// emptyWalletExcuse is for a forward that a hub with only its reserve has lost. In the blocks in which it had to time out the
// outgoing HTLC, or to claim the incoming one, its whole wallet must never have paid for that claim for six blocks in a row.
func emptyWalletExcuse(in, out leg) excuse {
	const toClaim, dustLimit = 6, 294 // A claim has a change output.
	hub := in.payer.hub
	if !hub.cover.judged {
		return inexcusable
	}
	wallet := hub.hubWalletHistory()
	ranOut := func(l leg, from int32) bool {
		short := func(h int32) bool { return wallet.before[h] < hub.priceAt(h).Fee(l.payer.claimWeight())+dustLimit }
		to := min(in.deadline(), hub.chain.Tip().Height)
		return l.payer.windowed() && l.closedAt > 0 && l.owner == l.payer.endOf(hub) && // Only a claim on its own commitment needs a coin.
			countBlocks(from, to, short) > 0 && !hasRun(from, to, toClaim, func(h int32) bool { return !short(h) })
	}
	undecided := out.spentAt > in.deadline()-toClaim
	if !wallet.squandered && (undecided && ranOut(out, max(out.closedAt, out.deadline())+1) || !undecided && ranOut(in, max(in.closedAt, out.spentAt)+1)) {
		return reserveRanOut
	}
	return inexcusable
}
