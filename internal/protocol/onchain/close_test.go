package onchain

import (
	"fmt"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/money/risk"
)

// busy is an HTLC of every fate, each way.
type busy struct {
	*world
	paid, unpaid, dust [2]*payment
}

func newBusy(t *testing.T) *busy {
	b := &busy{world: newWorld(t)}
	for _, n := range b.nodes() {
		scale := ln.Sat(1 + n.side)
		b.paid[n.side] = n.offer(100_000*scale, 30).reveal()
		b.unpaid[n.side] = n.offer(70_000*scale, 31)
		b.dust[n.side] = n.offer(300, 30)
	}
	return b
}

// expectFairEnd settles, and checks that each side got exactly its due on that funding.
func (b *busy) expectFairEnd(f *funding) {
	b.t.Helper()
	b.settle()
	b.alice.expectGain(aliceStart + f.delta[0] + 100_000 - 300 - b.cost(4))
	b.bob.expectGain(bobStart + f.delta[1] - 100_000 - 300)
	for _, n := range b.nodes() {
		require.Equal(b.t, f.at, n.status.Funding)
		require.Zero(b.t, n.status.Pending)
		n.expectPaid(b.paid[n.side])
		n.expectFailed(b.unpaid[n.side], b.dust[n.side])
	}
}

func forEachSide(t *testing.T, test func(t *testing.T, side int)) {
	for side, name := range []string{"opener", "accepter"} {
		t.Run(name, func(t *testing.T) { test(t, side) })
	}
}

func TestForceCloseReturnsEveryCoin(t *testing.T) {
	forEachSide(t, func(t *testing.T, side int) {
		b := newBusy(t)
		n := b.nodes()[side]
		n.peer().watch(n.peer().latest())
		n.close()
		b.expectFairEnd(b.fundings[0])
		require.Equal(t, Ours, n.status.Kind)
		require.Equal(t, Theirs, n.peer().status.Kind)
		require.Equal(t, n.peer().gained()-n.peer().fees(), n.peer().status.Swept)
		require.Less(t, n.fees(), ln.Sat(6000), "with nothing in the way, five claims pay the market's rate")

		b.mine(ForgetDepth - chain.FinalDepth - 1)
		require.False(t, n.status.Finished)
		b.mine(1)
		require.True(t, n.status.Finished)
	})
}

func TestWaitingWritesAndSendsNothing(t *testing.T) {
	w := newWorld(t)
	w.alice.close()
	require.Empty(t, w.alice.act().Broadcast, "once a block is enough")
	w.mine(1)
	saved := w.alice.saved
	w.mine(int(w.alice.party.Delay) - 2)
	require.Same(t, &saved[0], &w.alice.saved[0])
	require.Len(t, w.alice.sent, 1)
	require.Equal(t, aliceStart-w.cost(0), w.alice.status.Pending)
	w.mine(2)
	w.alice.expectGain(aliceStart - w.cost(0))
}

func TestHazard36ClosesOnTheFundingThatConfirms(t *testing.T) {
	for name, run := range map[string]func(b *busy, older, newer *funding) (winner *funding){
		"candidates never published": func(b *busy, _, _ *funding) *funding {
			b.alice.close()
			return b.fundings[0]
		},
		"candidate in the mempool": func(b *busy, older, _ *funding) *funding {
			require.NoError(b.t, b.chain.Submit(older.tx))
			b.alice.close()
			return older
		},
		"candidate confirmed, not locked": func(b *busy, _, newer *funding) *funding {
			b.force(newer.tx)
			b.mine(1)
			b.alice.close()
			require.Len(b.t, b.alice.sent, 1)
			return newer
		},
		"locked": func(b *busy, older, _ *funding) *funding {
			b.force(older.tx)
			b.mine(chain.FinalDepth)
			s := b.alice.latest()
			s.Fundings = s.Fundings[:2]
			s.Fundings[0].Sigs, s.Fundings[1].Spends = nil, wire.OutPoint{}
			b.alice.start(s)
			return older
		},
		"candidate confirms after we published": func(b *busy, older, _ *funding) *funding {
			b.alice.close()
			require.Len(b.t, b.chain.Mempool(), 1)
			b.force(older.tx)
			return older
		},
		"candidate replaces our confirmed commitment": func(b *busy, _, newer *funding) *funding {
			b.alice.close()
			b.mine(1)
			require.Equal(b.t, b.fundings[0].at, b.alice.status.Funding)
			b.reorg(1, newer.tx)
			return newer
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBusy(t)
			older, newer := b.splice(2_000_000, -500_000, 20_000, 0), b.splice(-1_000_000, 700_000, 30_000, 0)
			b.bob.watch(b.bob.latest())
			b.expectFairEnd(run(b, older, newer))
		})
	}
}

func TestHazard38And39ReorgSwapsOneCommitmentForAnother(t *testing.T) {
	b := newBusy(t)
	b.bob.watch(b.bob.latest())
	b.bob.offline = true
	b.alice.close()
	b.mine(2)
	require.Equal(t, Ours, b.alice.status.Kind)
	require.False(t, b.alice.status.Final)

	b.bob.offline = false
	b.reorg(2, b.bob.commitment(b.number(), b.fundings[0]))
	require.Equal(t, Theirs, b.alice.status.Kind)
	b.mine(1)
	require.False(t, b.alice.status.Final, "depth starts again")
	require.NotContains(t, b.alice.outcomes, b.dust[0].id)
	b.mine(1)
	require.True(t, b.alice.status.Final)
	b.expectFairEnd(b.fundings[0])
}

func TestHazard39ReorgUndoesAClaim(t *testing.T) {
	// confirmTimeout leaves alice's HTLC-timeout one block short of final.
	confirmTimeout := func(t *testing.T) (*world, *payment) {
		w := newWorld(t)
		p := w.alice.offer(50_000, 5)
		w.alice.free = w.alice.free[:1]
		w.alice.close()
		w.mineTo(int32(p.expiry) + chain.FinalDepth - 1)
		require.Len(t, w.alice.mined(), 1)
		return w, p
	}
	t.Run("it is offered again with the same coin", func(t *testing.T) {
		w, p := confirmTimeout(t)
		timeout := w.alice.mined()[0].Tx
		w.chain.Hold(timeout.TxIn[0].PreviousOutPoint)
		w.alice.sent = nil
		w.reorg(chain.FinalDepth - 1)
		w.mine(chain.FinalDepth)
		require.Empty(t, w.alice.outcomes)
		require.Equal(t, timeout.TxIn[1].PreviousOutPoint, w.alice.sent[0].TxIn[1].PreviousOutPoint)
		w.chain.Release(timeout.TxIn[0].PreviousOutPoint)
		w.settle()
		w.alice.expectFailed(p)
		w.alice.expectGain(aliceStart - w.cost(1))
	})
	t.Run("the peer's preimage takes its place", func(t *testing.T) {
		w, p := confirmTimeout(t)
		p.reveal()
		w.bob.start(w.bob.latest())
		at := w.alice.status.Height
		w.bob.closer.Connect(w.chain.Block(at))
		claims := w.bob.closer.Act(View{Height: at, Tip: at, FeeRate: market}).Broadcast
		w.bob.offline = true
		w.reorg(chain.FinalDepth-1, claims...)
		w.alice.expectPaid(p)
		w.settle()
		w.alice.expectGain(aliceStart - p.amount - w.cost(1))
	})
}

func TestHazard45FailsOnlyWhenFinal(t *testing.T) {
	w := newWorld(t)
	dust, timedOut := w.alice.offer(300, 10), w.alice.offer(50_000, 10)
	onlyInTheirs := w.alice.offer(60_000, 10)
	w.alice.start(w.alice.at(2, 2, 3))
	w.alice.act()
	w.mine(chain.FinalDepth - 1)
	require.Empty(t, w.alice.outcomes)
	w.mine(1)
	w.alice.expectFailed(dust, onlyInTheirs)

	w.mineTo(int32(timedOut.expiry) + chain.FinalDepth - 1)
	require.Len(t, w.alice.outcomes, 2)
	w.mine(1)
	w.alice.expectFailed(timedOut)
}

func TestHazard45SmallHTLCsFailInTimeWhenNothingConfirms(t *testing.T) {
	w := newWorld(t)
	dust, small, large := w.alice.offer(300, 10), w.alice.offer(2000, 10), w.alice.offer(50_000, 10)
	w.chain.Hold(w.fundings[0].at)
	w.alice.close()
	w.mineTo(int32(dust.expiry) + risk.TimeoutMargin - 1)
	require.Empty(t, w.alice.outcomes)
	w.mine(10)
	w.alice.expectFailed(dust, small)
	require.NotContains(t, w.alice.outcomes, large.id)
}

func TestHazard46PreimageIsTakenFromAnyCommitment(t *testing.T) {
	for _, number := range []int{-1, 1, 2} { // alice's own, then each of bob's two
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			w := newWorld(t)
			p, later := w.alice.offer(50_000, 30), w.alice.offer(60_000, 30)
			if s := w.alice.at(1, 1, 2); number < 0 {
				w.alice.start(s)
				w.bob.watch(w.bob.at(2, 1))
			} else {
				w.alice.watch(s)
				w.bob.start(w.bob.at(number, 1))
			}
			w.mine(10)
			require.Equal(t, number != 2, len(w.alice.outcomes) == 1, "only bob's newer commitment has the later HTLC")
			p.reveal()
			w.mine(1)
			w.alice.expectPaid(p)

			w.settle()
			w.alice.expectFailed(later)
			w.alice.expectGain(aliceStart - p.amount - w.cost(max(1, number)))
			w.bob.expectGain(bobStart + p.amount)
		})
	}
}

func TestHazard47KnownPreimageWins(t *testing.T) {
	w := newWorld(t)
	before, after, told := w.alice.offer(50_000, 30), w.alice.offer(60_000, 30), w.alice.offer(70_000, 30)
	for _, p := range w.payments {
		p.fulfil()
	}
	s := w.alice.at(3, 5, 6)
	s.HTLCs[before.id].Preimage = &before.preimage
	s.HTLCs[told.id].Reported = true
	w.alice.forgetful = true
	w.alice.watch(s)
	w.bob.close()
	w.mine(1)
	w.alice.closer.Learn(after.id, after.preimage)
	w.alice.act()
	w.settle()
	w.alice.expectPaid(before, after)
	require.Len(t, w.alice.outcomes, 2)
}

func TestHazard49OnlyTheNamedHTLCIsClaimed(t *testing.T) {
	w := newWorld(t)
	real, probe := w.bob.offer(50_000, 30), w.bob.offer(50_000, 20)
	probe.preimage = real.preimage
	w.alice.watch(w.alice.latest())
	w.bob.close()
	w.alice.closer.Learn(real.id, real.preimage)
	require.False(t, w.alice.closer.Fulfil(probe.id, ln.Preimage{}))
	w.mine(5)
	require.Empty(t, w.bob.outcomes)

	// The two outputs are identical. Ours must be the one that bob's signatures give the later expiry.
	real.reveal()
	w.mineTo(int32(probe.expiry) + 1)
	require.Equal(t, probe.expiry, w.bob.mined()[0].Tx.LockTime)
	w.settle()
	w.alice.expectGain(aliceStart + real.amount - w.cost(2))
	w.bob.expectGain(bobStart - real.amount)
	w.bob.expectPaid(real)
	w.bob.expectFailed(probe)
}

func TestHazard50BlocksMissedWhileDown(t *testing.T) {
	w := newWorld(t)
	paid, unpaid := w.alice.offer(4000, 5), w.alice.offer(60_000, 5)
	w.alice.watch(w.alice.latest())
	w.bob.close()
	w.alice.offline = true
	w.mine(5 + risk.TimeoutMargin + 2)
	paid.reveal() // late, and after the point at which alice would have given up on so small an HTLC
	w.mine(10)
	w.alice.offline = false
	w.sync()
	w.alice.expectPaid(paid)
	require.Len(t, w.alice.sent, 2, "nothing is offered for blocks that are long past")
	w.settle()
	w.alice.expectFailed(unpaid)
	require.Less(t, w.alice.fees(), ln.Sat(1500), "a late claim still starts at the market's rate")
}

func TestReplayedBlocksChangeNothing(t *testing.T) {
	b := newBusy(t)
	b.bob.watch(b.bob.latest())
	b.alice.close()
	from := b.height()
	b.mine(10)
	for height := from; height <= b.height(); height++ {
		b.alice.closer.Connect(b.chain.Block(height))
	}
	require.Nil(t, b.alice.act().State)
	b.expectFairEnd(b.fundings[0])
}

func TestHeldCommitment(t *testing.T) {
	start := func(w *world) {
		w.alice.hold = true
		w.alice.start(w.alice.latest())
		require.Empty(w.t, w.alice.act().Broadcast)
	}
	t.Run("a mutual close confirms", func(t *testing.T) {
		w := newWorld(t)
		start(w)
		w.force(w.signTogether(closingTx(w)))
		w.settle()
		require.Equal(t, Mutual, w.alice.status.Kind)
		w.alice.expectGain(aliceStart - 1000)
	})
	t.Run("released", func(t *testing.T) {
		w := newWorld(t)
		start(w)
		w.mine(5)
		require.Empty(t, w.alice.sent)
		w.alice.hold = false
		w.alice.act()
		w.settle()
		require.Equal(t, Ours, w.alice.status.Kind)
	})
}

func TestStoredStateIsDeterministic(t *testing.T) {
	var states [2][]byte
	var sent [2][]*wire.MsgTx
	t.Run("runs", func(t *testing.T) {
		for run := range states {
			t.Run(fmt.Sprint(run), func(t *testing.T) {
				b := newBusy(t)
				b.alice.forgetful = run == 1
				b.bob.watch(b.bob.latest())
				b.alice.close()
				b.settle()
				states[run], sent[run] = b.alice.saved, b.alice.sent
			})
		}
	})
	require.NotEmpty(t, sent[0])
	require.Equal(t, states[0], states[1])
	require.Equal(t, sent[0], sent[1])
}

// The peer's claim of one HTLC can be large, cheap and never mined, and then costs much to replace.
func TestAPinnedHTLCHoldsUpNoOtherTimeout(t *testing.T) {
	w := newWorld(t)
	pinned, other := w.alice.offer(50_000, 10), w.alice.offer(60_000, 10)
	w.alice.close()
	w.mine(1)
	claim := &wire.TxIn{Witness: wire.TxWitness{pinned.preimage[:], nil}}
	for _, o := range w.alice.closer.state.Outputs {
		if o.Amount == pinned.amount {
			claim.PreviousOutPoint = o.OutPoint
			w.chain.Hold(o.OutPoint)
		}
	}
	w.mineTo(int32(other.expiry) + 1)
	w.alice.closer.Overhear(&wire.MsgTx{TxIn: []*wire.TxIn{claim}})
	w.mine(1 + chain.FinalDepth)
	w.alice.expectFailed(other)
	w.mineTo(int32(pinned.expiry) + risk.TimeoutMargin)
	w.alice.expectPaid(pinned)
}
