package books_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// twoRooms gives the phone a second channel, and returns what both can receive.
func twoRooms(t *testing.T, second ln.Sat) (a *arrival, together ln.Msat) {
	a = newArrival(t, rig.Options{}, rig.Options{})
	a.richPayer()
	return a, a.phone.View().Receivable + a.Open(a.hub, second, 0, a.phone.Node)[0].Far.View().Receivable
}

// feeFor makes a payment, which must succeed at once, and returns what its payee has paid for room.
func (a *arrival) feeFor(pay *op.Pay) ln.Msat {
	a.T.Helper()
	before := holds(a.phone.Node)
	call := a.payer.Call(new(*pay))
	a.Advance(5 * time.Second)
	require.Nil(a.T, rig.Answer[op.Payment](a.World, call).Failure)
	a.pass(4)
	return before + pay.Amount - holds(a.phone.Node)
}

func TestAPaymentUsesTheRoomOfTwoChannelsOrElseBuysMore(t *testing.T) {
	t.Parallel()
	for _, second := range []ln.Sat{100_000, 230_000, 300_000, 700_000} {
		for percent, fee := range map[ln.Msat]ln.Msat{85: 0, 93: 0, 99: openingFee, 105: openingFee} {
			for _, stated := range []ln.Msat{0, 1} {
				t.Run(fmt.Sprint(second, percent, stated), func(t *testing.T) {
					t.Parallel()
					a, together := twoRooms(t, second)
					amount := together / 100_000 * 1000 * percent
					require.Equal(t, fee, a.feeFor(a.byPolicy(a.phone.Node, paysTheFee, stated*amount, amount)))
				})
			}
		}
	}
}

func TestAnInvoiceForTwoChannelsBuysRoomOnceTheirsHasGone(t *testing.T) {
	const amount ln.Msat = 350_000_000
	a, _ := twoRooms(t, 300_000)
	first, second := a.byPolicy(a.phone.Node, paysTheFee, amount, amount), a.byPolicy(a.phone.Node, paysTheFee, amount, amount)
	_, offer := a.createOffer(a.phone.Node, op.CreateOffer{Key: "k"})
	third := a.fetch(a.phone.Node, offer, amount, "")
	require.Len(t, third.Paths, 2)
	require.Zero(t, a.feeFor(first))
	require.Equal(t, op.PaymentSucceeded, a.payOffered(a.payer.Node, third))
	a.pass(4)
	require.Equal(t, openingFee, a.feeFor(second))
}

func TestAPayerThatCannotSplitBuysRoomOnItsRetry(t *testing.T) {
	const amount ln.Msat = 350_000_000
	a, _ := twoRooms(t, 300_000)
	a.pay = a.byPolicy(a.phone.Node, paysTheFee, 0, amount)
	a.pay.MultiPart = false
	a.send()
	require.True(t, a.payment().Failure.Code.Retryable())
	require.Equal(t, openingFee, a.feeFor(a.pay))
}

func TestAPaymentThatBuysNothingFillsTwoChannelsAsFarAsItCan(t *testing.T) {
	a, together := twoRooms(t, 300_000)
	amount := together / 100_000 * 1000 * 95
	require.Zero(t, a.feeFor(a.byPolicy(a.phone.Node, op.Receiving{FeeLimit: openingFee - 1}, 0, amount)))
}
