package books_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

// manyRooms gives the phone a number of small channels, and returns what all can receive.
func manyRooms(t *testing.T, channels int) (a *arrival, together ln.Msat) {
	a, together = twoRooms(t, 110_000)
	for range channels - 2 {
		together += a.Open(a.hub, 110_000, 0, a.phone.Node)[0].Far.View().Receivable
	}
	return a, together
}

// Either payment must succeed at once. The fee is the open part.
func TestOpenBugAPaymentThatNeedsOverFiveChannelsBuysRoom(t *testing.T) {
	var fees ln.Msat
	for _, stated := range []ln.Msat{0, 1} {
		a, together := manyRooms(t, 8)
		amount := together / 100_000 * 1000 * 92
		fees += a.feeFor(a.byPolicy(a.phone.Node, paysTheFee, stated*amount, amount))
	}
	openbugs.Expect(t, "coda-1", fees == 0, "a payment within receivable_in_parts_msat buys no room")
}

func TestAPaymentUsesTheRoomOfManyChannels(t *testing.T) {
	t.Parallel()
	for _, channels := range []int{4, 5} {
		for _, percent := range []ln.Msat{75, 85, 92} {
			for _, stated := range []ln.Msat{0, 1} {
				t.Run(fmt.Sprint(channels, percent, stated), func(t *testing.T) {
					t.Parallel()
					a, together := manyRooms(t, channels)
					amount := together / 100_000 * 1000 * percent
					require.Zero(t, a.feeFor(a.byPolicy(a.phone.Node, paysTheFee, stated*amount, amount)))
				})
			}
		}
	}
}

// splitPayer leaves the payer able to send an amount only over two channels, with first in one of them.
func (a *arrival) splitPayer(amount, first ln.Msat) {
	a.payer = a.Open(a.hub, 2_000_000, first+25_000_000, a.Node("splitter", rig.Options{}))[0].Far
	a.Open(a.hub, 2_000_000, amount-first+25_000_000, a.payer.Node)
}

func TestAPayerWithTwoChannelsBuysRoomAtOnce(t *testing.T) {
	t.Parallel()
	for _, percent := range []ln.Msat{97, 130} {
		for _, stated := range []ln.Msat{0, 1} {
			t.Run(fmt.Sprint(percent, stated), func(t *testing.T) {
				t.Parallel()
				a, together := twoRooms(t, 300_000)
				amount := together / 100_000 * 1000 * percent
				a.splitPayer(amount, amount/2)
				fee := a.feeFor(a.byPolicy(a.phone.Node, paysTheFee, stated*amount, amount))
				if percent < 100 && stated == 0 { // The hub does not know how near the brim it will come.
					require.Contains(t, []ln.Msat{0, openingFee}, fee)
				} else {
					require.Equal(t, openingFee, fee)
				}
			})
		}
	}
}

func TestAPayerSendsAgainThePartThatWentAhead(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	room := a.phone.View().Receivable / 2000 * 2000
	a.splitPayer(room*3/2, room*3/4)
	require.Equal(t, openingFee, a.feeFor(a.byPolicy(a.phone.Node, paysTheFee, 0, room*3/2)))
}

// givenBackLate makes a payment whose first part goes ahead, and waits 20 s.
func givenBackLate(t *testing.T) *arrival {
	a := newArrival(t, rig.Options{}, rig.Options{})
	room := a.phone.View().Receivable / 2000 * 2000
	a.splitPayer(room*3/2, room*3/4)
	a.pay = a.byPolicy(a.phone.Node, paysTheFee, 0, room*3/2)
	// The payee answers so late that the payer does not send the part again.
	a.phone.Out.HoldAt(lnwire.TypePriceAnswer)
	a.payer.Call(new(*a.pay))
	a.Advance(5 * time.Second)
	a.Heal()
	a.Advance(15 * time.Second)
	return a
}

func TestOpenBugAPaymentWhosePartIsGivenBackLateFailsOnce(t *testing.T) {
	openbugs.Expect(t, "coda-3", givenBackLate(t).payment().Status == op.PaymentSucceeded, "the first try buys room")
}

func TestAPaymentFailsSoonIfThePartThatWentAheadIsNotSentAgain(t *testing.T) {
	a := givenBackLate(t)
	require.Equal(t, op.PaymentFailed, a.payment().Status)
	require.True(t, a.payment().Failure.Code.Retryable())
	a.pay.Key = a.Key()
	require.Equal(t, openingFee, a.feeFor(a.pay))
}
