package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

// closeOnSlowSplice has the payee force-close on a splice of its own, which the market has left behind.
func (w *town) closeOnSlowSplice(market ln.FeeRate) {
	w.spliceIn(op.SpliceNow)
	w.hub.Stop()
	w.Chain.SetFeeRate(market)
	w.Mine(10)
	w.forceClose(w.payee)
}

func TestACloseWithNoHTLCPaysForASlowSplice(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.closeOnSlowSplice(ln.SatPerVByte(20))
	w.Mine(8)
	w.closedBy(w.payee)
	w.Heal()
	w.balance(gains{})
}

func TestACloseThatLongWaitsForASpliceHasAnAlarm(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.closeOnSlowSplice(ln.SatPerVByte(2000))
	w.Mine(143)
	require.Empty(t, w.payee.View().Alarm)
	require.Zero(t, lent(w.payee.Node), "it waits out the spike")
	w.Mine(1)
	require.Contains(t, w.payee.View().Alarm, "not being mined")
}

// closeSlowly has the market leave a cooperative close behind.
func (w *town) closeSlowly(market ln.FeeRate) {
	w.Chain.SetFeeRate(ln.SatPerVByte(20))
	w.Mine(1)
	w.payee.Call(&op.Close{Channel: w.payee.Alias})
	w.Advance(time.Minute)
	require.NotZero(w.t, w.payee.View().ClosingTx)
	w.Chain.SetFeeRate(market)
}

func TestACooperativeCloseThatTheMarketLeavesBehindGetsOneChild(t *testing.T) {
	t.Parallel()
	for name, hubGone := range map[string]bool{"from the opener": false, "or from the other end": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			w.closeSlowly(ln.SatPerVByte(30))
			if hubGone {
				w.hub.Stop()
			}
			w.Mine(143)
			require.Len(t, w.Chain.Mempool(), 1)
			w.payee.Crash()
			w.Mine(map[bool]int{false: 2, true: 8}[hubGone])
			require.Len(t, w.Chain.Block(w.height()).Txs[1:], 2)
			require.Equal(t, w.opening[w.payee.Node] > w.shown(w.payee), hubGone)
			w.Heal()
			w.balance(gains{})
			w.exported(w.payee)
			w.exported(w.payee.Far)
		})
	}
}

func TestACloseThatIsSignedAgainInVainStillGetsItsChild(t *testing.T) {
	t.Parallel()
	for _, reconnections := range []int{1, 7} {
		w := newTown(t)
		w.closeSlowly(ln.SatPerVByte(30))
		w.Mine(143)
		w.Chain.Hold(w.payee.View().Funding)
		w.Mine(2)
		require.Len(t, w.Chain.Mempool(), 2, "the close and its child")
		first := w.payee.View().ClosingTx
		for n := range reconnections {
			w.Chain.SetFeeRate(ln.SatPerVByte(35) + ln.FeeRate(n)*ln.SatPerVByte(2))
			w.payee.Crash()
			w.Heal()
			w.Run()
		}
		require.NotEqual(t, first, w.payee.View().ClosingTx)
		w.Chain.Release(w.payee.View().Funding)
		w.Mine(200)
		require.Empty(t, w.Chain.Mempool())
		require.Equal(t, op.ChannelClosed, w.payee.View().Status)
		w.balance(gains{})
		w.exported(w.payee)
		w.exported(w.payee.Far)
	}
}

func TestForcingACloseThatStaysUnminedKeepsItsAlarm(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.closeSlowly(ln.SatPerVByte(2000))
	w.Mine(144)
	w.forceClose(w.payee)
	w.Mine(1)
	require.Len(t, w.Chain.Mempool(), 1, "no child pays for a spike")
	require.Contains(t, w.payee.View().Alarm, "not being mined")
}

func TestOneSpikeAfterAWeekOffDoesNotBumpACooperativeClose(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.closeSlowly(ln.SatPerVByte(30))
	w.hub.Stop()
	w.payee.Stop()
	w.Mine(1000)
	w.Chain.SetFeeRate(ln.SatPerVByte(190))
	w.payee.Restart()
	w.Advance(time.Minute)
	require.Len(t, w.Chain.Mempool(), 1, "the close has no child")
	w.Mine(3 * 144)
	require.Empty(t, w.Chain.Mempool(), "a market that stays dear is paid")
}
