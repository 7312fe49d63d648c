package onchain

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
)

// ClosedAs is the kind of the transaction that ClosedBy names.
func (c *Monitor) ClosedAs() Kind { return c.state.Close.Kind }

// TakenIn adds up the delayed outputs and refunds that were ours to claim, and that the peer has spent in a block that Connect has
// been given: ours by a penalty, or its own on a revoked commitment before we could punish it.
func (c *Monitor) TakenIn(b *chain.Block) (taken ln.Sat) {
	for i := range c.state.Outputs {
		o := &c.state.Outputs[i]
		if o.SpentAt != b.Height || o.Role != roleOurDelayed && o.Role != roleTheirDelayed && !c.cheatRefunds(o) {
			continue
		}
		for _, in := range b.Spender(o.OutPoint).TxIn {
			if in.PreviousOutPoint != o.OutPoint {
				continue
			}
			if bolt3.IsPenalty(in.Witness) == (o.Role == roleOurDelayed) {
				taken += o.Amount
			}
		}
	}
	return taken
}
