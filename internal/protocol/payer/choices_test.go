package payer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/payer"
)

// These tests show that no failure is final while a way is left, and that none is repeated.

func (b *bill) isPaidBy(from *rig.Node) *op.Payment {
	b.w.t.Helper()
	b.begin(from)
	b.w.settle()
	p := b.at(from)
	require.Equal(b.w.t, op.PaymentSucceeded, p.Status, "%v", p.Failure)
	return p
}

// otherHub is a second hub, with no routing peers and no graph.
func (w *network) otherHub(trampoline ln.Policy) *rig.Node {
	hub := w.Node("other hub", rig.Options{Hub: true, AnchorReserve: 100_000, Trampoline: trampoline})
	w.Fund([]*rig.Node{hub}, 4*rig.Coin, 4*rig.Coin, rig.Coin)
	return hub
}

func TestAnOutageOfTheCheapRouteIsRetryableThoughADearOneExists(t *testing.T) {
	t.Parallel()
	for _, own := range []bool{false, true} {
		w := newNetwork(t, setup{})
		w.charge(1, ln.Policy{BaseFee: 1000, FeePPM: 5000, ExpiryDelta: 144}, true)
		b, code := w.invoice(w.payee, small), op.PeerOffline
		b.FeeLimit = price.Fee(small)
		if own {
			w.routes.Graph.SetRoom(w.last[0].ID)
			code = op.Unavailable
		} else {
			w.last[0].Wire.Cut()
		}
		w.failed(b.paidBy(w.phone.Node), code)
		w.routes.Graph.SetRoom(w.last[0].ID, 900_000_000)
		w.settle()
		require.Equal(t, price.Fee(small), b.isPaidBy(w.phone.Node).Fee)
	}
}

func TestAPriceCoversTheDeltaOfTheHubsOwnChannel(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	private := w.Open(w.hub, rig.Capacity, 0, w.Node("private", rig.Options{}))[0]
	for _, e := range append(w.out, private) {
		rig.Ask[op.Channel](w.hub, &op.SetPolicy{Channel: e.Alias, ExpiryDelta: new(uint16(900))})
	}
	w.Starve(8 * 24 * time.Hour)
	w.settle()
	for _, payee := range []*rig.Node{w.payee, private.Far.Node} {
		before := len(rig.Sent[*lnwire.UpdateAddHTLC](w.phone.Out))
		w.invoice(payee, small).isPaidBy(w.phone.Node)
		require.Len(t, rig.Sent[*lnwire.UpdateAddHTLC](w.phone.Out), before+2)
	}
}

func TestOnePriceServesPartsOfAnySize(t *testing.T) {
	t.Parallel()
	const amount = 500_000_000
	dear := ln.Policy{BaseFee: 1000, FeePPM: 6000, ExpiryDelta: 144}
	w := newNetwork(t, setup{})
	w.charge(0, dear, true)
	w.charge(1, dear, true)
	two := w.Node("two", rig.Options{})
	w.Open(w.hub, rig.Capacity, 400_000_000, two)
	w.Open(w.hub, rig.Capacity, 200_000_000, two)
	require.Less(t, w.invoice(w.payee, amount).isPaidBy(two).Fee, dear.Fee(amount)*13/10)
}

func TestAPhoneFollowsThePriceWhileItRises(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	w.charge(0, ln.Policy{BaseFee: 1000, FeePPM: 2000, ExpiryDelta: 144}, true)
	w.charge(1, ln.Policy{BaseFee: 1000, FeePPM: 6000, ExpiryDelta: 144}, true)
	w.last[0].Wire.Cut()
	p := w.invoice(w.payee, small).paidBy(w.phone.Node)
	require.Equal(t, op.PaymentSucceeded, p.Status, "%v", p.Failure)
}

func TestAPayeeWhoseChannelAtOurHubIsFullIsPaidByItsOther(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{windowed: true})
	shop := w.Node("shop", rig.Options{})
	b := w.invoice(shop, small)
	b.Hints = [][]ln.Hop{{w.Open(w.hub, 100_000, 50_000_000, shop)[0].Far.Hint()}, {w.Open(w.last[0].Node, rig.Capacity, 0, shop)[0].Far.Hint()}}
	b.isPaidBy(w.phone.Node)
}

func TestAPhoneWhoseChannelToThePayeesHubIsSmallPaysByItsOther(t *testing.T) {
	t.Parallel()
	for _, inParts := range []bool{false, true} {
		w := newNetwork(t, setup{windowed: true})
		shop, far := w.Node("shop", rig.Options{}), w.last[0].Node
		w.Open(far, rig.Capacity, 30_000_000, w.phone.Node)
		b := w.invoice(shop, small)
		b.Hints, b.MultiPart = [][]ln.Hop{{w.Open(far, rig.Capacity, 0, shop)[0].Far.Hint()}}, inParts
		b.isPaidBy(w.phone.Node)
	}
}

func TestADearHubHidesNoCheapOne(t *testing.T) {
	t.Parallel()
	for _, dearFirst := range []bool{false, true} {
		w := newNetwork(t, setup{})
		two, hubs := w.Node("two", rig.Options{}), []*rig.Node{w.hub, w.otherHub(ln.Policy{FeePPM: 30_000, ExpiryDelta: 576})}
		for _, hub := range hubs {
			w.Open(hub, rig.Capacity, rig.Half.Msat(), two)
		}
		b := w.invoice(w.payee, small)
		for _, c := range two.Channels() {
			if b.Outlets = append(b.Outlets, c.Outlet()); len(b.Outlets) == 2 && (c.Peer == w.hub.ID) != dearFirst {
				b.Outlets[0], b.Outlets[1] = b.Outlets[1], b.Outlets[0]
			}
		}
		require.Equal(t, price.Fee(small), b.isPaidBy(two).Fee)
	}
}

func TestASleepingPayeeBeyondTheHubIsWaitedForOnce(t *testing.T) {
	t.Parallel()
	for _, byHub := range []bool{false, true} {
		w := newNetwork(t, setup{windowed: true})
		shop, from := w.Open(w.last[0].Node, rig.Capacity, 0, w.Node("shop", rig.Options{}))[0].Far, w.phone.Node
		if byHub {
			from = w.hub
		}
		b := w.invoice(shop.Node, small)
		b.Hints = [][]ln.Hop{{shop.Hint()}}
		shop.Wire.Cut()
		b.begin(from)
		w.Advance(time.Minute)
		w.failed(b.at(from), op.PeerOffline)
		require.Len(t, w.offered(), 1)
	}
}

func TestAnInvoiceForNearlyAllThatItsChannelsCanReceiveIsPaid(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	shop := w.Node("shop", rig.Options{})
	var hints [][]ln.Hop
	var room ln.Msat
	for range 3 {
		e := w.Open(w.hub, 120_000, 0, shop)[0]
		hints, room = append(hints, []ln.Hop{e.Far.Hint()}), room+e.View().Spendable
	}
	b := w.invoice(shop, room*9/10)
	b.Hints = hints
	b.isPaidBy(w.phone.Node)
}

func TestTheHintsThatDidNotFitAreTriedNext(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	hidden := w.Open(w.last[1].Node, rig.Capacity, 0, w.Node("hidden", rig.Options{Features: rig.Standard()}))[0].Far
	b := w.invoice(hidden.Node, small)
	for i := range 25 {
		b.Hints = append(b.Hints, []ln.Hop{{Node: rig.IDOf(string(rune('a' + i))), Channel: ln.ShortID(i + 1)}})
	}
	b.Hints = append(b.Hints, []ln.Hop{hidden.Hint()})
	b.isPaidBy(w.phone.Node)
}

func TestAnUnknownNextPeerOnTheChainMayOnlyBeOffline(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	b := w.invoice(w.Node("behind lnd", rig.Options{}), small)
	b.Hints = [][]ln.Hop{{{Node: w.last[0].ID, Channel: ln.NewShortID(100, 1, 0), Policy: rig.Policy}}}
	w.failed(b.paidBy(w.phone.Node), op.NoRoute) // A spliced node says that it means it.

	hinted := payer.Route{Hops: b.Hints[0], Payee: b.Payee}
	secrets := []onion.Secret{{1}, {2}}
	setback := hinted.Explain(&payer.Recipient{}, secrets, htlc.Outcome{Reason: onion.Fail(secrets[0], onion.Failure{Code: onion.UnknownNextPeer})})
	require.Equal(t, op.Unavailable, setback.Err.Code)
}

func TestAQuoteHasNoFeeLimit(t *testing.T) {
	t.Parallel()
	dear := ln.Policy{BaseFee: 1000, FeePPM: 20_000, ExpiryDelta: 144}
	w := newNetwork(t, setup{})
	w.charge(0, dear, true)
	w.charge(1, dear, true)
	b := w.invoice(w.payee, small)
	call := w.hub.ShardOf(b.Hash[:]).Call(&op.QuotePay{Pay: b.Pay, Failure: op.Error{Code: op.NotFound}})
	w.Run()
	require.Equal(t, dear.Fee(small), rig.Answer[op.PaymentQuote](w.World, call).Fee)
}

func TestASecondHubIsUsedWhileTheFirstChannelClosesAndAwaitedWhileItIsOffline(t *testing.T) {
	t.Parallel()
	for _, closing := range []bool{false, true} {
		w := newNetwork(t, setup{windowed: true})
		shop, far := w.Node("shop", rig.Options{}), w.last[0].Node
		first := w.Open(far, rig.Capacity, 30_000_000, w.phone.Node)[0].Far
		b := w.invoice(shop, small)
		b.Hints = [][]ln.Hop{{w.Open(far, rig.Capacity, 0, shop)[0].Far.Hint()}}
		if closing {
			rig.Ask[op.Channel](w.phone.Node, &op.Close{Channel: first.Alias})
		} else {
			w.phone.Wire.Cut()
			w.Advance(time.Minute)
			w.failed(b.paidBy(w.phone.Node), op.PeerOffline)
			w.settle()
		}
		b.isPaidBy(w.phone.Node)
	}
}

func TestNoSecondHubHoldsAPaymentWhileThePayeesHubIsOffline(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{windowed: true})
	shop, far := w.Node("shop", rig.Options{}), w.last[0].Node
	first := w.Open(far, rig.Capacity, 30_000_000, w.phone.Node)[0].Far
	b := w.invoice(shop, small)
	b.Hints = [][]ln.Hop{{w.Open(far, rig.Capacity, 0, shop)[0].Far.Hint()}}
	first.Wire.Cut()
	w.Advance(time.Minute)
	w.failed(b.paidBy(w.phone.Node), op.PeerOffline)
	w.settle()
	b.isPaidBy(w.phone.Node)
}

func TestARetryGoesRoundAHubThatStaysOffline(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{windowed: true})
	shop, far := w.Node("shop", rig.Options{}), w.last[0].Node
	first := w.Open(far, rig.Capacity, rig.Half.Msat(), w.phone.Node)[0].Far
	b := w.invoice(shop, small)
	b.Hints = [][]ln.Hop{{w.Open(far, rig.Capacity, 0, shop)[0].Far.Hint()}}
	first.Wire.Cut()
	w.Advance(time.Minute)
	for range 3 {
		w.failed(b.paidBy(w.phone.Node), op.PeerOffline)
		w.Advance(5 * time.Second)
	}
	w.succeeded(b.paidBy(w.phone.Node), price.Fee(small))
}

func TestAPaymentThatAnOpeningChannelCouldCarryIsRetryable(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{windowed: true})
	shop, phone, far := w.Node("shop", rig.Options{}), w.Node("newcomer", rig.Options{}), w.last[0].Node
	w.Open(far, rig.Capacity, 0, phone)
	b := w.invoice(shop, small)
	b.Hints = [][]ln.Hop{{w.Open(far, rig.Capacity, 0, shop)[0].Far.Hint()}}
	near := w.phone.Far.Node
	w.Connect(near, phone)
	w.Run()
	near.Call(&op.Open{Key: w.Key(), FeeLimit: ln.MaxMoney, Channels: []op.NewChannel{{Peer: phone.ID, Capacity: rig.Capacity, Push: 300_000_000}}})
	w.Run()
	w.failed(b.paidBy(phone), op.PeerOffline)
	w.Mine(3)
	b.isPaidBy(phone)
}

func TestAnOpeningChannelStopsNoPaymentInParts(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{windowed: true})
	shop, phone := w.Node("shop", rig.Options{}), w.Node("newcomer", rig.Options{})
	w.Open(w.hub, 1_000_000, small*3/4, phone, phone)
	b := w.invoice(shop, small)
	b.Hints = [][]ln.Hop{{w.Open(w.hub, rig.Capacity, 0, shop)[0].Far.Hint()}}
	w.hub.Call(&op.Open{Key: w.Key(), FeeLimit: ln.MaxMoney, Channels: []op.NewChannel{{Peer: phone.ID, Capacity: rig.Capacity}}})
	w.Run()
	require.Len(t, phone.Channels(), 3)
	b.isPaidBy(phone)
}
