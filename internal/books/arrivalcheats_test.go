package books_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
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
