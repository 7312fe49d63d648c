package onchain

import (
	"fmt"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
)

// cheat has bob keep commitment 4, with two HTLCs each way, and moves the channel on until only one
// of them is left. It returns that one.
func cheat(w *world) (live *payment) {
	live = w.alice.offer(100_000, 8)
	w.alice.offer(110_000, 40)
	w.bob.offer(120_000, 4)
	w.bob.offer(130_000, 4)
	for _, p := range w.payments[1:] {
		p.fulfil()
	}
	return live
}

func TestHazard37RevokedCommitmentIsPunishedOnAnyFunding(t *testing.T) {
	for on := range 3 {
		t.Run(fmt.Sprint(on), func(t *testing.T) {
			w := newWorld(t)
			live := cheat(w)
			newer := w.alice.offer(50_000, 40)
			w.splice(2_000_000, -500_000, 5000, 0)
			w.splice(-1_000_000, 700_000, 6000, 0)
			w.alice.watch(w.alice.latest())
			f := w.fundings[on]
			if f.tx != nil {
				w.force(f.tx)
			}
			w.force(w.bob.commitment(4, f))
			w.settle()
			require.Equal(t, Revoked, w.alice.status.Kind)
			w.alice.expectGain(f.capacity - w.cost(4))
			w.alice.expectFailed(live, newer)
		})
	}
}

func TestHazard37MergedHTLCTransactionsArePunished(t *testing.T) {
	for _, history := range []bool{true, false} {
		t.Run(fmt.Sprint("history=", history), func(t *testing.T) {
			w := newWorld(t)
			live := cheat(w)
			w.alice.noHistory = !history
			w.alice.watch(w.alice.latest())
			w.alice.offline = true
			live.reveal()
			w.bob.start(w.bob.at(4, 4))
			w.mine(10)
			require.Len(t, w.bob.mined(), 2)
			for _, r := range w.bob.mined() {
				require.Len(t, r.Tx.TxIn, 3, "two HTLCs and a coin")
			}

			w.alice.offline, w.bob.offline = false, true
			w.settle()
			w.alice.expectGain(aliceStart + bobStart - w.cost(4))
			w.alice.expectPaid(live)
		})
	}
}

func TestHazard40DeepReorgRevivesAReplacedFunding(t *testing.T) {
	w := newWorld(t)
	cheat(w)
	smaller := w.splice(0, -3_000_000, 5000, 0)
	w.force(smaller.tx)
	w.mine(chain.FinalDepth + 2)
	s := w.alice.latest()
	s.Fundings[0].Sigs = nil
	w.alice.watch(s)
	w.reorg(chain.FinalDepth+2, w.bob.commitment(4, w.fundings[0]))
	w.settle()
	w.alice.expectGain(aliceStart + bobStart - w.cost(4))
}

func TestPenaltyOutbidsInTimeForTheDelay(t *testing.T) {
	w := newWorld(t)
	w.bob.offer(1_000_000, 40).fulfil()
	w.alice.watch(w.alice.latest())
	w.bob.start(w.bob.at(0, 0))
	w.bob.act()
	w.mine(1)
	bobsOutput := wire.OutPoint{Hash: w.alice.status.TxID, Index: 2} // after the anchors
	w.chain.Hold(bobsOutput)
	w.mine(int(w.bob.party.Delay) - 2)
	w.chain.Release(bobsOutput)
	w.mine(1)
	w.alice.expectGain(aliceStart + bobStart - w.cost(0))
	require.InEpsilon(t, int64(bobStart/2), int64(w.alice.fees()), 0.01, "the last chance gets the whole budget")
}

func TestHazard29BehindNeverPublishes(t *testing.T) {
	for _, told := range []bool{true, false} {
		t.Run(fmt.Sprint("told=", told), func(t *testing.T) {
			w := newWorld(t)
			gone, claimed := w.alice.offer(50_000, 10), w.alice.offer(60_000, 10).reveal()
			old := w.alice.latest()
			old.Behind = told
			gone.fulfil()
			w.alice.start(old)
			if told {
				w.mine(3)
			}
			w.bob.close()
			w.mine(1)
			require.Equal(t, Unknown, w.alice.status.Kind)

			// Even with the evidence gone from the chain, she must not forget it.
			w.chain.Hold(w.fundings[0].at)
			w.alice.forgetful = true
			w.reorg(1)
			require.Equal(t, Unspent, w.alice.status.Kind)
			w.chain.Release(w.fundings[0].at)
			w.settle()
			for _, tx := range w.alice.sent {
				require.False(t, w.spendsFunding(tx))
			}
			w.alice.expectGain(aliceStart - 110_000 - w.cost(1))
			w.alice.expectPaid(claimed)
			require.True(t, w.alice.outcomes[gone.id].Uncertain)
		})
	}
}

func TestOurOwnCommitmentFromALostStateIsSwept(t *testing.T) {
	w := newWorld(t)
	old := w.alice.latest()
	w.bob.offer(500_000, 10).fulfil()
	w.alice.watch(old)
	w.force(w.alice.commitment(w.number(), w.fundings[0]))
	w.settle()
	require.Equal(t, Unknown, w.alice.status.Kind)
	w.alice.expectGain(aliceStart + 500_000 - w.cost(0))
}

func TestBalanceIsFoundAfterAForgottenSplice(t *testing.T) {
	w := newWorld(t)
	w.bob.start(w.bob.latest())
	const added ln.Sat = 900_000
	w.force(w.splice(0, added, 5000, 0).tx)
	w.mine(5)
	require.Equal(t, Lost, w.bob.status.Kind)
	require.False(t, w.bob.status.Settled)
	w.alice.close()
	w.settle()
	w.bob.expectGain(bobStart + added)
	w.mine(ForgetDepth)
	require.False(t, w.bob.status.Finished, "another channel with this peer may yet close")
}

// A transaction waits for its record to be durable, and the Monitor takes blocks meanwhile.
func TestAReorgLeavesAWaitingPenaltyAsItWas(t *testing.T) {
	w := newWorld(t)
	cheat(w)
	w.alice.watch(w.alice.latest())
	w.alice.censor = func(*wire.MsgTx) bool { return true }
	w.force(w.bob.commitment(4, w.fundings[0]))
	w.mine(1)
	waiting := map[*wire.MsgTx][]byte{}
	for _, tx := range w.alice.sent {
		waiting[tx] = chain.EncodeTx(tx)
	}
	require.NotEmpty(t, waiting)

	w.alice.closer.Connect(&chain.Block{Cursor: chain.Cursor{Height: w.height()}})
	for tx, before := range waiting {
		require.Equal(t, before, chain.EncodeTx(tx))
	}
}

func TestTheSecondStageOfARevokedHTLCPaysOneOfItsMarks(t *testing.T) {
	w := newWorld(t)
	cheat(w).reveal()
	w.alice.watch(w.alice.latest())
	w.alice.censor = func(*wire.MsgTx) bool { return true }
	w.bob.start(w.bob.at(4, 4))
	w.mine(10)
	filter := chain.NewFilter()
	w.alice.closer.Watch(filter)
	require.NotEmpty(t, w.bob.mined())
	for _, r := range w.bob.mined() {
		require.Contains(t, filter.Marks[r.Tx.TxIn[0].PreviousOutPoint], r.Tx.TxOut[0].PkScript)
	}
}
