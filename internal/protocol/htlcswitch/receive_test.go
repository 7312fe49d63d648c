package htlcswitch

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/invoices"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

const rejected = "incorrect_or_unknown_payment_details"

// sendPart hands an end's node a part of a payment, which is in order unless edited.
func sendPart(to *end, pay *op.Pay, amount ln.Msat, edits ...func(*htlc.Incoming, *onion.Payload)) injected {
	in := htlc.Incoming{Amount: amount, Hash: pay.Hash, Expiry: uint32(to.node.net.height) + switchkit.DefaultFinalDelta}
	p := onion.Payload{Amount: amount, Expiry: in.Expiry, Payment: &onion.PaymentData{Secret: pay.Secret, Total: pay.Amount}}
	for _, edit := range edits {
		edit(&in, &p)
	}
	return to.inject(in, onion.Hop{Node: to.node.id, Payload: p.Encode()})
}

func TestHazard49PreimageGoesOnlyToAProperPayment(t *testing.T) {
	_, hub, a, b := twoPhones(t)
	pay, preimage := hub.bill(nil)
	for _, test := range []struct {
		want string
		edit func(*htlc.Incoming, *onion.Payload)
	}{
		{rejected, func(_ *htlc.Incoming, p *onion.Payload) { p.Payment.Secret[31]++ }},
		{rejected, func(_ *htlc.Incoming, p *onion.Payload) { p.Payment = nil }},
		{rejected, func(_ *htlc.Incoming, p *onion.Payload) { p.Payment, p.Keysend = nil, &preimage }},
		{rejected, func(_ *htlc.Incoming, p *onion.Payload) { p.Payment.Total-- }},
		{rejected, func(_ *htlc.Incoming, p *onion.Payload) { p.Payment.Total = 2e6 + 1 }},
		{rejected, func(in *htlc.Incoming, p *onion.Payload) { in.Expiry--; p.Expiry-- }},
		{rejected, func(in *htlc.Incoming, _ *onion.Payload) { in.Expiry += switchkit.MaxExpiry }},
		{rejected, func(in *htlc.Incoming, _ *onion.Payload) { in.Hash[0]++ }},
		{rejected, func(in *htlc.Incoming, p *onion.Payload) { in.Hash[0]++; p.Keysend = &preimage }},
		{"final_incorrect_htlc_amount", func(in *htlc.Incoming, _ *onion.Payload) { in.Amount-- }},
		{"final_incorrect_cltv_expiry", func(_ *htlc.Incoming, p *onion.Payload) { p.Expiry++ }},
		{"temporary_node_failure", func(in *htlc.Incoming, _ *onion.Payload) { in.Refuse = true }},
	} {
		expect(t, sendPart(a.far, pay, 1e6, test.edit), test.want)
	}
	expect(t, forward(a, b, func(in *htlc.Incoming, p *onion.Payload) {
		in.Hash, p.Payment = pay.Hash, &onion.PaymentData{Secret: pay.Secret, Total: pay.Amount}
	}), rejected)
	expect(t, []any{len(b.far.offers()), hub.invoiceOf(pay.Hash).Status}, "[1 open]")

	expect(t, sendPart(a.far, pay, 1e6), "claimed")
	expect(t, sendPart(b.far, pay, 1e6), rejected)
}

func restart(nd *node) {
	for _, g := range nd.shards {
		g.Crash()
	}
}

func TestHazard32PartsAreClaimedTogetherOverTwoRestarts(t *testing.T) {
	for seed := range uint64(10) {
		n := newNetwork(t, seed)
		hub, ends := n.star(2)
		pay, preimage := hub.bill(hold)
		first := sendPart(ends[0].far, pay, 400_000)
		restart(hub)
		second := sendPart(ends[1].far, pay, 600_001)
		hub.shard(pay.Hash[:]).Call(&op.SettleInvoice{Preimage: preimage})
		for range 2 {
			for range n.Rand.IntN(8) {
				n.Turn()
			}
			restart(hub)
		}
		n.pass(time.Second)
		expect(t, []any{first, second, hub.invoiceOf(pay.Hash).Received}, "[claimed claimed 1000001]")
	}
}

func TestIncompleteSetIsGivenBack(t *testing.T) {
	n, hub, a, b := twoPhones(t)
	pay, _ := hub.bill(nil)
	first := sendPart(a.far, pay, 400_000)
	n.pass(30 * time.Second)
	restart(hub)
	second := sendPart(b.far, pay, 599_999)
	n.pass(29 * time.Second)
	expect(t, []injected{first, second}, "[pending pending]")
	n.pass(time.Second)
	expect(t, []injected{first, second}, "[mpp_timeout mpp_timeout]")

	first = sendPart(a.far, pay, 400_000)
	n.mine(switchkit.DefaultFinalDelta - switchkit.HoldMargin)
	expect(t, first, "mpp_timeout")

	first = sendPart(a.far, pay, 400_000)
	second = sendPart(b.far, pay, 700_000, func(_ *htlc.Incoming, p *onion.Payload) { p.Payment.Total++ })
	expect(t, []injected{first, second}, "["+rejected+" "+rejected+"]")

	first, second = sendPart(a.far, pay, 400_000), sendPart(b.far, pay, 600_000)
	expect(t, []injected{first, second}, "[claimed claimed]")
	expect(t, leftovers(hub.shard(pay.Hash[:])), "[]")
}

func TestAWholePaymentDoesNotCompleteAnotherPayersParts(t *testing.T) {
	for _, held := range []bool{false, true} {
		n, hub, a, b := twoPhones(t)
		pay, preimage := hub.bill(nil)
		if held {
			pay, preimage = hub.bill(hold)
		}
		partial := sendPart(a.far, pay, 400_000)
		restart(hub)
		whole := sendPart(b.far, pay, 1_000_000)
		restart(hub)
		if held {
			hub.shard(pay.Hash[:]).Call(&op.SettleInvoice{Preimage: preimage})
		}
		n.pass(2 * invoices.SetTimeout)
		expect(t, []any{partial, whole, hub.invoiceOf(pay.Hash).Received}, "["+rejected+" claimed 1000000]")
		expect(t, leftovers(hub.shard(pay.Hash[:])), "[]")
	}
}

func TestPartsWithDifferentTagsAreNotJoined(t *testing.T) {
	for _, tags := range [][2]onion.SetTag{{1, 2}, {1, 0}, {0, 2}} {
		n, hub, a, b := twoPhones(t)
		pay, _ := hub.bill(nil)
		half := func(from *end, tag onion.SetTag) injected {
			defer restart(hub)
			return sendPart(from.far, pay, pay.Amount/2, func(_ *htlc.Incoming, p *onion.Payload) { p.Set = tag })
		}
		expect(t, []injected{half(a, tags[0]), half(b, tags[1])}, "[pending mpp_timeout]")
		n.pass(2 * invoices.SetTimeout)
		expect(t, []injected{half(b, tags[1]), half(a, tags[0]), half(b, tags[1])}, "[claimed mpp_timeout claimed]")
		expect(t, leftovers(hub.shard(pay.Hash[:])), "[]")
	}
}

func TestALooseTagJoinsPartsWithNoneButNotAnother(t *testing.T) {
	mine, theirs := onion.NewSetTag(1, true), onion.NewSetTag(2, true)
	for _, first := range [][2]onion.SetTag{{mine, 0}, {0, mine}} {
		_, hub, a, b := twoPhones(t)
		pay, _ := hub.bill(nil)
		third := func(from *end, tag onion.SetTag) injected {
			defer restart(hub)
			return sendPart(from.far, pay, pay.Amount/3+1, func(_ *htlc.Incoming, p *onion.Payload) { p.Set = tag })
		}
		expect(t, []injected{third(a, first[0]), third(a, first[1]), third(b, theirs), third(a, 0)}, "[claimed claimed mpp_timeout claimed]")
	}
}

func TestAPaymentHasAtMost128Parts(t *testing.T) {
	for count, want := range map[int]string{128: "claimed", 129: rejected} {
		_, hub, a, _ := twoPhones(t)
		pay, _ := hub.bill(nil)
		var parts []injected
		for range count - 1 {
			parts = append(parts, sendPart(a.far, pay, 1000))
		}
		expect(t, parts[0], "pending")
		for _, part := range append(parts, sendPart(a.far, pay, pay.Amount-ln.Msat(count-1)*1000)) {
			expect(t, part, want)
		}
		expect(t, hub.shard(pay.Hash[:]).Keys(keyspace.InvoiceParts), "[]")
	}
}

func TestHoldInvoice(t *testing.T) {
	n, _, a, b := twoPhones(t)
	pay, preimage := b.node.bill(hold, b.far.hint())
	settle, cancel := &op.SettleInvoice{Preimage: preimage}, &op.CancelInvoice{Hash: pay.Hash}
	answers := func(requests ...any) (verdicts []string) {
		for _, request := range requests {
			verdicts = append(verdicts, verdict(b.node.ask(pay.Hash, request)))
		}
		return verdicts
	}
	expect(t, answers(settle, &op.SettleInvoice{}), "[conflict not_found]")
	call := a.group.Call(pay)
	n.pass(2 * time.Hour)
	restart(b.node)
	expect(t, answers(&op.GetInvoice{Hash: pay.Hash}, settle, settle, cancel), "[held paid paid conflict]")
	expect(t, verdict(call.Answer), "succeeded")

	pay, settle.Preimage = b.node.bill(hold, b.far.hint())
	cancel.Hash, call = pay.Hash, a.group.Call(pay)
	n.flow()
	n.mine(20)
	expect(t, answers(cancel, cancel, settle), "[cancelled cancelled conflict]")
	expect(t, verdict(call.Answer), "rejected")
}

func TestHazard50HeldPaymentIsGivenBackInTime(t *testing.T) {
	n, hub, a, _ := twoPhones(t)
	pay, _ := hub.bill(hold)
	h := sendPart(a.far, pay, 1e6)
	restart(hub)
	n.mine(switchkit.DefaultFinalDelta - switchkit.HoldMargin - 1)
	expect(t, h, "pending")
	n.mine(1)
	expect(t, []any{h, hub.invoiceOf(pay.Hash).Status}, "["+rejected+" cancelled]")
}

func TestAHeldPaymentIsNotClaimedFromBehindTheTip(t *testing.T) {
	n, hub, a, _ := twoPhones(t)
	pay, preimage := hub.bill(hold)
	h := sendPart(a.far, pay, 1e6)
	n.height += switchkit.DefaultFinalDelta
	answer := hub.ask(pay.Hash, &op.SettleInvoice{Preimage: preimage})
	expect(t, []any{verdict(answer), hub.invoiceOf(pay.Hash).Status}, "[conflict cancelled]")
	expect(t, h, rejected)
}

func TestInvoicesExpire(t *testing.T) {
	n := newNetwork(t, 1)
	a := n.connect(n.newNode(1), n.newNode(1))
	var pay *op.Pay
	for range invoices.ExpiriesPerStep + 10 {
		pay, _ = a.node.bill(nil)
	}
	lasting, _ := a.node.bill(func(add *op.AddInvoice) { add.Expires = time.Time{} })
	n.pass(time.Hour - time.Second)
	early := sendPart(a, pay, 1)
	restart(a.node)
	a.node.events = nil
	n.pass(2 * time.Second)
	if len(a.node.events) != invoices.ExpiriesPerStep+10 || verdict(a.node.events[0]) != "expired" || !a.group.Wake().IsZero() {
		t.Fatalf("%d events, and a wake time of %v", len(a.node.events), a.group.Wake())
	}
	expect(t, []injected{early, sendPart(a, pay, 1e6), sendPart(a, lasting, 1e6)}, "["+rejected+" "+rejected+" claimed]")
}

func TestNoInvoiceExpiresWhileTheDateIsUnknown(t *testing.T) {
	n := newNetwork(t, 1)
	a := n.connect(n.newNode(1), n.newNode(1))
	pay, _ := a.node.bill(nil)
	a.node.bill(nil)
	a.node.dateUnknown = true
	n.pass(2 * time.Hour)
	expect(t, []injected{sendPart(a, pay, 1e6)}, "[claimed]")
	a.node.dateUnknown, a.node.events = false, nil
	n.pass(2 * time.Second)
	if len(a.node.events) != 1 || verdict(a.node.events[0]) != "expired" {
		t.Fatalf("once the date is known the other expires, but the events are %v", a.node.events)
	}
}

func TestAddInvoice(t *testing.T) {
	nd := newNetwork(t, 1).newNode(1)
	for _, test := range []struct {
		add  op.AddInvoice
		want string
	}{
		{op.AddInvoice{Preimage: &ln.Preimage{}}, "invalid"},
		{op.AddInvoice{Amount: -1}, "invalid"},
		{op.AddInvoice{FinalDelta: switchkit.MinFinalDelta - 1}, "invalid"},
		{op.AddInvoice{Expires: time.Unix(1<<40, 0)}, "invalid"},
		{op.AddInvoice{Amount: 1}, "open"},
		{op.AddInvoice{Amount: 1}, "open"},
		{op.AddInvoice{Amount: 2}, "conflict"},
	} {
		expect(t, verdict(nd.ask(ln.Hash{}, &test.add)), test.want)
	}
	expect(t, len(nd.events), "1")
}

func TestAPartThatACloseHasLostGivesBackItsWholePayment(t *testing.T) {
	for last, want := range map[ln.Msat]string{
		600_000: "[" + rejected + " " + rejected + " conflict cancelled]",
		500_000: "[mpp_timeout mpp_timeout conflict open]",
	} {
		n, hub, a, b := twoPhones(t)
		pay, preimage := hub.bill(hold)
		first, second := sendPart(a.far, pay, 400_000), sendPart(b.far, pay, last)
		lose := func(id uint64) {
			b.far.group.Submit(func(s *testShard) {
				s.Invoices.Withdraw(&htlc.Unclaimable{Channel: b.far.alias, ID: id, Hash: pay.Hash})
			})
			n.flow()
		}
		lose(second.id + 1)
		expect(t, []injected{first, second}, "[pending pending]")
		lose(second.id)
		answer := hub.ask(pay.Hash, &op.SettleInvoice{Preimage: preimage})
		expect(t, []any{first, second, verdict(answer), hub.invoiceOf(pay.Hash).Status}, want)
	}
}

func TestALeaderWhoseClockIsBehindWaitsNoLongerForASet(t *testing.T) {
	n, hub, a, _ := twoPhones(t)
	pay, _ := hub.bill(nil)
	first := sendPart(a.far, pay, 400_000)
	n.Skip(-time.Hour)
	restart(hub)
	n.pass(invoices.SetTimeout)
	expect(t, first, "mpp_timeout")
}

// A payee that catches up can learn of a repayment before it learns of the loss.
func TestARepaymentAndItsLossCancelInEitherOrder(t *testing.T) {
	for amounts, want := range map[[2]ln.Msat]string{{1e6, -1e6}: "[reversed 1000000 paid 0]", {-1e6, 1e6}: "[paid 0 paid 0]"} {
		n, hub, a, _ := twoPhones(t)
		pay, _ := hub.bill(nil)
		expect(t, sendPart(a.far, pay, 1e6), "claimed")
		var seen []any
		for _, amount := range amounts {
			hub.shard(pay.Hash[:]).Submit(func(s *testShard) { s.Invoices.Reverse(&htlc.Reversal{Hash: pay.Hash, Amount: amount}) })
			n.flow()
			restart(hub)
			invoice := hub.invoiceOf(pay.Hash)
			seen = append(seen, invoice.Status, int64(invoice.Reversed))
		}
		expect(t, seen, want)
	}
}

// A shard reads the blocks that it has missed before it looks at the clock, so the close comes before the expiry.
func TestACloseFindsThePartOfAnInvoiceThatHasExpiredMeanwhile(t *testing.T) {
	for name, closed := range map[string]func(*invoices.Registry, *htlc.Unclaimable){
		"withdrawn": (*invoices.Registry).Withdraw,
		"disowned":  (*invoices.Registry).Disown,
	} {
		t.Run(name, func(t *testing.T) {
			n, hub, a, _ := twoPhones(t)
			pay, _ := hub.bill(func(add *op.AddInvoice) { add.Expires = n.Now().Add(invoices.SetTimeout / 2) })
			part := sendPart(a.far, pay, 400_000)
			n.Skip(time.Hour)
			hub.shard(pay.Hash[:]).Step(func(s *testShard) {
				closed(s.Invoices, &htlc.Unclaimable{Channel: a.far.alias, ID: part.id, Hash: pay.Hash})
			})
			n.flow()
			expect(t, []any{part, hub.invoiceOf(pay.Hash).Status}, "["+rejected+" expired]")
		})
	}
}
