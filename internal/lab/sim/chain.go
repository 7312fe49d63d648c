package sim

import (
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// miner says how blocks come.
type miner struct {
	// gap returns the time until the next block, and lag is the longest that a node takes to hear of it.
	gap func() time.Duration
	lag time.Duration
	// held keeps fundings unspent, so that candidates pile up.
	held []wire.OutPoint
	// idle counts the blocks since anything was going on.
	idle int
}

func (w *world) mine() {
	if pause := w.advancePlot(); pause > 0 {
		w.mineAfter(pause)
		return
	}
	w.applyCensorship()
	for _, n := range w.nodes {
		n.noteEstimates(w.chain.Tip().Height + 1)
	}
	w.noteBlock(w.chain.Mine(epoch.Add(w.now)))
	w.nextBlock()
}

// nextBlock draws the time of the next block, in place of any that was drawn before.
func (w *world) nextBlock() { w.mineAfter(w.miner.gap()) }

func (w *world) mineAfter(d time.Duration) {
	w.draws++
	draw := w.draws
	w.after(d, func() {
		if w.draws == draw {
			w.mine()
		}
	})
}

func (w *world) noteBlock(b *chain.Block) {
	w.note(b.Hash[:])
	w.minedAt[b.Height], w.market[b.Height] = w.now, w.chain.FeeRate()
	w.surveyBlock(b.Height)
	w.checkLoans(b.Height)
	w.noteRises()
	w.checkEarlyClaims()
	w.checkCover()
	w.checkSpliceOuts()
	if w.Trace != nil {
		var ids []string
		for _, tx := range b.Txs[1:] {
			ids = append(ids, short(tx.ID))
		}
		w.say("chain", "block %d %v", b.Height, ids)
	}
	for _, tx := range b.Txs[1:] {
		w.checkMined(tx)
	}
	w.tower.follow()
}

// spender returns the transaction that spends o in the best chain, and how deep it is.
func (w *world) spender(o wire.OutPoint) (tx *wire.MsgTx, depth int) {
	for _, r := range w.chain.Spenders(o) {
		if r.Height != 0 {
			return r.Tx, chain.Depth(r.Height, w.chain.Tip().Height)
		}
	}
	return nil, 0
}

// isCommitment goes by the marks that BOLT 3 puts on the obscured commitment number.
func isCommitment(tx *wire.MsgTx) bool {
	return tx.LockTime>>24 == 0x20 && tx.TxIn[0].Sequence>>24 == 0x80
}

func isClosing(tx *wire.MsgTx) bool {
	return len(tx.TxIn) == 1 && tx.TxIn[0].Sequence == wire.MaxTxInSequenceNum
}
