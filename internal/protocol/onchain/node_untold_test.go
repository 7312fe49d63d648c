package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAnInvoiceThatALostStateMayHaveAnsweredIsUnknown(t *testing.T) {
	t.Parallel()
	settle, cancel, nothing := (*rig.Payment).Settle, (*rig.Payment).Cancel, func(*rig.Payment) {}
	for name, c := range map[string]struct {
		amount      ln.Sat
		lost, since func(*rig.Payment)
	}{
		"dust is cancelled, and then settled": {200, cancel, settle},
		"it is cancelled, and then settled":   {stake, cancel, settle},
		"it is settled, and then cancelled":   {stake, settle, cancel},
		"it is settled, and then left":        {stake, settle, nothing},
	} {
		for how, restore := range restores {
			t.Run(name+", on a "+how, func(t *testing.T) {
				t.Parallel()
				w := newPhoneTown(t)
				p, expiry := w.hold(c.amount)
				disk := w.payee.Backup()
				c.lost(p)
				w.Run()
				require.NotNil(t, p.Answer)
				restore(w.payee.Node, disk)
				c.since(p)
				w.Run()
				w.payee.Crash()
				w.Heal()
				w.Mine(int(expiry-w.height()) + 6)
				require.Equal(t, op.InvoiceUnknown, invoiceOf(w.payee, p).Status)
				require.Equal(t, op.Conflict, rig.Ask[op.Error](w.payee.Node, &op.CancelInvoice{Hash: p.Preimage.Hash()}).Code)
				w.exported(w.payee)
			})
		}
	}
}

func TestAnInvoiceIsUnknownOnceACloseProvesTheDiskOld(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	p, _ := w.hold(200)
	disk := w.payee.Backup()
	p.Cancel()
	require.NotNil(t, p.Failure())
	w.payee.Restore(disk)
	p.Settle()
	w.Run()
	w.forceClose(w.payee.Far)
	w.Mine(1)
	require.Equal(t, op.InvoiceUnknown, invoiceOf(w.payee, p).Status)
}

func TestAnInvoiceThatIsSettledAfterAPlainRestartIsPaid(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	p, _ := w.hold(stake)
	w.payee.Crash()
	p.Settle()
	w.Run()
	w.Heal()
	p.Succeeds()
	disk := w.payee.Backup()
	w.payer.Pay(w.payee, 1000).Succeeds()
	w.payee.Restore(disk)
	w.Heal()
	w.Mine(6)
	require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status, "and a later restore does not doubt it")
}
