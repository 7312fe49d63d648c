package onchain

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/bolt3"
)

// The children of different commitments do not add up, so one close should pay what a settlement lacks while the
// others wait. A hub's closes ask its wallet. Members are strangers, and take turns by what the mempool shows.

// turnBlocks is how long each close has to get the settlement mined before the next member pays too.
const turnBlocks = 2

// mayBack reports whether this close is to pay what an unconfirmed funding lacks.
func (t *pass) mayBack(q *quote, funding int) bool {
	f := &t.snap.Fundings[funding]
	whole := wire.OutPoint{Hash: f.OutPoint.Hash, Index: wire.MaxPrevOutIndex}
	switch {
	case slices.Contains(t.state.Backs, whole.Hash):
		return true
	case t.SharesFunding:
		if q.deadline != 0 && q.deadline+commitmentLead-t.Height <= lastBlocks {
			return true
		}
		if t.firstOffer(claimID{Output: whole}) {
			t.result.WouldBack = append(t.result.WouldBack, whole.Hash)
		}
		return false
	case f.Outputs == 0 || q.deadline != 0 && t.Height >= q.deadline:
		return true
	}
	t.look()
	t.wait(whole)
	if t.Unseen || t.Height < t.waitingSince(whole)+t.blocksToTurn(funding) {
		return false
	}
	t.Back(whole.Hash)
	return true
}

// blocksToTurn orders the members' closes by their outputs. Servers close on the same block, before they can see
// each other, so they wait for the next. A phone that is alone pays at once, since it may not run again soon.
func (t *pass) blocksToTurn(funding int) int32 {
	ours := t.snap.Fundings[funding].OutPoint
	var others, ahead int32
	for at := range t.neighbours {
		if at.Hash == ours.Hash {
			others++
		}
		if at.Hash == ours.Hash && at.Index < ours.Index {
			ahead++
		}
	}
	if others == 0 && !t.Stays {
		return 0
	}
	return 1 + ahead*turnBlocks
}

// besideOurs visits the other outputs of the settlements that are not mined.
func (c *Monitor) besideOurs(yield func(wire.OutPoint) bool) {
	for i, f := range c.snap.Fundings {
		for index := range f.Outputs {
			if c.state.ConfirmedAt[i] == 0 && index != f.OutPoint.Index && !yield(wire.OutPoint{Hash: f.OutPoint.Hash, Index: index}) {
				return
			}
		}
	}
}

// noteNeighbour remembers a commitment of the mempool that may be another member's.
func (c *Monitor) noteNeighbour(tx *wire.MsgTx) {
	at := tx.TxIn[0].PreviousOutPoint
	ours := slices.ContainsFunc(c.snap.Fundings, func(f Funding) bool { return f.OutPoint == at })
	if _, isCommitment := bolt3.ObscuredNumber(tx); isCommitment && !ours {
		c.neighbours[at] = true
	}
}
