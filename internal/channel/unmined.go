package channel

import (
	"cmp"
	"fmt"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/onchain"
)

// A reorg can take out a cooperative close that the wallet does not have: the peer's signature never reached us,
// or this disk has lost it, or the wallet took the close for final. The channel signs no more, so it keeps the block's copy.

// keepMinedClose follows the Closer's Connect.
func (c *Channel) keepMinedClose(b *chain.Block) {
	closer := c.resolver.closer
	if tx := b.Tx(closer.ClosedBy()); tx != nil {
		if c.Closing.Mined = nil; closer.ClosedAs() == onchain.Mutual {
			c.Closing.Mined = chain.EncodeTx(tx.MsgTx)
			c.Closing.SignedAt = cmp.Or(c.Closing.SignedAt, b.Height)
		}
	}
}

// lacksUndoneClose reports whether a reorg has undone a close that an earlier release saw mined, and did not keep.
func (c *Channel) lacksUndoneClose() bool {
	return c.Stage == onChain && c.mayHaveStaleClose() && c.Closing.Agreed != c.Closing.TxID
}

// recallClose takes the mempool's copy of such a close.
func (c *Channel) recallClose(tx *wire.MsgTx) {
	if cl := &c.Closing; c.lacksUndoneClose() && tx.TxHash() == cl.TxID {
		cl.Mined, cl.SignedAt = chain.EncodeTx(tx), cmp.Or(cl.SignedAt, c.env.Height)
	}
}

// resumeClose has the wallet send, count and bump that close, once no block to come may hold it.
func (c *Channel) resumeClose() {
	cl := &c.Closing
	if cl.Mined == nil || cl.Forced || cl.Progress.Kind != onchain.Unspent || c.env.Height < c.env.Tip {
		return
	}
	tx, err := chain.DecodeTx(cl.Mined)
	if err != nil {
		panic(fmt.Errorf("stored closing transaction: %w", err))
	}
	if cl.Mined = nil; c.outbidStaleClose([]*wire.MsgTx{tx}) {
		return
	}
	for _, f := range c.lineage() {
		if f.OutPoint == tx.TxIn[0].PreviousOutPoint {
			cl.Agreed, cl.Fee = cl.TxID, c.publishClose(tx, f)
		}
	}
}
