package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/op"
)

// retryLateInvoice restores the payer, and repeats a payment whose payee's clock is ten minutes ahead.
func (w *town) retryLateInvoice(old rig.Disk, p *rig.Payment) op.PaymentStatus {
	pay := *p.Request.(*op.Pay)
	pay.Issued = w.Now().Add(10 * time.Minute).Unix()
	w.payer.RollBack(old)
	w.payer.Recover()
	w.Heal()
	w.Sim.Skip(time.Minute)
	return rig.Ask[op.Payment](w.payer.Node, &pay).Status
}

func TestARetryOfAPaymentThatThePeerNamesIsUnknownWhateverItsInvoicesDate(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	old := w.payer.Backup()
	p, _ := w.hold(stake)
	require.Equal(t, op.PaymentUnknown, w.retryLateInvoice(old, p))
	p.Settle()
	w.Mine(20)
	require.NotEqual(t, op.PaymentFailed, w.status(w.payer, p))
}

func TestOpenBugARetryOfAFinishedPaymentFailsIfItsInvoiceIsDatedAfterTheRestore(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	old := w.payer.Backup()
	p := w.payer.Pay(w.payee, stake.Msat())
	p.Succeeds()
	w.Run()
	status := w.retryLateInvoice(old, p)
	openbugs.Expect(t, "dates-1", status != op.PaymentFailed, "a payment that was made does not read as failed", status)
}
