package onchain

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

const spike ln.FeeRate = 500_000

// closeOnSleeper has alice close while bob, who has that balance, is off.
func closeOnSleeper(t *testing.T, balance ln.Sat) *world {
	w := newWorld(t)
	w.states[0].of = [2]ln.Sat{aliceStart + bobStart - balance, balance}
	w.bob.watch(w.bob.latest())
	w.bob.offline = true
	w.force(w.alice.commitment(0, w.fundings[0]))
	return w
}

func TestNoBalanceIsGivenUpOnOneReadingOfTheMarket(t *testing.T) {
	for name, balance := range map[string]ln.Sat{"worth its fee in any calm": 20_000, "worth it only in this one": 2000} {
		t.Run(name, func(t *testing.T) {
			w := closeOnSleeper(t, balance)
			w.mine(patience + 2*ForgetDepth)
			w.chain.SetFeeRate(spike)
			w.bob.offline = false
			w.sync()
			require.False(t, w.bob.status.Settled)
			w.chain.SetFeeRate(market)
			w.settle()
			w.bob.expectGain(balance)
		})
	}
}

func TestABalanceOutlastsWeeksOfHighFees(t *testing.T) {
	const balance ln.Sat = 20_000
	w := closeOnSleeper(t, balance)
	w.chain.SetFeeRate(spike)
	w.bob.offline = false
	w.mine(patience + 2*ForgetDepth)
	require.False(t, w.bob.status.Settled)
	w.chain.SetFeeRate(market)
	w.settle()
	w.bob.expectGain(balance)
}

func TestAChannelStaysClosedWhileItClaimsWhatItHadGivenUp(t *testing.T) {
	w := closeOnSleeper(t, 1200)
	w.chain.SetFeeRate(spike)
	w.bob.offline = false
	for range patience + 2*ForgetDepth {
		if w.mine(1); w.bob.status.Settled {
			break
		}
	}
	require.True(t, w.bob.status.Settled)
	w.chain.SetFeeRate(ln.MinFeeRate)
	for range ForgetDepth {
		w.mine(1)
		require.True(t, w.bob.status.Settled)
		require.False(t, w.bob.status.Finished, "the claim is watched like any other")
	}
	w.settle()
	w.bob.expectGain(1200)
}

func TestASweepWaitsOutASpike(t *testing.T) {
	const balance ln.Sat = 500_000
	t.Run("that passes", func(t *testing.T) {
		w := closeOnSleeper(t, balance)
		w.mine(1000)
		w.chain.SetFeeRate(spike)
		w.bob.offline = false
		w.sync()
		w.mine(100)
		w.chain.SetFeeRate(market)
		w.settle()
		w.bob.expectGain(balance)
		require.Less(t, w.bob.fees(), balance/50)
	})
	t.Run("but not a market that stays dear", func(t *testing.T) {
		w := closeOnSleeper(t, balance)
		w.chain.SetFeeRate(20_000)
		w.bob.offline = false
		w.settle()
		w.bob.expectGain(balance)
	})
}

func TestALaterClaimDoesNotPayForAMinedBatch(t *testing.T) {
	for name, gap := range map[string]int{"long after": 7, "in the next block": 1} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			for range 30 {
				w.bob.offer(40_000, 60).reveal()
			}
			last := w.bob.offer(120_000, 60)
			w.alice.close()
			w.mine(1)
			w.alice.offline = true
			w.mine(gap)
			require.True(t, w.alice.closer.Fulfil(last.id, last.preimage))
			w.alice.offline = false
			w.sync()
			claim := w.alice.sent[len(w.alice.sent)-1]
			require.Len(t, claim.TxIn, 2)
			require.InEpsilon(t, int64(market.Fee(weightOf(claim))), int64(w.feeOf(claim)), 0.03)
		})
	}
}

func TestAParkedCommitmentIsPaidFor(t *testing.T) {
	// Each returns the number of a commitment of alice's that lacks the HTLC, and bob's snapshot.
	for name, prepare := range map[string]func(w *world) (parked int, s *Snapshot){
		"the next one": func(w *world) (int, *Snapshot) {
			w.alice.offer(900_000, 18).fulfil()
			return 2, w.bob.at(1, 1, 2)
		},
		"a revoked one": func(w *world) (int, *Snapshot) {
			w.alice.offer(900_000, 18).reveal()
			return 0, w.bob.latest()
		},
		"a revoked one with no anchor of ours": func(w *world) (int, *Snapshot) {
			w.states[0].of = [2]ln.Sat{aliceStart + bobStart, 0}
			w.alice.offer(900_000, 18).reveal()
			return 0, w.bob.latest()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.feeRate = 300
			number, s := prepare(w)
			parked := w.alice.commitment(number, w.fundings[0])
			require.NoError(t, w.chain.Submit(parked))
			w.bob.start(s)
			w.bob.act()
			require.Contains(t, w.bob.closer.Contested(), w.fundings[0].at)
			w.bob.closer.Overhear(parked)
			w.bob.act()
			w.mine(1)
			require.Equal(t, parked.TxHash(), w.bob.status.TxID)
		})
	}
}

func TestAPeerCannotNameTheFeeOfOurClaim(t *testing.T) {
	const amount ln.Sat = 3_000_000
	for name, coinsAfter := range map[string]int{"coins at hand": 0, "coins a little later": 4} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			p := w.bob.offer(amount, 18).reveal()
			p.prepaid, w.alice.keepsReserve = amount/2, true
			coins := w.alice.free[:1]
			if w.alice.free = coins; coinsAfter > 0 {
				w.alice.free = nil
			}
			w.alice.close()
			w.mine(coinsAfter)
			w.alice.free = coins
			w.settle()
			w.alice.expectGain(aliceStart + amount - w.cost(1))
			require.Less(t, w.alice.fees(), ln.Sat(5000))
		})
	}
}

func TestACloseThatCostsMoreThanItsStakeSaysSo(t *testing.T) {
	w := newWorld(t)
	w.feeRate = 300
	w.states[0].of = [2]ln.Sat{aliceStart + bobStart, 0}
	w.alice.offer(3000, 18).reveal()
	w.bob.close()
	require.True(t, w.bob.status.Outpriced)
	require.Empty(t, w.bob.lent)
}

func TestACommitmentThatThePeerHasBloatedIsPaidForInTheLastBlocks(t *testing.T) {
	w := newWorld(t)
	w.feeRate = 300
	w.states[0].of = [2]ln.Sat{aliceStart + bobStart, 0}
	p := w.alice.offer(100_000, 18).reveal()
	for range 400 {
		w.alice.offer(600, 500)
	}
	w.bob.close()
	w.mine(5)
	require.Empty(t, w.bob.lent, "half of the stake does not pay the market")
	w.mineTo(int32(p.expiry))
	require.Equal(t, p.amount, w.bob.status.Pending)
	require.Len(t, w.bob.mined(), 2)
}

func TestAPenaltyOutbidsTheCheatsUnminedClaim(t *testing.T) {
	w := newWorld(t)
	p := w.bob.offer(50_000, 1)
	p.fulfil()
	w.alice.watch(w.alice.latest())
	w.alice.offline = true
	w.chain.SetFeeRate(750)
	w.bob.start(w.bob.at(1, 1))
	w.bob.act()
	w.mine(1)
	timeout := w.bob.sent[len(w.bob.sent)-1]
	require.Len(t, timeout.TxIn, 2)
	w.bob.offline = true
	w.chain.SetFeeRate(market)

	w.alice.offline = false
	w.sync()
	w.mine(4)
	require.False(t, w.chain.Output(timeout.TxIn[0].PreviousOutPoint).Unspent)
}

// pinPenalty has Bob cheat, and lets his delay pass. His claim pays 200 sat/vB and is not mined, as one of 50 kvB at 1 sat/vB would not be.
func (w *world) pinPenalty() *wire.MsgTx {
	w.alice.watch(w.alice.latest())
	w.alice.offline = true
	w.chain.SetFeeRate(ln.MinFeeRate)
	w.bob.start(w.bob.at(1, 1))
	w.bob.act()
	w.bob.offline = true
	w.mine(1)
	w.chain.SetFeeRate(ln.SatPerVByte(200))
	w.bob.offline = false
	w.sync()
	pin := w.bob.sent[len(w.bob.sent)-1]
	require.Greater(w.t, w.feeOf(pin), ln.Sat(50_000))
	w.chain.Hold(pin.TxIn[1].PreviousOutPoint)
	w.bob.offline = true
	w.chain.SetFeeRate(market)

	w.alice.offline = false
	for range int(w.alice.latest().Them.Delay) + 10 {
		w.sync()
		w.alice.closer.Overhear(pin)
		w.mine(1)
	}
	return pin
}

func TestAPenaltyWaitsOutAClaimThatIsDearToReplace(t *testing.T) {
	for name, add := range map[string]func(w *world){
		"timeout": func(w *world) { w.bob.offer(900_000, 1).fulfil() },
		"success": func(w *world) {
			w.alice.offer(900_000, 30).reveal()
			w.advance()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			add(w)
			pin := w.pinPenalty()
			w.mine(penaltyPatience)
			require.True(t, w.alice.status.HeldUp)
			w.chain.Release(pin.TxIn[1].PreviousOutPoint)
			w.mine(3)
			require.Less(t, w.alice.fees(), ln.Sat(20_000))
			require.False(t, w.chain.Output(wire.OutPoint{Hash: pin.TxHash()}).Unspent, "its output is punished")
			require.GreaterOrEqual(t, w.alice.gained(), aliceStart+bobStart-w.cost(1))
		})
	}
}

func TestPenaltiesOnHTLCsWaitOutASpike(t *testing.T) {
	w := newWorld(t)
	var paid []*payment
	for range 40 {
		paid = append(paid, w.bob.offer(17_000, 500))
	}
	revoked := w.bob.commitment(w.number(), w.fundings[0])
	for _, p := range paid {
		p.fulfil()
	}
	w.alice.watch(w.alice.latest())
	require.NoError(t, w.chain.Submit(revoked))
	w.alice.offline = true
	w.mine(1)
	w.chain.SetFeeRate(ln.SatPerVByte(50))
	w.alice.offline = false
	w.mine(20)
	w.chain.SetFeeRate(ln.SatPerVByte(5))
	w.mine(3)
	require.Equal(t, aliceStart+bobStart-w.cost(40), w.alice.gained())
	require.Less(t, w.alice.fees(), ln.Sat(40*1500+30_000))
}

func TestACommitmentStaysOffAFundingThatIsNotMined(t *testing.T) {
	for name, inFlight := range map[string]bool{"with nothing in flight": false, "but not with a payment": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			if inFlight {
				w.bob.offer(100_000, 500).reveal()
			}
			s := w.alice.latest()
			s.Fundings[0].ConfirmedAt = 0
			w.alice.start(s)
			w.alice.act()
			w.mine(fundingPatience - 1)
			require.Equal(t, inFlight, len(w.alice.sent) > 0)
			w.mine(2)
			require.Equal(t, Ours, w.alice.status.Kind)
		})
	}
}

func TestAParkedRevokedCommitmentIsPunishedWithNoCoin(t *testing.T) {
	w := newWorld(t)
	w.feeRate, w.bob.free = 300, nil
	w.alice.offer(900_000, 18).reveal()
	parked := w.alice.commitment(0, w.fundings[0])
	require.NoError(t, w.chain.Submit(parked))
	w.bob.close()
	w.bob.closer.Overhear(parked)
	w.bob.act()
	w.mine(1)
	require.Equal(t, Revoked, w.bob.status.Kind)
}

// The penalty on what little Alice had could pay for her commitment, but not for the splice under it.
func TestAParkedRevokedCommitmentOnACheapSpliceIsPaidFor(t *testing.T) {
	w := newWorld(t)
	w.feeRate = 300
	w.chain.SetFeeRate(ln.SatPerVByte(5))
	f := w.splice(0, 0, 7000, 200)
	w.fundings = append(w.fundings, f)
	w.states[0].of = [2]ln.Sat{11_000, aliceStart + bobStart - 11_000}
	w.advance().of = [2]ln.Sat{aliceStart, bobStart}
	w.alice.offer(800_000, 18).reveal()
	parked := w.alice.commitment(0, f)
	require.NoError(t, w.chain.Submit(f.tx))
	require.NoError(t, w.chain.Submit(parked))
	w.bob.censor = func(tx *wire.MsgTx) bool { return w.chain.Submit(tx) != nil }
	w.bob.close()
	w.bob.closer.Overhear(parked)
	w.bob.act()
	w.mine(1)
	require.Equal(t, Revoked, w.bob.status.Kind)
}

func TestASmallPaymentPutsNoBalanceInAHurry(t *testing.T) {
	w := newWorld(t)
	w.feeRate = 300
	w.states[0].of = [2]ln.Sat{400_000, aliceStart + bobStart - 400_000}
	p := w.alice.offer(50_000, 18).reveal()
	for range 480 {
		w.alice.offer(600, 500)
	}
	w.chain.SetFeeRate(ln.SatPerVByte(30))
	w.bob.close()
	w.mineTo(int32(p.expiry))
	require.Less(t, w.bob.fees(), ln.Sat(300_000))
}
