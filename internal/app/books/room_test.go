package books_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

const spareRoom, small ln.Msat = 200_000_000, 10_000_000

func TestAPurchaseBehindAnotherLeavesTheSpareRoom(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.richPayer()
	a.payByPolicy(a.phone.Node, tooLarge)
	a.payByPolicy(a.phone.Node, a.phone.View().Receivable-small/2)
	a.payByPolicy(a.phone.Node, small)
	a.pass(10)
	require.InEpsilon(t, int64(spareRoom), int64(a.phone.View().Receivable), 0.05)
}

func TestPurchasesThatComeTogetherBringTheSpareRoomOnce(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.richPayer()
	a.payByPolicy(a.phone.Node, a.phone.View().Receivable-small/2)
	var pays []*op.Pay
	for range 4 {
		pays = append(pays, a.byPolicy(a.phone.Node, paysTheFee, 0, small))
	}
	for _, pay := range pays {
		a.payer.Call(pay)
	}
	a.Advance(5 * time.Second)
	a.pass(18)
	require.InEpsilon(t, int64(spareRoom), int64(a.phone.View().Receivable), 0.05)
}

func TestOffersAndAddressesUseTheRoomOfTwoChannels(t *testing.T) {
	const amount ln.Msat = 400_000_000
	for name, pay := range map[string]func(a *arrival) ln.Hash{
		"offer": func(a *arrival) ln.Hash {
			_, offer := a.createOffer(a.phone.Node, op.CreateOffer{Key: "k"})
			inv := a.fetch(a.phone.Node, offer, amount, "")
			require.Equal(a.T, op.PaymentSucceeded, a.payOffered(a.payer.Node, inv))
			return inv.Hash
		},
		"address": func(a *arrival) ln.Hash {
			inv, err := invoice.Decode(rig.Answer[op.RequestedInvoice](a.World, a.request(a.phone.Node, amount)).Text)
			require.NoError(a.T, err)
			a.pay = &op.Pay{Key: "k", Payee: inv.Payee, Hash: inv.Hash, Secret: inv.Secret, Amount: amount, FinalDelta: inv.FinalDelta, Hints: inv.Hints, MultiPart: true}
			a.send()
			return inv.Hash
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newArrival(t, waking, rig.Options{Shards: 1})
			a.richPayer()
			a.Open(a.hub, 300_000, 0, a.phone.Node)
			a.setPolicy(a.phone.Node, paysTheFee)
			paid := a.ask(a.phone.Node, &op.GetInvoice{Hash: pay(a)}).(*op.Invoice)
			require.Equal(t, []any{op.InvoicePaid, amount}, []any{paid.Status, paid.Received})
		})
	}
}

func TestACloseIsRefusedWhilePaymentsWaitToBeSplicedIn(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.richPayer()
	for range 3 {
		a.payByPolicy(a.phone.Node, tooLarge)
	}
	closing := &op.Close{Channel: a.phone.Alias}
	require.Equal(t, op.Unavailable, a.ask(a.phone.Node, closing).(*op.Error).Code)
	for blocks := 0; ; blocks++ {
		if _, begun := a.ask(a.phone.Node, closing).(*op.Channel); begun {
			break
		}
		require.Less(t, blocks, 20)
		a.pass(1)
	}
	a.pass(12)
	require.Len(t, a.phone.Channels(), 1)
	require.Equal(t, op.ChannelClosed, a.phone.View().Status)
	require.Greater(t, a.phone.Wallet().Spendable.Msat(), 3*(tooLarge-openingFee))
}

func TestAPolicysRangeDoesNotRefuseAnOffersPaymentThatHasRoom(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	a.setPolicy(a.phone.Node, op.Receiving{FeeLimit: openingFee, MinAmount: 100 * spareRoom})
	_, offer := a.createOffer(a.phone.Node, op.CreateOffer{Key: "k"})
	require.Equal(t, op.PaymentSucceeded, a.payOffered(a.payer.Node, a.fetch(a.phone.Node, offer, small, "")))
	require.NotEmpty(t, a.answerOf(a.phone.Node, offer, 2*spareRoom, "").(*op.OfferAnswer).Refusal)
}

func TestAPaymentThatWaitsForRoomIsFoundByItsPayeesChannel(t *testing.T) {
	var history *rig.History
	a := newArrival(t, waking, rig.Options{}, func(hub *rig.Node) { history = rig.KeepHistory(hub) })
	a.pay = a.byPolicy(a.phone.Node, paysTheFee, 0, tooLarge)
	a.phone.Wire.Cut()
	a.send()
	alias := a.phone.Far.Alias
	held := a.phone.Far.Shard().Ask(&op.ListHTLCs{Channels: []ln.ShortID{alias}}).(*op.HTLCs).HTLCs
	require.Len(t, held, 1)
	require.Equal(t, []any{op.HTLCHeld, a.phone.ID, alias}, []any{held[0].Status, held[0].Peer, held[0].Channel})
	a.Advance(2 * time.Minute)
	failed := history.Forwards[len(history.Forwards)-1]
	require.Equal(t, []any{a.pay.Hash, alias}, []any{failed.Hash, failed.Out})
}
