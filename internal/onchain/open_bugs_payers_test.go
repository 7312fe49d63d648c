package onchain_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ledger"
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

func TestOpenBugALostForwardThatWasDustHasNoRow(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	old := w.hub.Backup()
	p, _ := w.hold(300)
	w.payer.Wire.Cut()
	w.settleHeld(p)
	w.hub.RollBack(old)
	w.hub.Recover()
	w.Heal()
	w.Mine(10)
	rows := w.exported(w.payer.Far)
	openbugs.Expect(t, "unlisted-37", rows[ledger.Loss]+rows[ledger.PossibleLoss] < 0, "the export shows the forward that the hub has lost", rows)
}
