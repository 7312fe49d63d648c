package onchain_test

import (
	"testing"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
)

func TestOpenBugATinyDelayedRefundKeepsACheatsCloseOpen(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.openCandidates(1)
	old, amounts := w.revokeDelayed(1, 50_000, 360)
	w.Chain.SetFeeRate(ln.SatPerVByte(10))
	w.mineTo(w.mineOn(old[0]) + refundDelay + 2*144)
	w.requirePunished(w.outputOf(old[0].Tx, amounts[0]))
	status := w.payer.Far.View().Status
	openbugs.Expect(t, "trefund-1", status == op.ChannelClosed, "a close ends once all that is worth a fee has been swept", status)
}
