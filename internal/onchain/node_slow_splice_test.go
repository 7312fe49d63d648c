package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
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
