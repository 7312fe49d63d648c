package sim

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// A splice counts only at its lock, so a coin that it pays to a node's own wallet is not spendable before then, however deep it is.

// unlockedSplices lists the candidates on an end's disk that are deep enough for a wallet to spend from.
func (e *end) unlockedSplices() []op.Candidate {
	if !e.node.sound() || e.status() != op.ChannelOpen {
		return nil
	}
	return where(e.stored.Channel.Candidates, func(k op.Candidate) bool {
		return k.LocalDelta < 0 && e.depth(k.Funding.Hash) >= chain.FinalDepth
	})
}

// awaitsLock goes by the amount too, since a settlement also has the hub's change.
func (e *end) awaitsLock(c op.Coin) bool {
	return slices.Contains(e.splicedOut, c.Amount) &&
		slices.ContainsFunc(e.unlockedSplices(), func(k op.Candidate) bool { return k.Funding.Hash == c.OutPoint.Hash })
}

// checkSpliceOuts follows each block.
func (w *world) checkSpliceOuts() {
	for _, e := range w.openEnds() {
		if len(e.splicedOut) > 0 && len(e.unlockedSplices()) > 0 {
			e.node.call(group.Control, &op.GetWallet{}, e.checkUnspendable)
		}
	}
}

func (e *end) checkUnspendable(answer any) {
	wallet, ok := answer.(*op.Wallet)
	if !ok {
		return
	}
	var free, held ln.Sat
	for _, c := range wallet.Coins {
		switch {
		case c.ReservedBy != "" || c.Confirmations < chain.FinalDepth:
		case e.awaitsLock(c):
			held += c.Amount
		default:
			free += c.Amount
		}
	}
	if held == 0 {
		return
	}
	e.count("deep splice-outs that awaited their lock")
	if wallet.Spendable > free {
		e.fail("%v may spend %d sat, of which %d are from a splice that is not locked", e, wallet.Spendable, wallet.Spendable-free)
	}
}
