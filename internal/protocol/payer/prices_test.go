package payer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAPhoneBidsItsLimitWhenTheNamedPriceIsOverIt(t *testing.T) {
	t.Parallel()
	dear := ln.Policy{BaseFee: 1000, FeePPM: 9000, ExpiryDelta: 144}
	for name, c := range map[string]struct {
		route ln.Policy
		limit ln.Msat
		want  op.PaymentStatus
	}{
		"the route fits":         {dear, small / 100, op.PaymentSucceeded},
		"only the delta was low": {ln.Policy{FeePPM: 850, ExpiryDelta: 600}, price.Fee(small), op.PaymentSucceeded},
		"the route is beyond it": {dear, small / 200, op.PaymentFailed},
	} {
		w := newNetwork(t, setup{})
		w.charge(0, c.route, true)
		w.charge(1, c.route, true)
		b := w.invoice(w.payee, small)
		b.FeeLimit = c.limit
		p := b.paidBy(w.phone.Node)
		require.Equal(t, c.want, p.Status, "%s: %v", name, p.Failure)
		require.LessOrEqual(t, p.Fee, c.limit, name)
		require.Len(t, rig.Sent[*lnwire.UpdateAddHTLC](w.phone.Out), 2, name)
	}
}

func TestARetryBeginsAtAPriceThatCameTooLate(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	w.charge(1, ln.Policy{BaseFee: 1000, FeePPM: 6000, ExpiryDelta: 144}, false)
	for _, peer := range w.out {
		w.routes.Graph.SetRoom(peer.Far.ID, small)
	}
	w.out[0].Pay(w.out[0].Far, w.out[0].View().Spendable-small).Succeeds()
	b := w.invoice(w.payee, small*19/10)
	b.begin(w.phone.Node)
	w.Advance(2 * time.Minute)
	w.failed(b.at(w.phone.Node), op.Unavailable)
	sent := len(rig.Sent[*lnwire.UpdateAddHTLC](w.phone.Out))
	require.Equal(t, op.PaymentSucceeded, b.paidBy(w.phone.Node).Status)
	require.Len(t, rig.Sent[*lnwire.UpdateAddHTLC](w.phone.Out), sent+1)
}

func TestARelaySendsNoHalvesThatItsOwnChannelCannotComplete(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{windowed: true})
	shop, near, round := w.Node("shop", rig.Options{}), w.last[0].Node, w.last[1].Node
	dear := ln.Policy{BaseFee: 1000, FeePPM: 3000, ExpiryDelta: 300}
	w.routes.Graph.AddChannel(w.Open(round, rig.Capacity, 0, near)[0].Alias, round.ID, near.ID, rig.Capacity, dear, dear)
	w.out[0].Pay(w.out[0].Far, w.out[0].View().Spendable-small*6/10).Succeeds()
	w.routes.Graph.SetRoom(near.ID, small*6/10)
	b := w.invoice(shop, small)
	for _, e := range w.Open(near, rig.Capacity, 0, shop, shop) {
		b.Hints = append(b.Hints, []ln.Hop{e.Far.Hint()})
	}
	b.isPaidBy(w.phone.Node)
}

func TestAHubUsesWhatAPartHasLeftOfItsOwnChannel(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{windowed: true})
	shop := w.Node("shop", rig.Options{})
	own, other := w.Open(w.hub, 500_000, 250_000_000, shop)[0], w.Open(w.last[0].Node, 500_000, 310_000_000, shop)[0]
	b := w.invoice(shop, 384_000_000)
	b.Hints, b.Outlets = [][]ln.Hop{{own.Far.Hint()}, {other.Far.Hint()}}, []op.Outlet{new(own.View()).Outlet()}
	b.isPaidBy(w.hub)
}

func TestAPendingPaymentShowsTheFeeOfThePartsThatAreSent(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	two, dear := w.Node("two", rig.Options{}), w.otherHub(ln.Policy{FeePPM: 30_000, ExpiryDelta: 576})
	b := w.holdInvoice(small)
	for _, hub := range []*rig.Node{dear, w.hub} {
		b.Outlets = append(b.Outlets, new(w.Open(hub, rig.Capacity, rig.Half.Msat(), two)[0].Far.View()).Outlet())
	}
	p := b.paidBy(two)
	require.Equal(t, op.PaymentPending, p.Status)
	require.Equal(t, price.Fee(small), p.Fee)
}
