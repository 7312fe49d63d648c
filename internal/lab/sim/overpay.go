package sim

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
)

// checkChildFee is the rule that holding up a close burns none of the money that the claim window protects. A
// commitment that can be mined late at no loss gets no CPFP child that pays far more than the market has asked.
func (w *world) checkChildFee(tx *chain.Tx) {
	const margin = 8
	parent, _ := w.chain.Lookup(tx.TxIn[0].PreviousOutPoint.Hash)
	c := w.byFunding[parent.Tx.TxIn[0].PreviousOutPoint]
	if c == nil || !c.windowed() || ln.Sat(parent.Tx.TxOut[tx.TxIn[0].PreviousOutPoint.Index].Value) != anchor || !isCommitment(parent.Tx) {
		return
	}
	for _, e := range where(c.ends[:], func(e *end) bool { return e.node.sound() && slices.Contains(w.publishers[tx.ID], e.node) }) {
		if len(e.inFlight()[e.side]) > 0 || len(e.unsent()) > 0 {
			return // It has offered an HTLC, which the window does not protect.
		}
		var dearest ln.FeeRate
		for height := range w.market {
			dearest = max(dearest, e.node.priceAt(height))
		}
		child, _ := w.chain.Lookup(tx.ID)
		if fair := dearest.Fee(weightOf(parent.Tx) + weightOf(child.Tx)); child.Fee > margin*max(fair, parent.Fee) {
			w.fail("%v paid %d sat for a close that had no deadline, where the dearest market asked %d", e, child.Fee, fair)
		}
	}
}
