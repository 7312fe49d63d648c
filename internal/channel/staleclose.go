package channel

import (
	"cmp"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/onchain"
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
func (c *Channel) mayHaveStaleClose() bool {
	cl := &c.Closing
	return cl.sealed() && !cl.Guarded && cl.RemoteScript != nil && !cl.Forced && cl.Progress.Kind == onchain.Unspent && !c.Gone() &&
		!slices.ContainsFunc(c.commits.HTLCs(), func(h *commitments.HTLC) bool { return !h.Incoming })
}

func (c *Channel) watchForStaleClose() (wake time.Time) {
	switch w := &c.staleWatch; {
	case !c.mayHaveStaleClose() || w.peeking || !c.Guard.MayRevoke():
	case c.env.Now.Before(w.next):
		return w.next
	default:
		w.peeking = true
		c.raise(&events.Peek{Outputs: []wire.OutPoint{c.Funding.OutPoint}})
	}
	return wake
}

// isStaleClose takes an HTLC as proof only if no state that this disk has lost can have failed it, and then signed the close.
func (c *Channel) isStaleClose(tx *wire.MsgTx) bool {
	if _, isCommitment := bolt3.ObscuredNumber(tx); isCommitment || tx.TxIn[0].PreviousOutPoint != c.Funding.OutPoint {
		return false
	}
	return c.withheldBy(&chain.Tx{MsgTx: tx}) > 0 || (c.closeSigned() || !c.Guard.InDoubt()) && slices.ContainsFunc(c.commits.HTLCs(), c.letIn)
}

// contestStaleClose takes what the mempool has shown, and reports whether that was the answer to this watch.
func (c *Channel) contestStaleClose(txs []*wire.MsgTx) (answered bool) {
	answered, c.staleWatch = c.staleWatch.peeking, staleWatch{next: c.env.Now.Add(peekEvery)}
	if c.outbidStaleClose(txs) {
		return true
	}
	for _, tx := range txs {
		c.recallClose(tx)
	}
	if len(txs) == 0 && c.lacksUndoneClose() {
		c.staleWatch.mislaid, c.Closing.SignedAt = true, cmp.Or(c.Closing.SignedAt, c.env.Height)
		c.raise(&events.FindClose{Funding: c.Funding.OutPoint})
	}
	return answered
}

func (c *Channel) outbidStaleClose(txs []*wire.MsgTx) (found bool) {
	if !c.mayHaveStaleClose() || !slices.ContainsFunc(txs, c.isStaleClose) {
		return false
	}
	if cl := &c.Closing; c.closeSigned() { // or our own wallet would go on publishing it
		c.raise(&events.Lost{TxIDs: []chainhash.Hash{cl.TxID}})
		cl.Agreed = chainhash.Hash{}
	}
	c.fail("a cooperative close from before the last payments has been published")
	c.Guard.Urge() // the one who could confirm our disk is the cheat
	return true
}
