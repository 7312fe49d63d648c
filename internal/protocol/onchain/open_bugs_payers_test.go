package onchain_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestOpenBugAnOldReceiptWithNoTagCollectsFromASecondPayer(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true, HoldFor: time.Minute}, rig.Options{})
	first := w.anotherPayer("first")
	rig.Edit(w.payee.Far.Out, func(m *lnwire.UpdateAddHTLC) { m.Source = ln.SourceTag{} }) // as 0.4.0 does
	status := w.paysASecondTime(first, w.payer, w.hub.Backup())
	openbugs.Expect(t, "restore-7", status == op.PaymentFailed, "one payout collects from one payer", status)
}

func TestOpenBugAPayeeThatForgetsItsReceiptsEarlyCostsARestoredHubAForward(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	old := w.hub.Backup()
	p := w.settledBehindThePayersBack()
	w.closeByAgreement()
	w.Mine(130)
	rig.Edit(w.payee.Out, func(m *lnwire.PaidHTLCs) { m.HTLCs, m.Received, m.Sources = nil, nil, nil }) // as 0.4.0 does by now
	w.hub.RollBack(old)
	w.hub.Recover()
	w.payee.Wire.Connect()
	w.payer.Wire.Connect()
	w.mineUntil(1000, func() bool { return w.status(w.payer, p) != op.PaymentPending })
	status := w.status(w.payer, p)
	openbugs.Expect(t, "backups-8", status == op.PaymentSucceeded, "the hub collects what it has paid", status)
}

func TestOpenBugAPeerThatGivesNoRanksHasTheWrongHTLCOfACloseCollected(t *testing.T) {
	t.Parallel()
	_, refused := twoHTLCsInAClose(t, 190, func(m *lnwire.PaidHTLCs) { m.Offered, m.Ranks = nil, nil }) // as 0.4.0 does
	openbugs.Expect(t, "unlisted-7", refused == op.PaymentFailed, "a refused payer is refunded", refused)
}
