package wallet

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
)

const (
	savings                  = 300_000_000
	swept, sweepLimit ln.Sat = 10_000_000, 5_000
)

func (r *rig) withdrawWithin(key string, limit ln.Sat) *op.Withdrawn {
	r.t.Helper()
	answer := r.group.Ask(&op.Withdraw{Key: key, Script: chaintest.Anyone, Amount: swept, FeeLimit: limit})
	require.IsType(r.t, &op.Withdrawn{}, answer, answer)
	return answer.(*op.Withdrawn)
}

func (r *rig) feesAfter(withdrawals int) ln.Sat {
	v := r.view()
	return savings - ln.Sat(withdrawals)*swept - v.Spendable - v.Pending - v.Reserved
}

// The market stays one step ahead of each bump, so that the bumps are themselves overdue.
func TestUnaskedBumpsKeepToTheFeeLimitInAll(t *testing.T) {
	for _, count := range []int{1, 3} {
		r := funded(t, savings)
		var first ln.Sat
		for i := range count {
			first += r.withdrawWithin(fmt.Sprint(i), sweepLimit).Fee
		}
		for step := range ln.FeeRate(60) {
			r.chain.SetFeeRate(market + (step+1)*(step+1)*market/50)
			r.mine(1)
			r.group.Crash()
			require.LessOrEqual(t, r.feesAfter(count), ln.Sat(count)*sweepLimit)
		}
		require.Greater(t, r.feesAfter(count), first, "it is bumped as far as the limit allows")
	}
}

func TestABumpThatOutlastsItsWithdrawalKeepsToItsLimit(t *testing.T) {
	r := funded(t, savings)
	sent := r.withdrawWithin("k", sweepLimit)
	r.chain.SetFeeRate(2 * market)
	r.mine(bumpAfter)
	require.Len(t, r.chain.Mempool(), 2)
	r.chain.Hold(r.w.published[len(r.w.published)-1].tx.TxIn[0].PreviousOutPoint)
	r.chain.SetFeeRate(market)
	r.mine(1)
	r.chain.SetFeeRate(100 * market)
	r.mine(10)
	require.True(t, r.mined(sent.TxID))
	require.Len(t, r.chain.Mempool(), 1)
	require.LessOrEqual(t, r.feesAfter(1), sweepLimit)
}

func TestAFeeLimitHoldsUpNeitherAnAskedBumpNorAnotherWithdrawal(t *testing.T) {
	for name, free := range map[string]func(*rig, *op.Withdrawn){
		"asked": func(r *rig, sent *op.Withdrawn) { r.bump(sent.TxID, 0) },
		"another": func(r *rig, _ *op.Withdrawn) {
			r.chain.SetFeeRate(10 * market)
			r.withdrawWithin("other", 0)
			r.chain.SetFeeRate(80 * market)
		},
	} {
		r := funded(t, savings)
		sent := r.withdrawWithin("k", sweepLimit)
		r.chain.SetFeeRate(80 * market)
		r.mine(10)
		require.Equal(t, sent.Fee, r.feesAfter(1), name)
		free(r, sent)
		r.mine(bumpAfter + 1)
		require.True(t, r.mined(sent.TxID), name)
	}
}

func TestALimitThatIsUsedUpOutlastsARestart(t *testing.T) {
	fee := funded(t, savings).withdrawWithin("quote", 0).Fee
	r := funded(t, savings)
	r.withdrawWithin("k", fee)
	r.group.Crash()
	r.chain.SetFeeRate(2 * market)
	r.mine(10)
	require.Equal(t, fee, r.feesAfter(1))
}

func TestOnlyAReservationThatNeedsTheChangeHasItBumpedPastTheLimit(t *testing.T) {
	for name, c := range map[string]struct {
		asks   []ln.Sat
		bumped bool
	}{
		"needs the change":     {[]ln.Sat{2_000_000}, true},
		"makes do with less":   {[]ln.Sat{2_000_000, 100_000}, false},
		"needs more than that": {[]ln.Sat{2 * savings}, false},
	} {
		r := funded(t, savings, 1_000_000)
		sent := r.withdrawWithin("k", sweepLimit)
		r.chain.SetFeeRate(80 * market)
		r.mine(10)
		served := false
		for range 8 {
			r.do(func() {
				for _, amount := range c.asks {
					_, err := r.w.Reserve("splice", Need{Amount: amount, FeeRate: market})
					served = served || err == nil
				}
			})
			r.mine(1)
			if served {
				break
			}
		}
		require.Equal(t, c.bumped, r.mined(sent.TxID), name)
		require.Equal(t, c.bumped || len(c.asks) > 1, served, name)
		if !c.bumped {
			require.Len(t, r.chain.Mempool(), 1, name)
		}
	}
}

func TestAReservationThatAYoungCoinWillMeetPassesNoLimit(t *testing.T) {
	r := funded(t, savings)
	sent := r.withdrawWithin("k", sweepLimit)
	r.chain.SetFeeRate(80 * market)
	r.mine(10)
	r.pay(3_000_000)
	r.mine(1)
	r.do(func() {
		_, err := r.w.Reserve("splice", Need{Amount: 2_000_000, FeeRate: market})
		require.NotNil(t, err)
	})
	r.mine(5)
	require.False(t, r.mined(sent.TxID))
}

func TestAReservationDoesNotWaitForTheCoinThatItHolds(t *testing.T) {
	r := funded(t, savings, 1_000_000)
	sent := r.withdrawWithin("k", sweepLimit)
	r.chain.SetFeeRate(80 * market)
	r.mine(10)
	require.Equal(t, []ln.Sat{1_000_000}, r.reserve("splice", Need{Amount: 500_000}))
	r.do(func() {
		_, err := r.w.Reserve("splice", Need{Amount: 500_000})
		require.NotNil(t, err)
	})
	r.mine(2)
	require.True(t, r.mined(sent.TxID))
}
