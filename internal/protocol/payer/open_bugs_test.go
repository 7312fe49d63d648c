package payer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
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

func TestOpenBugTwoPayersWithNoTagsSucceedThoughTheInvoiceIsPaidOnce(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	other := w.secondPhone()
	b, release := w.payTogether(other, false)
	release()
	w.Advance(2 * time.Minute)
	require.Less(t, rig.Ask[op.Invoice](w.payee, &op.GetInvoice{Hash: b.Hash}).Received, 2*b.Amount)
	both := b.at(w.phone.Node).Status == op.PaymentSucceeded && b.at(other.Node).Status == op.PaymentSucceeded
	openbugs.Expect(t, "unlisted-16", !both, "a payer that succeeds has paid the invoice's amount")
}

func TestOpenBugAPaymentThatAlmostExactlyFillsRemoteChannelsFails(t *testing.T) {
	t.Parallel()
	p := payNearlyAll(t, []ln.Sat{100_000, 130_000}, 99)
	require.NotEqual(t, op.PaymentPending, p.Status)
	openbugs.Expect(t, "brim-1", p.Status == op.PaymentSucceeded, "a payment that fits the channels is made", p.Failure)
}
