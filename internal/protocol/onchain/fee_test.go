package onchain

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
)

// feeOf prices a transaction that may never have reached the mempool.
func (w *world) feeOf(tx *wire.MsgTx) (fee ln.Sat) {
	for _, in := range tx.TxIn {
		parent, ok := w.chain.Lookup(in.PreviousOutPoint.Hash)
		require.True(w.t, ok)
		fee += ln.Sat(parent.Tx.TxOut[in.PreviousOutPoint.Index].Value)
	}
	for _, out := range tx.TxOut {
		fee -= ln.Sat(out.Value)
	}
	return fee
}

func TestHazard44And48EvictedClaimReturnsEachBlockAndOnlyRises(t *testing.T) {
	forEachSide(t, func(t *testing.T, side int) { // on her own commitment, then on bob's
		w := newWorld(t)
		p := w.bob.offer(400_000, 20)
		w.force(w.nodes()[side].commitment(1, w.fundings[0]))
		w.alice.start(w.alice.latest())
		w.mine(2)
		w.alice.forgetful, w.alice.censor = true, func(*wire.MsgTx) bool { return true }
		p.reveal()
		first := w.alice.sent[len(w.alice.sent)-1]
		htlc, last := first.TxIn[0].PreviousOutPoint, w.feeOf(first)
		require.InEpsilon(t, int64(market.Fee(weightOf(first))), int64(last), 0.03)

		for w.height() < int32(p.expiry)+3 {
			w.chain.SetFeeRate(market + ln.FeeRate(w.height()%3)*300)
			w.alice.sent = nil
			w.mine(1)
			var fee ln.Sat
			for _, tx := range w.alice.sent {
				if tx.TxIn[0].PreviousOutPoint == htlc {
					fee = w.feeOf(tx)
				}
			}
			require.GreaterOrEqual(t, fee, last, "at %d blocks from expiry", int32(p.expiry)-w.height())
			require.LessOrEqual(t, fee, p.amount/2)
			if last = fee; w.height() == int32(p.expiry)-1 {
				require.InEpsilon(t, int64(p.amount/2), int64(fee), 0.01)
			}
		}
	})
}

func TestEveryBumpReplacesTheLast(t *testing.T) {
	w := newWorld(t)
	p := w.bob.offer(3_000_000, 25).reveal()
	w.alice.free = nil
	w.alice.receive(3000, 3000, 20_000, 100_000, 400_000, 2_000_000) // so that the weight changes too
	w.mine(1)
	w.alice.close()
	w.mine(1)
	htlc := w.alice.sent[1].TxIn[0].PreviousOutPoint
	w.chain.Hold(htlc)
	for w.height() < int32(p.expiry)-1 {
		w.chain.SetFeeRate(w.chain.FeeRate() + 10)
		w.mine(1)
		for i := len(w.alice.sent) - 1; ; i-- {
			if tx := w.alice.sent[i]; tx.TxIn[0].PreviousOutPoint == htlc {
				record, _ := w.chain.Lookup(tx.TxHash())
				require.True(t, record.InMempool)
				break
			}
		}
	}
	w.chain.Release(htlc)
	w.settle()
	w.alice.expectGain(aliceStart + p.amount - w.cost(1))
	claims := w.chain.Spenders(htlc)
	require.Greater(t, len(claims[len(claims)-1].Tx.TxIn), 4)
}

func TestHazard44AnchorPaysForACheapCommitment(t *testing.T) {
	for name, prepare := range map[string]func(b *busy) (on *funding, kind Kind){
		"ours": func(b *busy) (*funding, Kind) { return b.fundings[0], Ours },
		"theirs, which got there first": func(b *busy) (*funding, Kind) {
			require.NoError(b.t, b.chain.Submit(b.bob.commitment(b.number(), b.fundings[0])))
			return b.fundings[0], Theirs
		},
		"ours, and the settlement under it": func(b *busy) (*funding, Kind) {
			f := b.splice(1_000_000, 0, 11_000, 300)
			require.NoError(b.t, b.chain.Submit(f.tx))
			return f, Ours
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBusy(t)
			b.feeRate = 300
			f, kind := prepare(b)
			b.mine(1)
			b.bob.watch(b.bob.latest())
			b.alice.close()
			b.mine(1)
			require.Equal(t, kind, b.alice.status.Kind)
			require.Equal(t, f.at, b.alice.status.Funding)
			b.expectFairEnd(f)
		})
	}
}

func TestHazard44OutputTooSmallToClaimIsLeft(t *testing.T) {
	w := newWorld(t)
	w.alice.offer(1000, 10).fulfil()
	w.states[w.number()].of = [2]ln.Sat{aliceStart + bobStart - 1000, 1000}
	w.bob.watch(w.bob.latest())
	w.force(w.alice.commitment(w.number(), w.fundings[0]))
	w.mine(patience)
	require.Empty(t, w.bob.sent)
	require.False(t, w.bob.status.Settled)
	w.mine(chain.FinalDepth)
	require.True(t, w.bob.status.Settled)

	w.chain.SetFeeRate(ln.MinFeeRate)
	w.mine(2)
	w.bob.expectGain(1000)
}

func TestCoinsArriveLate(t *testing.T) {
	b := newBusy(t)
	b.feeRate = 300
	alice := b.alice
	coins := alice.free
	alice.free, alice.slowWallet, alice.forgetful = nil, true, true
	b.bob.watch(b.bob.latest())
	alice.close()
	b.mine(2)
	require.Len(t, alice.needs, 1, "one request at a time")
	require.True(t, alice.status.NeedsCoins)

	alice.grant()
	require.Empty(t, alice.needs, "a refusal holds until the next block")
	b.mine(1)
	require.Equal(t, Unspent, alice.status.Kind)
	alice.free = coins
	alice.grant()
	b.mine(1)
	require.Equal(t, Ours, alice.status.Kind)

	alice.slowWallet = false
	b.expectFairEnd(b.fundings[0])
}

func TestWithNoCoinTheAnchorPaysForTheLargestClaim(t *testing.T) {
	w := newWorld(t)
	w.chain.SetFeeRate(ln.MinFeeRate)
	small, large := w.bob.offer(100_000, 10).reveal(), w.bob.offer(300_000, 10).reveal()
	w.alice.free = nil
	w.bob.watch(w.bob.latest())
	w.alice.close()
	w.settle()
	w.bob.expectPaid(large)
	w.bob.expectFailed(small)
	w.alice.expectGain(aliceStart + 300_000 + bolt3.AnchorAmount - w.cost(2))
}

func TestALateCoinReplacesTheAnchorsClaim(t *testing.T) {
	w := newWorld(t)
	w.chain.SetFeeRate(ln.MinFeeRate)
	first, second := w.bob.offer(100_000, 10).reveal(), w.bob.offer(300_000, 10).reveal()
	coins := w.alice.free
	w.alice.free = nil
	w.bob.watch(w.bob.latest())
	w.alice.close()
	w.mine(1)
	cheap := w.alice.sent[len(w.alice.sent)-1]
	require.Len(t, cheap.TxIn, 2)
	w.alice.closer.state.Asking++
	w.alice.closer.Grant(coins[:1], w.height())
	w.alice.act()
	w.mine(1)
	w.bob.expectPaid(first, second)
}

func TestCoinsAreNotReleasedUnderAGrant(t *testing.T) {
	w := newWorld(t)
	w.feeRate = 300
	w.alice.free = nil
	w.alice.receive(4000, coinAmount)
	w.mine(1)
	w.chain.Hold(w.fundings[0].at)
	w.alice.close()
	w.alice.slowWallet = true
	w.chain.SetFeeRate(10 * market)
	w.mine(1)
	require.Len(t, w.alice.needs, 1)
	w.force(w.bob.commitment(0, w.fundings[0]))
	w.mine(10)
	require.Len(t, w.alice.lent, 1)
	w.alice.grant()
	require.Len(t, w.alice.free, 2)
}

func TestLatePreimagesShareOneReplacementABlock(t *testing.T) {
	w := newWorld(t)
	var calm []*payment
	for range 10 {
		calm = append(calm, w.bob.offer(100_000, 30))
	}
	urgent := w.bob.offer(100_000, 5)
	w.alice.close()
	w.mine(1)
	w.alice.sent = nil
	for _, p := range calm[:9] {
		p.reveal()
	}
	require.Len(t, w.alice.sent, 1)
	w.mine(1)
	require.Len(t, w.alice.sent, 2)

	urgent.reveal()
	require.Len(t, w.alice.sent, 3, "this one cannot wait")
	w.settle()
	w.alice.expectGain(aliceStart + 10*100_000 - w.cost(11))
}

func TestFullCommitmentNeedsTwoCoins(t *testing.T) {
	const most = 483
	w := newWorld(t)
	for range most {
		w.alice.offer(5000, 8)
		w.bob.offer(6000, 30+int32(len(w.payments)%7)).reveal()
	}
	w.alice.free = w.alice.free[:2]
	w.alice.close()
	w.mine(9)
	require.Len(t, w.alice.mined(), 2)
	w.settle()
	w.alice.expectGain(aliceStart + most*6000 - w.cost(2*most))
	require.Len(t, w.alice.outcomes, most)
}

// Both sides are honest and either may close, amid candidates, reorgs, restarts and a moving market.
func TestRandomClosesEndFairly(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
			pick := func() *node { return w.nodes()[random.IntN(2)] }
			w.feeRate = 300 + ln.FeeRate(random.IntN(3000))
			for range random.IntN(8) {
				pick().offer(ln.Sat(100_000+random.IntN(2)*50_000), 35+random.Int32N(3))
			}
			for range random.IntN(3) {
				w.splice(ln.Sat(random.IntN(2e6)-1e6), ln.Sat(random.IntN(2e6)-1e6), ln.Sat(500+random.IntN(9000)), 0)
			}
			for _, n := range w.nodes() {
				n.receive(coinAmount, coinAmount, coinAmount, coinAmount)
			}
			w.mine(1)
			for _, n := range w.nodes() {
				n.forgetful = random.IntN(2) == 0
				n.start(n.latest())
			}

			reorgFloor := w.height() // a block that was once FinalDepth deep stays
			for step := range 60 {
				if i := random.IntN(16); step < 15 && i < len(w.payments) {
					w.payments[i].reveal()
				}
				var rival []*wire.MsgTx
				if f := w.fundings[random.IntN(len(w.fundings))]; f.tx != nil {
					rival = append(rival, f.tx, pick().commitment(w.number(), f))[:1+random.IntN(2)]
				} else if random.IntN(2) == 0 {
					rival = append(rival, pick().commitment(w.number(), f))
				}
				w.chain.SetFeeRate(500 + ln.FeeRate(random.IntN(3000)))
				depth := 1 + random.IntN(2)
				if random.IntN(3) > 0 || w.height()-int32(depth) < reorgFloor || w.chain.Reorg(w.tick(), depth, rival...) != nil {
					w.chain.Mine(w.tick())
				}
				reorgFloor = max(reorgFloor, w.height()-chain.FinalDepth+1)
				w.sync()
			}
			w.settle()

			require.Equal(t, w.alice.status.TxID, w.bob.status.TxID)
			due := w.states[w.number()].of
			due[0] -= w.cost(len(w.payments))
			for _, p := range w.payments {
				if p.known {
					due[1-p.from.side] += p.amount
					p.from.expectPaid(p)
				} else {
					due[p.from.side] += p.amount
					p.from.expectFailed(p)
				}
			}
			for _, f := range w.fundings {
				if f.at == w.alice.status.Funding {
					due[0], due[1] = due[0]+f.delta[0], due[1]+f.delta[1]
				}
			}
			w.alice.expectGain(due[0])
			w.bob.expectGain(due[1])
		})
	}
}

func TestAClaimThatIsPassedOverOutbidsALowEstimateLongBeforeItsDeadline(t *testing.T) {
	w := newWorld(t)
	w.feeRate, w.bob.estimate = 300, 3*market/4
	p := w.alice.offer(900_000, 200).reveal()
	w.alice.watch(w.alice.latest())
	w.bob.close()
	w.mine(12)
	w.alice.expectPaid(p)
	require.Less(t, w.bob.fees(), ln.Sat(10_000))
}
