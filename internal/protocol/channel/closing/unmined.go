package closing

import (
	"cmp"
	"fmt"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// A reorg can take out a cooperative close that the wallet does not have: the peer's signature never reached us,
// or this disk has lost it, or the wallet took the close for final. The channel signs no more, so it keeps the block's copy.

// KeepMinedClose follows the Monitor's Connect.
func (c *Cooperative) KeepMinedClose(b *chain.Block, monitor *onchain.Monitor) {
	if tx := b.Tx(monitor.ClosedBy()); tx != nil {
		if c.Mined, c.PaidOut = nil, 0; monitor.ClosedAs() == onchain.Mutual {
			c.PaidOut = c.paidOutBy(tx)
			c.Mined = chain.EncodeTx(tx.MsgTx)
			c.SignedAt = cmp.Or(c.SignedAt, b.Height)
		}
	}
}

// lacksUndoneClose reports whether a reorg has undone a close that an earlier release saw mined, and did not keep.
func (c *Cooperative) lacksUndoneClose() bool {
	return c.host.Standing().OnChain && c.mayHaveStaleClose() && c.Agreed != c.TxID
}

// recallClose takes the mempool's copy of such a close.
func (c *Cooperative) recallClose(tx *wire.MsgTx) {
	if c.lacksUndoneClose() && tx.TxHash() == c.TxID {
		c.Mined, c.SignedAt = chain.EncodeTx(tx), cmp.Or(c.SignedAt, c.node.Height)
	}
}

// ResumeClose has the wallet send, count and bump that close, once no block to come may hold it.
func (c *Cooperative) ResumeClose() {
	if c.Mined == nil || c.Forced || c.host.Standing().Spent || c.node.Height < c.node.Tip {
		return
	}
	tx, err := chain.DecodeTx(c.Mined)
	if err != nil {
		panic(fmt.Errorf("stored closing transaction: %w", err))
	}
	if c.Mined = nil; c.outbidStaleClose([]*wire.MsgTx{tx}) {
		return
	}
	for _, f := range c.host.Fundings() {
		if f.OutPoint == tx.TxIn[0].PreviousOutPoint {
			c.Agreed, c.Fee = c.TxID, c.publishClose(tx, f)
		}
	}
}
