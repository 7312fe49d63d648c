package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/op"
)

func TestOpenBugACopyRefundsAForwardWhosePreimageOnlyTheLostStateHad(t *testing.T) {
	t.Parallel()
	w, p, old, release := copiedMidway(t, rig.Options{Alone: true}, "parked")
	w.payer.Wire.Cut()
	release()
	w.Advance(3 * time.Second)
	p.Settle()
	w.Advance(time.Minute)
	require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
	w.hub.RestoreCopy(old)
	w.Heal()
	w.Mine(320)
	openbugs.Expect(t, "leads-7", w.status(w.payer, p) != op.PaymentFailed, "a forward that its payee was paid is not refunded")
}

func TestOpenBugAPaymentThatWasRetriedAfterTheCopyReadsFailed(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	w.payee.Wire.Cut()
	p := w.payer.Pay(w.payee, stake.Msat())
	p.Fails(op.PeerOffline)
	disk := w.payer.Backup()
	w.Heal()
	retry := w.payer.Call(p.Request)
	w.Run()
	require.Equal(t, op.PaymentSucceeded, rig.Answer[op.Payment](w.World, retry).Status)
	w.payer.RestoreCopy(disk)
	w.Heal()
	w.Mine(6)
	openbugs.Expect(t, "operator-4", w.status(w.payer, p) != op.PaymentFailed, "a payment that was made does not read as failed")
}
