package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

func TestATinyDelayedRefundDoesNotKeepACheatsCloseOpen(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.openCandidates(1)
	old, amounts := w.revokeDelayed(1, 50_000, 360)
	w.Chain.SetFeeRate(ln.SatPerVByte(10))
	w.mineTo(w.mineOn(old[0]) + refundDelay + 2*144)
	w.requirePunished(w.outputOf(old[0].Tx, amounts[0]))
	require.Equal(t, op.ChannelClosed, w.payer.Far.View().Status, "a close ends once all that is worth a fee has been swept")
}

func TestACheatsCloseEndsWhileFeesAreHighAndItsRefundIsPunishedOnceTheyFall(t *testing.T) {
	t.Parallel()
	for amount, market := range map[ln.Sat]float64{900: 10, 4000: 60} {
		w := newTown(t)
		w.openCandidates(1)
		old, amounts := w.revokeDelayed(1, amount)
		w.Chain.SetFeeRate(ln.SatPerVByte(market))
		mined := w.mineOn(old[0])
		w.Chain.SetMempoolMinFee(ln.SatPerVByte(market))
		w.mineTo(mined + refundDelay + 2*144)
		small := w.outputOf(old[0].Tx, amounts[0])
		require.Nil(t, w.minedTaker(small))
		require.Equal(t, op.ChannelClosed, w.payer.Far.View().Status)
		w.exported(w.payer.Far)
		w.hub.Crash()
		w.Chain.SetFeeRate(ln.SatPerVByte(1))
		w.Chain.SetMempoolMinFee(0)
		w.Mine(10)
		w.requirePunished(small)
		w.exported(w.payer.Far)
	}
}
