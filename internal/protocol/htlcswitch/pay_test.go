package htlcswitch

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/payments"
)

// twoPhones returns the phones' ends of their channels with a hub.
func twoPhones(t *testing.T) (n *network, hub *node, a, b *end) {
	n = newNetwork(t, 1)
	hub, ends := n.star(2)
	return n, hub, ends[0], ends[1]
}

func TestPayThroughTheHub(t *testing.T) {
	n, hub, a, b := twoPhones(t)
	pay, preimage := b.node.bill(nil, b.far.hint())
	p := a.node.ask(pay.Hash, pay).(*op.Payment)
	if p.Status != op.PaymentSucceeded || p.Preimage != preimage || p.Fee != 1100 || p.Attempts != 1 {
		t.Fatalf("%+v", p)
	}
	in, out := a.offers()[0], b.far.offers()[0]
	if in.Amount != 1_001_100 || out.Amount != 1e6 || in.Expiry != 1126 || out.Expiry != 1046 {
		t.Fatalf("%d msat until %d was forwarded as %d until %d", in.Amount, in.Expiry, out.Amount, out.Expiry)
	}
	if inv := b.node.invoiceOf(pay.Hash); inv.Status != op.InvoicePaid || inv.Received != 1e6 {
		t.Fatalf("%+v", inv)
	}
	expect(t, []string{verdict(a.node.events[0]), verdict(a.node.events[1]), verdict(b.node.events[1])}, "[pending succeeded paid]")

	n.pass(time.Minute)
	for _, g := range hub.shards {
		if left := append(g.Keys("ml"), append(leftovers(g), g.Keys("p")...)...); len(left) > 0 || !g.Wake().IsZero() {
			t.Fatalf("the hub keeps %q of a finished forward", left)
		}
	}
}

func TestPhoneActsWithinOneStep(t *testing.T) {
	n := newNetwork(t, 1)
	a := n.connect(n.newNode(1), n.newNode(1))
	pay, _ := a.far.node.bill(nil)
	call := a.group.Call(pay)
	step := func(e *end) {
		e.group.Step()
		e.group.Commit()
		n.carry()
	}
	step(a)
	expect(t, len(a.offers()), "1")
	step(a.far)
	expect(t, a.far.outcome(0) != nil, "true")
	step(a)
	expect(t, verdict(call.Answer), "succeeded")
}

func TestHubPaysAndIsPaidOnEveryShard(t *testing.T) {
	n, hub, a, b := twoPhones(t)
	for range 8 {
		pay, _ := b.node.bill(nil, b.far.hint())
		expect(t, hub.pay(pay), "succeeded")
		pay, _ = hub.bill(nil, b.hint(), a.hint())
		expect(t, a.node.pay(pay), "succeeded")

		preimage := n.newPreimage()
		keysend := &op.Pay{Key: "k", Payee: a.node.id, Hash: preimage.Hash(), Amount: 5, Keysend: &preimage}
		expect(t, hub.pay(keysend), "succeeded")
		if inv := a.node.invoiceOf(keysend.Hash); !inv.Keysend || inv.Received != 5 {
			t.Fatalf("%+v", inv)
		}
	}
}

func TestRefusalsReachThePayer(t *testing.T) {
	for refusal, fromHub := range map[op.Code]op.Code{
		op.Paused: op.Paused, op.PeerOffline: op.PeerOffline, op.Busy: op.Busy,
		op.InsufficientFunds: op.Unavailable, op.Rejected: op.NoRoute, op.Invalid: op.NoRoute,
	} {
		_, _, a, b := twoPhones(t)
		for at, want := range map[*end]op.Code{a: refusal, b.far: fromHub} {
			pay, _ := b.node.bill(nil, b.far.hint())
			at.refusal = refusal
			expect(t, a.node.pay(pay), string(want))
			at.refusal = ""
			if want.Retryable() {
				expect(t, a.node.pay(pay), "succeeded")
			} else {
				expect(t, a.node.pay(pay), string(want))
			}
		}
	}
}

func TestNextHintIsTried(t *testing.T) {
	n, hub, a, b := twoPhones(t)
	second, stranger := n.connect(hub, b.node), n.connect(n.newNode(1), b.node)
	unknown := []ln.Hop{{Node: hub.id, Channel: 5, Policy: testPolicy}}
	b.far.refusal = op.Paused
	pay, _ := b.node.bill(nil, stranger.hint(), unknown, b.far.hint(), second.hint())
	expect(t, a.node.pay(pay), "succeeded")
	expect(t, len(second.offers()), "1")

	pay, _ = b.node.bill(nil, unknown, b.far.hint(), stranger.hint())
	expect(t, a.node.pay(pay), "paused")
	pay, _ = b.node.bill(nil, stranger.hint())
	expect(t, a.node.pay(pay), "no_route")

	// No other route would change the payee's mind.
	pay, _ = b.node.bill(nil, second.hint(), second.hint())
	pay.Secret[0]++
	expect(t, a.node.pay(pay), "rejected")
	expect(t, len(second.offers()), "2")
}

func TestNamedChannelIsTheOnlyOneUsed(t *testing.T) {
	n, hub, a, b := twoPhones(t)
	second := n.connect(a.node, hub)
	pay, _ := b.node.bill(nil, b.far.hint())
	pay.Channel, second.refusal = second.alias, op.Paused
	expect(t, a.node.pay(pay), "paused")
	second.refusal = ""
	expect(t, a.node.pay(pay), "succeeded")
	expect(t, []int{len(a.offers()), len(second.offers())}, "[0 1]")
}

func TestBadPaymentsOfferNothing(t *testing.T) {
	_, _, a, b := twoPhones(t)
	for i, test := range []struct {
		want  op.Code
		spoil func(*op.Pay)
	}{
		{op.Invalid, func(p *op.Pay) { p.Amount = 0 }},
		{op.Invalid, func(p *op.Pay) { p.Keysend = &ln.Preimage{} }},
		{op.NoRoute, func(p *op.Pay) { p.FeeLimit = 1099 }},
		{op.NoRoute, func(p *op.Pay) { p.Hints[0][0].Policy.BaseFee = 10_000 }},
		{op.NoRoute, func(p *op.Pay) { p.Amount, p.Hints[0][0].Policy.FeePPM = ln.MaxMoney.Msat(), 1<<32-1 }},
		{op.NoRoute, func(p *op.Pay) { p.FinalDelta = 1<<32 - 1 }},
		{op.NoRoute, func(p *op.Pay) { p.Metadata = make([]byte, 1300) }},
		{op.NoRoute, func(p *op.Pay) { p.Payee = ln.NodeID{} }},
	} {
		pay, _ := b.node.bill(nil, b.far.hint())
		test.spoil(pay)
		if got := a.node.pay(pay); got != string(test.want) || len(a.offers()) > 0 {
			t.Fatalf("case %d: %s, and %d offers", i, got, len(a.offers()))
		}
	}
}

func TestHashIsPaidOnceUnderAnyKey(t *testing.T) {
	n, _, a, b := twoPhones(t)
	pay, preimage := b.node.bill(hold, b.far.hint())
	cheap, other := *pay, *pay
	cheap.Key, cheap.FeeLimit, other.Key = "cheap", 1, "other"
	expect(t, a.node.pay(&cheap), "no_route")

	first, second := a.group.Call(pay), a.group.Call(pay)
	expect(t, a.node.pay(&other), "conflict")
	a.group.Crash()
	n.flow()
	expect(t, verdict(b.node.ask(pay.Hash, &op.SettleInvoice{Preimage: preimage})), "paid")
	expect(t, []string{verdict(first.Answer), verdict(second.Answer)}, "[succeeded succeeded]")
	expect(t, []string{a.node.pay(pay), a.node.pay(&other), a.node.pay(&cheap)}, "[succeeded conflict no_route]")
	expect(t, verdict(a.node.ask(pay.Hash, &op.GetPayment{Hash: pay.Hash})), "succeeded")
	expect(t, len(a.offers()), "1")
}

func TestKeyIsBoundToOneRequest(t *testing.T) {
	_, _, a, b := twoPhones(t)
	for range 2 {
		if _, ok := a.group.Ask(&op.BindKey{Key: "k", Digest: [32]byte{1}}).(*op.Bound); !ok {
			t.Fatal("the key was not bound")
		}
	}
	pay, _ := b.node.bill(nil, b.far.hint())
	pay.Bind = &op.BindKey{Key: "k", Digest: [32]byte{2}}
	expect(t, a.node.pay(pay), "conflict")
	expect(t, len(a.offers()), "0")
}

func TestLateArrivalIsRetryable(t *testing.T) {
	n, _, a, b := twoPhones(t)
	pay, _ := b.node.bill(nil, b.far.hint())
	call := a.group.Call(pay)
	n.Run()
	n.mine(payments.ExpirySlack + 1)
	expect(t, verdict(call.Answer), "unavailable")
	expect(t, a.node.pay(pay), "succeeded")
}
