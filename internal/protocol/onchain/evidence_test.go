package onchain

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
)

func TestVoidedTimeoutsNeverPayOverTwiceAFlatMarket(t *testing.T) {
	for _, forgetful := range []bool{false, true} {
		t.Run(map[bool]string{false: "running", true: "restarting"}[forgetful], func(t *testing.T) {
			w := newWorld(t)
			w.alice.forgetful = forgetful
			w.alice.receive(slices.Repeat([]ln.Sat{coinAmount}, maxParts)...)
			w.mine(1)
			payments := contestedTimeouts(w, 130)
			for range 12 {
				w.voidTimeouts()
				w.mine(1)
			}
			w.mine(12)
			require.Len(t, w.alice.outcomes, len(payments))
			for _, r := range w.alice.mined() {
				require.LessOrEqual(t, r.Fee, (2*market).Fee(weightOf(r.Tx))*101/100)
			}
		})
	}
}

// nap has the node miss some blocks, and then run at the tip.
func (n *node) nap(blocks int, meanwhile, then ln.FeeRate) {
	n.offline = true
	n.chain.SetFeeRate(meanwhile)
	n.mine(blocks)
	n.chain.SetFeeRate(then)
	n.offline = false
	n.sync()
}

func TestTwoSpikesAWeekApartAreNoDearWeek(t *testing.T) {
	const balance ln.Sat = 60_000
	w := closeOnSleeper(t, balance)
	w.bob.nap(1, market, spike)
	w.bob.nap(1000, ln.SatPerVByte(30), spike)
	w.chain.SetFeeRate(market)
	w.settle()
	require.LessOrEqual(t, w.bob.fees(), balance/20)
}

func TestADailyRunPunishesWhateverItsEstimate(t *testing.T) {
	const delay, day = 2016, 144
	w := newWorld(t)
	w.bob.party.Delay = delay
	w.alice.offer(100_000, 8).fulfil()
	w.alice.watch(w.alice.latest())
	w.alice.estimate = ln.MinFeeRate
	w.force(w.bob.commitment(0, w.fundings[0]))
	dear := ln.SatPerVByte(50)
	for range delay/day - 1 {
		w.alice.nap(day, dear, dear)
	}
	outputs := w.alice.closer.state.Outputs
	require.NotZero(t, outputs[slices.IndexFunc(outputs, func(o output) bool { return o.Role == roleTheirDelayed })].SpentAt)
}

func TestAClaimWithMostOfItsWindowLeftPaysTheEstimate(t *testing.T) {
	w := newWorld(t)
	w.windowed = true
	w.alice.offer(60_000, 5).reveal()
	w.bob.watch(w.bob.latest())
	w.force(w.alice.commitment(1, w.fundings[0]))
	w.bob.nap(40, market, market)
	w.mine(1)
	require.Len(t, w.bob.mined(), 2)
	for _, r := range w.bob.mined() {
		require.Less(t, r.Fee, (3 * market / 2).Fee(weightOf(r.Tx)))
	}
}

func TestAClaimFollowsTheHigherOfTwoEstimatesWithinATwentieth(t *testing.T) {
	for _, dearest := range []ln.FeeRate{ln.SatPerVByte(40), ln.SatPerVByte(5000)} {
		t.Run(fmt.Sprint(dearest), func(t *testing.T) {
			const amount ln.Sat = 200_000
			w := newWorld(t)
			w.windowed = true
			w.alice.offer(amount, 100).reveal()
			w.bob.watch(w.bob.latest())
			w.bob.estimate, w.bob.dearest, w.bob.offline = ln.MinFeeRate, dearest, true
			w.force(w.alice.commitment(1, w.fundings[0]))
			for range 2 {
				w.bob.nap(10, ln.SatPerVByte(40), ln.SatPerVByte(40))
			}
			w.mine(1)
			require.LessOrEqual(t, w.bob.feeOfClaim(amount), amount/20)
			require.Len(t, w.bob.mined(), 2, "the claim and the balance's sweep")
			require.LessOrEqual(t, w.bob.fees()-w.bob.feeOfClaim(amount), amount/20)
		})
	}
}

func TestASleepersClaimPassesATwentiethOnceBlocksHaveRefutedTheLowerEstimate(t *testing.T) {
	const amount ln.Sat = 120_000
	market := ln.SatPerVByte(150)
	for _, dearest := range []ln.FeeRate{market, ln.SatPerVByte(5000)} {
		t.Run(fmt.Sprint(dearest), func(t *testing.T) {
			w := newWorld(t)
			w.windowed = true
			w.alice.offer(amount, 100).reveal()
			w.bob.watch(w.bob.latest())
			w.bob.estimate, w.bob.dearest, w.bob.offline = ln.MinFeeRate, dearest, true
			w.force(w.alice.commitment(1, w.fundings[0]))
			for range 3 {
				w.bob.nap(24, market, market)
			}
			w.mine(1)
			require.Len(t, w.bob.mined(), 1)
			require.LessOrEqual(t, w.bob.fees(), amount/5)
		})
	}
}

func TestASmallOutputIsGivenUpOnTimeHoweverBlocksArrive(t *testing.T) {
	for name, step := range map[string]int{"one by one": 1, "a day's at once": 144} {
		t.Run(name, func(t *testing.T) {
			w, rate := newWorld(t), ln.SatPerVByte(5)
			w.chain.SetFeeRate(rate)
			p := w.alice.offer(1500, 18)
			w.alice.close()
			w.mineTo(int32(p.expiry))
			require.Equal(t, Ours, w.alice.status.Kind)
			for end := int32(p.expiry) + patience; w.height() < end+chain.FinalDepth; {
				require.False(t, w.alice.status.Settled && w.height() < end, "it waits for lower fees")
				w.alice.nap(step, rate, rate)
			}
			require.True(t, w.alice.status.Settled)
			for w.height() < w.alice.status.Height+wordPatience {
				w.alice.nap(step, rate, rate)
			}
			require.True(t, w.alice.status.Finished)
		})
	}
}
