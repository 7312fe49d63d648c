package onchain

import (
	"fmt"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

// voidTimeouts has Bob's miner take the smallest HTLC of each transaction that Alice has in the mempool.
func (w *world) voidTimeouts() {
	for _, timeouts := range w.alice.sent {
		if r, _ := w.chain.Lookup(timeouts.TxHash()); !r.InMempool {
			continue
		}
		rival := func(tx *wire.MsgTx) bool { return tx.TxIn[0].PreviousOutPoint == timeouts.TxIn[0].PreviousOutPoint }
		if i := slices.IndexFunc(w.bob.sent, rival); i >= 0 {
			w.force(w.bob.sent[i])
		}
	}
}

// contestedTimeouts has Alice close with HTLCs whose claims Bob holds back, and returns once she has published
// their timeouts. The last is the largest.
func contestedTimeouts(w *world, count int) []*payment {
	for range count - 1 {
		w.alice.offer(20_000, 10).reveal()
	}
	large := w.alice.offer(2_000_000, 10).reveal()
	w.bob.censor = func(*wire.MsgTx) bool { return true }
	w.bob.start(w.bob.latest())
	w.alice.close()
	w.mineTo(int32(large.expiry))
	w.bob.offline = true
	return w.payments
}

func TestAPayeeCannotHoldUpTimeoutsByClaimingOneInEachBlock(t *testing.T) {
	const count, inEachPart = 96, 96 / maxParts
	for _, forgetful := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts: ", forgetful), func(t *testing.T) {
			w := newWorld(t)
			w.alice.forgetful = forgetful
			w.alice.receive(slices.Repeat([]ln.Sat{coinAmount}, maxParts)...)
			w.mine(1)
			contestedTimeouts(w, count)
			for range voidingsBeforeSplit + inEachPart {
				w.voidTimeouts()
				w.mine(1)
			}
			require.Len(t, w.alice.outcomes, count)
		})
	}
}

func TestTheLargestTimeoutsGetTheOnlyCoin(t *testing.T) {
	const count, inEachPart = 96, 96 / maxParts
	w := newWorld(t)
	w.alice.free = w.alice.free[:1]
	payments := contestedTimeouts(w, count)
	for range voidingsBeforeSplit + inEachPart {
		w.voidTimeouts()
		w.mine(1)
	}
	w.alice.expectPaid(payments[count-1])
}

func TestSplitTimeoutsAreMinedOnceThePayeeStops(t *testing.T) {
	for _, undone := range []int{0, 1, voidingsBeforeSplit} {
		t.Run(fmt.Sprint("blocks undone: ", undone), func(t *testing.T) {
			w := newWorld(t)
			payments := contestedTimeouts(w, 14)
			for range voidingsBeforeSplit {
				w.voidTimeouts()
				w.mine(1)
			}
			if undone > 0 {
				w.reorg(undone)
			}
			w.mine(12)
			require.Len(t, w.alice.outcomes, len(payments))
			w.alice.expectFailed(payments[len(payments)-1])
		})
	}
}
