package onchain_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

func TestOpenBugAForceCloseCostsTheHubASmallForward(t *testing.T) {
	t.Parallel()
	twoStages := rig.Options{Features: lnwire.Offered().Without(lnwire.FixedKeys)}
	w := newMixedTown(t, rig.Options{}, twoStages, twoStages)
	w.closeBothEndsOf(500)
	openbugs.ExpectOver(t, "unlisted-12", -w.exported(w.payee.Far)[ledger.Loss], 0, 502_000, "a hub collects every forward that it pays")
}

func TestOpenBugAnInvoiceIsReversedThoughItsPayerHasSucceeded(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	r := w.startRace(w.payer, w.payee)
	w.Must(w.Chain.Submit(r.timeout) == nil, "the timeout is in the mempool")
	w.Mine(int(w.delta()) - 22)
	r.payment.Succeeds()
	w.payee.Wire.Cut()
	r.finish(true)
	status := invoiceOf(w.payee, r.payment).Status
	openbugs.Expect(t, "unlisted-17", status == op.InvoicePaid, "the invoice of a payment that has succeeded is paid", status)
}

// The hub sees the same if its update_fulfill_htlc is lost, and the payer then fails the payment.
func TestOpenBugAPaidInvoiceBecomesUnknownWithNoRestore(t *testing.T) {
	t.Parallel()
	w := newMixedTown(t, rig.Options{}, rig.Options{Features: rig.Standard()}, rig.Options{})
	hub := w.payer.Far
	p := w.payer.Hold(hub, 300_000)
	w.Run()
	w.payer.Out.Hold()
	p.Settle()
	w.Run()
	rig.Equal(w.World, "the invoice", invoiceOf(hub, p).Status, op.InvoicePaid)
	w.closeUnheard(hub)
	w.Mine(10)
	status := invoiceOf(hub, p).Status
	openbugs.Expect(t, "manual-17, unlisted-40", status == op.InvoicePaid, "a paid invoice stays paid", status)
}

// punishesForgotten has the payee publish a commitment that was both signed and revoked in the records that the hub loses.
func (w *town) punishesForgotten(lose func(rig.Disk)) bool {
	old := w.hub.Backup()
	w.payer.Pay(w.payee, stake.Msat()).Succeeds()
	w.Run()
	revoked := w.payee.Commitments()[0]
	w.payee.Pay(w.payer, 2*stake.Msat()).Succeeds()
	w.Run()
	w.payee.Stop()
	lose(old)
	w.force(revoked.Tx)
	w.Advance(time.Minute)
	w.Mine(10)
	return len(w.Chain.Spenders(w.outputOf(revoked.Tx, revoked.ToLocal))) > 0
}

func TestACheatIsPunishedByAHubThatHasOnlyRestarted(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.Must(w.punishesForgotten(func(rig.Disk) { w.hub.Crash() }), "a cheat is punished")
}

func TestOpenBugARestoredHubCannotPunishWhatWasRevokedAfterItsBackup(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	openbugs.Expect(t, "unlisted-2", w.punishesForgotten(w.hub.RollBack), "a cheat is punished")
}

func TestOpenBugAnOverrideThatLosesRevocationsLeavesACheatUnpunished(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	openbugs.Expect(t, "unlisted-6", w.punishesForgotten(w.hub.Override), "a cheat is punished")
}
