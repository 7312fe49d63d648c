package onchain_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

func TestOpenBugAnOldReceiptWithNoTagCollectsFromASecondPayer(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true, HoldFor: time.Minute}, rig.Options{})
	first := w.anotherPayer("first")
	rig.Edit(w.payee.Far.Out, func(m *lnwire.UpdateAddHTLC) { m.Source = ln.SourceTag{} }) // as 0.4.0 does
	status := w.paysASecondTime(first, w.payer, w.hub.Backup())
	openbugs.Expect(t, "restore-7", status == op.PaymentFailed, "one payout collects from one payer", status)
}
