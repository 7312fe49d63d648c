package wallet

import "harborlane.example/spliced/internal/base/ln"

// handleRate, 50 sat/vB, is the market for which a handle is sized.
const handleRate ln.FeeRate = 12_500

// handle is the size of a second change for a transaction under the market, or zero for any other. A full mempool may drop that one, and
// takes it back only with a child of its own. A funding that has spent its only change could not give way to such a child.
func (d *draft) handle() ln.Sat {
	if d.rate >= d.w.source.FeeRate() {
		return 0
	}
	return handleRate.Fee(2 * (d.weight + 2*changeWeight))
}

// handleShare keeps a handle to a fourth of the other change.
const handleShare = 4

// isHandle knows one by its shape, for as long as its transaction is unmined.
func (w *Wallet) isHandle(c Coin) bool {
	p := w.find(c.OutPoint.Hash)
	if p == nil || !p.unmined() || c.OutPoint.Index == 0 {
		return false
	}
	around := p.tx.TxOut[c.OutPoint.Index-1:]
	return len(around) == 3 && w.scripts[string(around[0].PkScript)] == nil && ln.Sat(around[2].Value) >= handleShare*c.Amount
}
