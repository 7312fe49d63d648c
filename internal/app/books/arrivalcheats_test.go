package books_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAnAcceptanceCollectsOnlyThePaymentThatWasOffered(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	others := a.Open(a.hub, 1_000_000, 500_000_000, a.Node("first half", rig.Options{}), a.Node("second half", rig.Options{}))
	half := *a.pay
	half.Hash, half.Amount = ln.Hash{1}, largeAmount/2

	first := others[0].Far.Call(&half)
	a.Advance(time.Second)
	a.phone.Out.HoldAt(lnwire.TypeArrivalAnswer)
	a.payer.Call(a.pay)
	a.Advance(time.Second)
	second := others[1].Far.Call(&half)
	a.Advance(time.Second)
	a.phone.Out.Release()
	a.Advance(3 * time.Second)

	require.Equal(t, op.PaymentSucceeded, a.payment().Status)
	a.windDown(4)
	a.paidOnce(1)
	require.Equal(t, op.PaymentFailed, rig.Answer[op.Payment](a.World, first).Status)
	require.Equal(t, op.PaymentFailed, rig.Answer[op.Payment](a.World, second).Status)
}

func TestOverpayingBuysNoLargerSplice(t *testing.T) {
	t.Run("it uses up the spare room", func(t *testing.T) {
		a := newArrival(t, rig.Options{}, rig.Options{})
		a.phone.Far.Pay(a.phone, a.phone.View().Receivable).Succeeds()
		a.pay.Amount += 150_000_000
		a.send()
		a.windDown(3)
		require.Equal(t, pushed+150_000_000, a.delivered())
		require.Less(t, a.phone.View().Receivable, ln.Msat(60_000_000))
	})
	t.Run("beyond that it is refused", func(t *testing.T) {
		a := newArrival(t, rig.Options{}, rig.Options{})
		a.pay.Amount *= 2
		a.send()
		require.Equal(t, op.PaymentFailed, a.payment().Status)
		require.Equal(t, op.InvoiceOpen, a.status())
	})
}

func TestAPushIsNoPartOfTheCapacityThatAMemberBuys(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	rig.Ask[op.Splice](a.phone.Node, &op.RequestSplice{Key: a.Key(), Channel: a.phone.Alias, Amount: -openingFee.Sat(), Inbound: 300_000})
	rig.Edit(a.phone.Far.Out, func(m *lnwire.RollCall) { m.Push = lnwire.Push{Hash: a.pay.Hash, Amount: pushed.Sat()} })
	a.Run()
	a.hub.Call(&op.Settle{Key: a.Key()})
	a.Advance(3 * time.Second)
	require.NotEmpty(t, rig.Sent[*lnwire.RollCall](a.phone.Far.Out))
	require.Empty(t, rig.Sent[*lnwire.RollAnswer](a.phone.Out))
}
