package books_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/mailbox"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

var waking = rig.Options{HoldFor: 20 * time.Second}

func (a *arrival) request(n *rig.Node, amount ln.Msat) *grouptest.Call {
	call := a.hub.ShardOf(n.ID[:]).Call(&op.RequestInvoice{Peer: n.ID, Amount: amount, DescriptionHash: [32]byte{7}})
	a.Run()
	return call
}

func (a *arrival) requestWakes() (n int) {
	for _, w := range rig.Events[op.Wake](a.hub) {
		if w.Reason == op.WakeRequest {
			n++
		}
	}
	return n
}

func (a *arrival) payRequested(call *grouptest.Call) {
	inv, err := invoice.Decode(rig.Answer[op.RequestedInvoice](a.World, call).Text)
	require.NoError(a.T, err)
	require.Equal(a.T, [32]byte{7}, *inv.DescriptionHash)
	a.pay = &op.Pay{Key: a.Key(), Payee: inv.Payee, Hash: inv.Hash, Secret: inv.Secret, Amount: inv.Amount, FinalDelta: inv.FinalDelta, Hints: inv.Hints}
	a.send()
	require.Equal(a.T, op.PaymentSucceeded, a.payment().Status)
}

func TestASleepingPhoneWithNoChannelIsAskedForAnInvoiceAndPaid(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	n, wire := a.newcomer()
	a.setPolicy(n, paysTheFee)
	wire.Cut()
	call := a.request(n, firstAmount)
	a.Advance(5 * time.Second)
	require.Nil(t, call.Answer)
	require.Equal(t, 1, a.requestWakes())

	n.Restart()
	wire.Reconnect()
	a.Advance(time.Second)
	a.payRequested(call)
	require.Equal(t, firstAmount-openingFee, n.Channels()[0].Local)
	require.Len(t, n.Groups[1].Keys(keyspace.InvoiceRows), 1, "it is listed once it is paid")
}

func TestAPolicyThatPaysNoFeeAnswersForWhatFits(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	a.setPolicy(a.phone.Node, op.Receiving{MinAmount: 1000})
	require.Equal(t, op.Rejected, a.request(a.phone.Node, largeAmount).Answer.(*op.Error).Code)
	require.Equal(t, "amount_msat", a.request(a.phone.Node, 999).Answer.(*op.Error).Field)
	a.payRequested(a.request(a.phone.Node, fitsOnce))
}

func TestOnlyAWalletThatHasAskedForItIsWokenForARequest(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	n, wire := a.newcomer()
	a.setPolicy(n, paysTheFee)
	n.Groups[1].Call(&op.SetReceiving{})
	a.Run()
	wire.Cut()
	for _, asked := range []*rig.Node{n, a.phone.Node} {
		require.Equal(t, op.NotFound, a.request(asked, firstAmount).Answer.(*op.Error).Code)
	}
	require.Zero(t, a.requestWakes())
}

func TestAFloodOfRequestsGivesThirtyWakesAnHour(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	a.setPolicy(a.phone.Node, paysTheFee)
	a.phone.Wire.Cut()
	var calls []*grouptest.Call
	for hour := 1; hour <= 2; hour++ {
		for range 3600 / 2 {
			calls = append(calls, a.request(a.phone.Node, 1000))
			a.Advance(2 * time.Second)
		}
		require.Equal(t, hour*mailbox.WakesPerHour, a.requestWakes())
	}
	a.Advance(waking.HoldFor)
	for _, call := range calls {
		require.True(t, call.Answer.(*op.Error).Code.Retryable())
	}
}

func TestRequestedInvoicesThatNobodyPaysAreBoundedAndLeaveNoTrace(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	n, _ := a.newcomer()
	a.setPolicy(n, paysTheFee)
	for range 100 {
		a.request(n, firstAmount)
		a.Advance(2 * time.Second)
		require.LessOrEqual(t, len(n.Groups[1].Keys(keyspace.Invoices)), 16)
	}
	a.Advance(time.Minute)
	require.IsType(t, &op.RequestedInvoice{}, a.request(n, firstAmount).Answer, "a flood that has ended shuts nobody out")
	a.Advance(11 * time.Minute)
	for _, table := range []string{keyspace.Invoices, keyspace.InvoiceExpiries, keyspace.InvoiceRows} {
		require.Empty(t, n.Groups[1].Keys(table))
	}
	require.Empty(t, rig.Events[op.Invoice](n))
}

func TestAWalletThatHasLostItsPolicyIsNotWokenAgain(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	n, wire := a.newcomer()
	a.setPolicy(n, paysTheFee)
	n.RestoreSeed(1)
	wire.Reconnect()
	a.Advance(time.Second)
	require.Equal(t, op.NotFound, a.request(n, firstAmount).Answer.(*op.Error).Code)
	wire.Cut()
	require.Equal(t, op.NotFound, a.request(n, firstAmount).Answer.(*op.Error).Code)
	require.Zero(t, a.requestWakes())
}

func TestARequestedInvoiceCanBePaidOnceHoweverManyAreAskedFor(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	n, _ := a.newcomer()
	a.setPolicy(n, paysTheFee)
	var calls []*grouptest.Call
	for range 40 {
		calls = append(calls, a.request(n, firstAmount/10))
		a.Advance(2 * time.Second)
	}
	late := a.request(n, firstAmount)
	n.Restart()
	a.Heal()
	a.Advance(8 * time.Minute)
	for _, call := range []*grouptest.Call{late, calls[0], calls[30]} {
		a.payRequested(call)
	}
	require.Len(t, n.Groups[1].Keys(keyspace.InvoiceRows), 3)

	refused := func(from *rig.Node, pay op.Pay, why string) {
		pay.Key = a.Key()
		call := from.ShardOf(pay.Hash[:]).Call(&pay)
		a.Advance(5 * time.Second)
		require.Equal(t, op.Rejected, rig.Answer[op.Payment](a.World, call).Failure.Code, why)
	}
	refused(a.hub, *a.pay, "a second payer")

	unpaid, err := invoice.Decode(rig.Answer[op.RequestedInvoice](a.World, calls[39]).Text)
	require.NoError(t, err)
	pay := op.Pay{Payee: n.ID, Hash: unpaid.Hash, Secret: unpaid.Secret, Amount: unpaid.Amount / 2, FinalDelta: unpaid.FinalDelta, Hints: unpaid.Hints}
	binary.BigEndian.PutUint64(pay.Secret[8:], uint64(pay.Amount))
	refused(a.hub, pay, "other terms")

	a.Advance(2 * time.Minute)
	pay.Secret, pay.Amount = unpaid.Secret, unpaid.Amount
	refused(a.payer.Node, pay, "too late")
}

func TestRequestsForInvoicesDoNotKeepAWalletRunning(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	a.setPolicy(a.phone.Node, paysTheFee)
	a.Advance(time.Minute)
	for range 2 {
		for second := 0; second < 60; second += 4 {
			require.IsType(t, &op.RequestedInvoice{}, a.request(a.phone.Node, 1000).Answer)
			require.Equal(t, second < 10, a.phone.Duty() != "", "after %d s", second)
			a.Advance(4 * time.Second)
		}
	}
}

func TestOpenBugAStrangerUsesUpAWalletsWakes(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	a.setPolicy(a.phone.Node, paysTheFee)
	a.phone.Wire.Cut()
	for range mailbox.WakesPerHour {
		a.request(a.phone.Node, 1000)
		a.Advance(time.Minute)
	}
	before := a.requestWakes()
	a.request(a.phone.Node, fitsOnce)
	a.Advance(waking.HoldFor)
	openbugs.Expect(t, "roll-22", a.requestWakes() > before, "a payer can wake a wallet, whatever strangers have asked of it")
}

func TestAnAddressesInvoiceIsPayableThoughTheWalletsClockIsSlow(t *testing.T) {
	const lag = 12 * time.Minute
	a := newArrival(t, waking, rig.Options{})
	a.setPolicy(a.phone.Node, paysTheFee)
	a.phone.Far.Out.Rewrite = func(m lnwire.Message) []lnwire.Message {
		if request, ok := m.(*lnwire.InvoiceRequest); ok {
			request.Time += uint32(lag.Seconds())
		}
		return []lnwire.Message{m}
	}
	call := a.request(a.phone.Node, fitsOnce)
	inv, err := invoice.Decode(rig.Answer[op.RequestedInvoice](a.World, call).Text)
	require.NoError(t, err)
	require.WithinDuration(t, a.Now().Add(lag+10*time.Minute), inv.Expires(), 2*time.Second)
	a.payRequested(call)
}

func TestACancelledRequestedInvoiceIsNotPaidAndLeavesNoTraceInTheEnd(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	n, _ := a.newcomer()
	a.setPolicy(n, paysTheFee)
	inv, err := invoice.Decode(rig.Answer[op.RequestedInvoice](a.World, a.request(n, firstAmount)).Text)
	require.NoError(t, err)
	require.Equal(t, op.InvoiceCancelled, a.ask(n, &op.CancelInvoice{Hash: inv.Hash}).(*op.Invoice).Status)
	a.Heal()
	a.Advance(time.Minute)
	a.pay = &op.Pay{Key: a.Key(), Payee: n.ID, Hash: inv.Hash, Secret: inv.Secret, Amount: inv.Amount, FinalDelta: inv.FinalDelta, Hints: inv.Hints}
	a.send()
	require.Equal(t, op.PaymentFailed, a.payment().Status)

	a.Advance(2 * time.Hour)
	for _, table := range []string{keyspace.Invoices, keyspace.InvoiceExpiries, keyspace.InvoiceRows} {
		require.Empty(t, n.Groups[1].Keys(table))
	}
	require.Empty(t, rig.Events[op.Invoice](n))
}
