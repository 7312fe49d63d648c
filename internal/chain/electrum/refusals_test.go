package electrum

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"
)

// meteredClose is a close on 12 rival candidates of a splice, none of which has been published, before a server that charges for refusals.
type meteredClose struct {
	*follower
	candidates, commitments []*wire.MsgTx
	offers                  atomic.Int32
}

func (w *world) beginMeteredClose() *meteredClose {
	f, funding := w.watchFunding()
	c := &meteredClose{follower: f}
	for n := range int64(12) {
		candidate := spend(funding, 0, 99_000-1000*n)
		candidate.TxIn[0].Sequence = 0
		at := wire.OutPoint{Hash: candidate.TxHash()}
		f.query.Filter.AddOutput(at, candidate.TxOut[0])
		c.candidates, c.commitments = append(c.candidates, candidate), append(c.commitments, spend(at, 1, 80_000-n))
	}
	w.behind(func(r *request) string {
		if strings.HasSuffix(r.Method, "broadcast") {
			c.offers.Add(1)
		}
		return asElectrumX(r)
	})
	return c
}

// offerAll offers each commitment and a child of it, as a close does in every block.
func (c *meteredClose) offerAll() {
	for _, tx := range c.commitments {
		c.client.Broadcast(tx, nil)
		c.client.Broadcast(spend(wire.OutPoint{Hash: tx.TxHash()}, 2, 70_000), nil)
	}
	c.read(time.Second)
}

func TestACloseCostsLessThanItsServerForgives(t *testing.T) {
	const blocks, interval = 20, 10 * time.Minute
	for name, restarts := range map[string]bool{"in one run": false, "with a run for each block": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				c := w.beginMeteredClose()
				w.start()
				for range blocks {
					if restarts {
						w.client.Close()
						w.start()
					}
					w.mine(1)
					c.read(interval)
					c.offerAll()
				}
				require.Less(w, c.offers.Load()*refusalCost, int32(blocks*interval/time.Second))
			})
		})
	}
}

func TestACandidateThatHasJustBeenReplacedIsNoParent(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.beginMeteredClose()
		w.start()
		for _, tx := range c.candidates {
			w.client.Broadcast(tx, nil)
			c.read(time.Millisecond)
		}
		require.Contains(w, w.sim.Mempool(), c.candidates[len(c.candidates)-1].TxHash())
		c.offers.Store(0)
		c.offerAll()
		require.Less(w, int(c.offers.Load()), len(c.commitments))
	})
}

func TestARestartEarnsNoRefusals(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.beginMeteredClose()
		for range 10 {
			w.start()
			c.read(time.Second)
			c.offerAll()
			w.client.Close()
		}
		require.LessOrEqual(w, c.offers.Load()*refusalCost, int32(wholeAllowance-orphanReserve+2*refusalCost))
	})
}

func TestACommitmentThatWasHeldBackFollowsItsFundingAtOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.beginMeteredClose()
		w.start()
		c.read(time.Second)
		c.offerAll()
		require.Less(w, int(c.offers.Load()), len(c.commitments))
		last := len(c.candidates) - 1
		require.NoError(w, w.sim.Submit(c.candidates[last]))
		c.read(time.Second)
		require.Len(w, w.sim.Mempool(), 3)
		require.Contains(w, w.sim.Mempool(), c.commitments[last].TxHash())
	})
}

func TestRefusedClaimsArePacedAndHoldUpNoNewOne(t *testing.T) {
	inWorld(t, func(w *world) {
		coins := w.fund(output(5), output(5))
		c := w.beginMeteredClose()
		w.start()
		c.read(time.Second)
		for n := range int64(100) { // Each has the wrong witness.
			require.Error(w, await(func(done func(error)) { w.client.Broadcast(spend(coins[0], 6, 90_000-n), done) }))
		}
		require.LessOrEqual(w, c.offers.Load()*refusalCost, int32(wholeAllowance))
		require.NoError(w, await(func(done func(error)) { w.client.Broadcast(spend(coins[1], 5, 90_000), done) }))
		time.Sleep(10 * time.Minute)
		require.NoError(w, await(func(done func(error)) { w.client.Broadcast(spend(coins[0], 5, 90_000), done) }))
	})
}
