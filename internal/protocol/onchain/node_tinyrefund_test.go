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
