package closing

import (
	"cmp"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/events"
)

// An earlier release could take a payment after it had signed a cooperative close. It stored neither its offers nor the balances
// that they paid, so only the transaction can show that. Such a channel watches the mempool, and bids its commitment against one.

// staleWatch is the state of that watch.
type staleWatch struct {
	peeking bool
	next    time.Time
	// mislaid says that the last look did not find a close that a reorg has undone, and that only the wallet could have.
	mislaid bool
}

// mayHaveStaleClose leaves out a channel with an offer of ours, which has not been empty since the close was asked for.
func (c *Cooperative) mayHaveStaleClose() bool {
	return c.Sealed() && !c.Guarded && c.RemoteScript != nil && !c.Forced && !c.host.Standing().Spent && !c.host.Standing().Gone &&
		!slices.ContainsFunc(c.commits.HTLCs(), func(h *commitments.HTLC) bool { return !h.Incoming })
}

// WatchForStaleClose asks for a look into the mempool, or returns when the next is due.
func (c *Cooperative) WatchForStaleClose() (wake time.Time) {
	switch w := &c.staleWatch; {
	case !c.mayHaveStaleClose() || w.peeking || !c.guard.MayRevoke():
	case c.node.Now.Before(w.next):
		return w.next
	default:
		w.peeking = true
		c.host.Raise(&events.Peek{Outputs: []wire.OutPoint{c.host.Funding().OutPoint}})
	}
	return wake
}

// isStaleClose takes an HTLC as proof only if no state that this disk has lost can have failed it, and then signed the close.
func (c *Cooperative) isStaleClose(tx *wire.MsgTx) bool {
	if _, isCommitment := bolt3.ObscuredNumber(tx); isCommitment || tx.TxIn[0].PreviousOutPoint != c.host.Funding().OutPoint {
		return false
	}
	return c.WithheldBy(&chain.Tx{MsgTx: tx}) > 0 || (c.Signed() || !c.guard.InDoubt()) && slices.ContainsFunc(c.commits.HTLCs(), c.commits.LetIn)
}

// ContestStaleClose takes what the mempool has shown, and reports whether that was the answer to this watch.
func (c *Cooperative) ContestStaleClose(txs []*wire.MsgTx) (answered bool) {
	answered, c.staleWatch = c.staleWatch.peeking, staleWatch{next: c.node.Now.Add(base.PeekEvery)}
	if c.outbidStaleClose(txs) {
		return true
	}
	for _, tx := range txs {
		c.recallClose(tx)
	}
	if len(txs) == 0 && c.lacksUndoneClose() {
		c.staleWatch.mislaid, c.SignedAt = true, cmp.Or(c.SignedAt, c.node.Height)
		c.host.Raise(&events.FindClose{Funding: c.host.Funding().OutPoint})
	}
	return answered
}

func (c *Cooperative) outbidStaleClose(txs []*wire.MsgTx) (found bool) {
	if !c.mayHaveStaleClose() || !slices.ContainsFunc(txs, c.isStaleClose) {
		return false
	}
	if c.Signed() { // or our own wallet would go on publishing it
		c.host.Raise(&events.Lost{TxIDs: []chainhash.Hash{c.TxID}})
		c.Agreed = chainhash.Hash{}
	}
	c.host.Fail("a cooperative close from before the last payments has been published")
	c.guard.Urge() // the one who could confirm our disk is the cheat
	return true
}
