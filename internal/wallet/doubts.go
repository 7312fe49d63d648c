package wallet

import "harborlane.example/spliced/internal/op"

// doubts is for a restored wallet, whose coin may be all that is left of a channel: its cooperative close.
func (w *Wallet) doubts() op.Doubts {
	if !w.FromSeed {
		return 0
	}
	for _, c := range w.coins {
		if c.Height == 0 && c.RestsUntil >= w.state.Height-keepDepth && w.find(c.OutPoint.Hash) == nil {
			return op.DoubtUndone
		}
	}
	return 0
}
