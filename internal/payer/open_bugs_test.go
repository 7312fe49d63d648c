package payer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// The phone cannot tell this hub from one that only says that its routes are dear.
func TestOpenBugAHubChargesMoreThanThePriceThatItHasQuoted(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	for peer := range w.last {
		w.charge(peer, ln.Policy{BaseFee: 1000, FeePPM: 5000, ExpiryDelta: 600}, true)
	}
	quoted := w.phone.View().Trampoline.Fee(small)
	p := w.invoice(w.payee, small).paidBy(w.phone.Node)
	require.NotEqual(t, op.PaymentPending, p.Status)
	const feeLimit = small / 100
	openbugs.ExpectOver(t, "unlisted-35", p.Fee, quoted, feeLimit, "a payment costs no more than its quote")
}

func TestOpenBugTwoPayersSucceedThoughTheInvoiceIsPaidOnce(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	other := w.Open(w.hub, rig.Capacity, rig.Half.Msat(), w.Node("other", rig.Options{}))[0].Far
	for _, peer := range w.out {
		w.routes.Graph.SetRoom(peer.Far.ID, small)
	}
	b := w.invoice(w.payee, small*19/10)
	w.last[1].Out.Hold() // so that the payee joins the first parts of both
	b.paidBy(w.phone.Node)
	b.paidBy(other.Node)
	w.last[1].Out.Release()
	w.Advance(2 * time.Minute)
	require.Less(t, rig.Ask[op.Invoice](w.payee, &op.GetInvoice{Hash: b.Hash}).Received, 2*b.Amount)
	both := b.at(w.phone.Node).Status == op.PaymentSucceeded && b.at(other.Node).Status == op.PaymentSucceeded
	openbugs.Expect(t, "unlisted-16", !both, "a payer that succeeds has paid the invoice's amount")
}
