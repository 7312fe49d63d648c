package htlcswitch

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// forward hands the hub a keysend from a to b that pays exactly its fee and delta, unless edited.
func forward(a, b *end, edit func(*htlc.Incoming, *onion.Payload)) injected {
	preimage := a.node.net.newPreimage()
	in := htlc.Incoming{Amount: 1_001_100, Hash: preimage.Hash(), Expiry: 1130}
	next := onion.Payload{Amount: 1e6, Expiry: 1050, Channel: new(b.far.alias)}
	edit(&in, &next)
	last := onion.Payload{Amount: next.Amount, Expiry: next.Expiry, Keysend: &preimage}
	return a.far.inject(in, onion.Hop{Node: a.far.node.id, Payload: next.Encode()}, onion.Hop{Node: b.node.id, Payload: last.Encode()})
}

func unchanged(*htlc.Incoming, *onion.Payload) {}

func TestForwardingChecks(t *testing.T) {
	_, _, a, b := twoPhones(t)
	for _, test := range []struct {
		want onion.Code
		edit func(*htlc.Incoming, *onion.Payload)
	}{
		{onion.FeeInsufficient, func(in *htlc.Incoming, _ *onion.Payload) { in.Amount-- }},
		{onion.FeeInsufficient, func(_ *htlc.Incoming, p *onion.Payload) { p.Amount = ln.MaxMoney.Msat() }},
		{onion.IncorrectExpiry, func(in *htlc.Incoming, _ *onion.Payload) { in.Expiry-- }},
		{onion.IncorrectExpiry, func(_ *htlc.Incoming, p *onion.Payload) { p.Expiry = 1<<32 - 1 }},
		{onion.ExpiryTooSoon, func(_ *htlc.Incoming, p *onion.Payload) { p.Expiry = 1003 }},
		{onion.AmountBelowMinimum, func(_ *htlc.Incoming, p *onion.Payload) { p.Amount = 0 }},
		{onion.InvalidPayload, func(_ *htlc.Incoming, p *onion.Payload) { p.Channel = nil }},
		{onion.UnknownNextPeer, func(_ *htlc.Incoming, p *onion.Payload) { *p.Channel = 0 }},
		{onion.UnknownNextPeer, func(_ *htlc.Incoming, p *onion.Payload) { *p.Channel += 77 }},
		{onion.UnknownNextPeer, func(_ *htlc.Incoming, p *onion.Payload) { *p.Channel = ln.ShardAlias(4, 1) }},
		{onion.TemporaryChannelFailure, func(in *htlc.Incoming, _ *onion.Payload) { in.Refuse = true }},
	} {
		expect(t, forward(a, b, test.edit), test.want.String())
	}
	expect(t, len(b.far.offers()), "0")
	expect(t, forward(a, b, unchanged), "claimed")
}

func TestMalformedOnions(t *testing.T) {
	_, _, a, b := twoPhones(t)
	expect(t, a.far.inject(htlc.Incoming{}, onion.Hop{Node: b.node.id, Payload: []byte{1, 0}}), "malformed invalid_onion_hmac")
	// The hub turns the next hop's complaint into a failure that the payer can read.
	expect(t, forward(a, b, func(_ *htlc.Incoming, p *onion.Payload) { *p.Channel = a.far.alias }), "invalid_onion_hmac")
}

func TestHazard50ExpiryTooFarIsFailed(t *testing.T) {
	_, _, a, b := twoPhones(t)
	expect(t, forward(a, b, func(in *htlc.Incoming, _ *onion.Payload) { in.Expiry = 1000 + switchkit.MaxExpiry + 1 }), "expiry_too_far")
	expect(t, forward(a, b, func(in *htlc.Incoming, _ *onion.Payload) { in.Expiry = 1000 + switchkit.MaxExpiry }), "claimed")
}

func TestHazard50ForwardThatWaitedTooLongIsNotOffered(t *testing.T) {
	n, _, a, b := twoPhones(t)
	b.far.group.Stop()
	h := forward(a, b, unchanged)
	n.mine(47)
	b.far.group.Restart()
	n.pass(time.Second)
	expect(t, h, "temporary_channel_failure")
	expect(t, len(b.far.offers()), "0")
}

func TestHazard45FailsBackOnlyOnAnAnswer(t *testing.T) {
	n, _, a, b := twoPhones(t)
	b.group.Stop()
	b.far.group.Stop()
	h := forward(a, b, unchanged)
	n.pass(time.Minute)
	b.far.group.Restart()
	n.pass(time.Hour)
	n.mine(200)
	expect(t, []any{h, len(b.far.offers())}, "[pending 1]")
	b.far.finish(0, htlc.Outcome{Local: op.Errorf(op.Rejected, "timed out on chain")})
	n.flow()
	expect(t, h, "permanent_channel_failure")
}

func TestHazard32PreimageOutlivesBothShards(t *testing.T) {
	n, _, a, b := twoPhones(t)
	b.group.Stop()
	h := forward(a, b, unchanged)
	a.far.group.Stop()
	b.group.Restart()
	n.flow()
	expect(t, b.far.group.Committed(b.far.key(ended, 0)) != nil, "true")

	// Twice the incoming shard gets the preimage, and the power fails before it is on its disk.
	for range 2 {
		a.far.group.Stalled = true
		b.far.group.Crash()
		a.far.group.Restart()
		n.Advance(5 * time.Second)
		a.far.group.Stop()
	}
	expect(t, h, "pending")
	a.far.group.Stalled = false
	b.far.group.Crash()
	a.far.group.Restart()
	n.flow()
	expect(t, h, "claimed")
}

func TestHazard47PreimageWinsOverAFailure(t *testing.T) {
	n, _, a, b := twoPhones(t)
	pay, preimage := b.node.bill(hold, b.far.hint())
	expect(t, a.node.pay(pay), "pending")
	origin := a.offers()[0].Origin
	for _, o := range []htlc.Outcome{{Local: op.Errorf(op.PeerOffline, "gone")}, {Preimage: &preimage}, {Reason: []byte{1}}} {
		a.group.Submit(func(s *testShard) { s.Resolved(&htlc.Outgoing{Origin: origin}, o) })
		n.Run()
		a.group.Crash()
	}
	expect(t, a.node.pay(pay), "succeeded")
	expect(t, len(a.offers()), "1")
}

func TestBacklogRefusesNewForwards(t *testing.T) {
	_, _, a, b := twoPhones(t)
	to := b.far.group.Env().Self()
	b.far.group.Stop()
	a.far.group.Submit(func(s *testShard) {
		for range switchkit.MaxBacklog - 1 {
			s.shard.Box.Send(to, &op.Done{})
		}
	})
	for _, want := range []string{"pending", "busy"} {
		pay, _ := b.node.bill(nil, b.far.hint())
		expect(t, a.node.pay(pay), want)
	}
}

// TestHazard34ExactlyOnce has every node pay the others while messages between shards are lost,
// channels pause, and groups crash at random points.
func TestHazard34ExactlyOnce(t *testing.T) {
	for seed := range uint64(12) {
		n := newNetwork(t, seed)
		hub, phones := n.star(4)
		orders := make([]*order, 24)
		for i := range orders {
			payer, payee := phones[i%4], phones[(i+1+i/4%3)%4]
			o := &order{payer: payer.node, payee: payee.node, refused: i%5 == 4}
			switch i % 6 {
			case 0:
				o.payer = hub
			case 1:
				o.payee = hub
			}
			o.pay, o.preimage = o.payee.bill(nil, payee.far.hint())
			if o.refused {
				o.pay.Secret[0]++
			}
			orders[i] = o
		}

		n.Loss = 0.25
		for range 4000 {
			switch e, dice := n.ends[n.Rand.IntN(len(n.ends))], n.Rand.IntN(100); {
			case dice < 4:
				orders[n.Rand.IntN(len(orders))].push()
			case dice < 6:
				hub.shards[n.Rand.IntN(len(hub.shards))].CrashMidFlush()
			case dice < 7:
				e.group.CrashMidFlush()
			case dice < 9:
				e.refusal = []op.Code{op.Paused, "", "", ""}[n.Rand.IntN(4)]
			case dice < 14:
				n.Skip(100 * time.Millisecond)
			case dice < 22:
				n.carry()
			default:
				n.Turn()
			}
		}
		n.Loss = 0
		for _, e := range n.ends {
			e.refusal = ""
		}
		for range 3 {
			for _, o := range orders {
				o.push()
			}
			n.pass(5 * time.Second)
		}
		audit(t, n, hub, orders)
	}
}

// order is a payment that its payer repeats after each retryable failure.
type order struct {
	payer, payee *node
	pay          *op.Pay
	preimage     ln.Preimage
	refused      bool
	call         *grouptest.Call
}

func (o *order) push() {
	if o.call == nil || op.Code(verdict(o.call.Answer)).Retryable() {
		o.call = o.payer.shard(o.pay.Hash[:]).Call(o.pay)
	}
}

func audit(t *testing.T, n *network, hub *node, orders []*order) {
	t.Helper()
	balance, origins := map[*node]ln.Msat{}, map[string]bool{}
	for _, e := range n.ends {
		for id, offer := range e.offers() {
			outcome, origin := e.far.outcome(uint64(id)), e.node.id.String()+string(offer.Origin)
			if outcome == nil || origins[origin] {
				t.Fatalf("HTLC %d of %v is unresolved, or was offered twice", id, e.alias)
			}
			if origins[origin] = true; outcome.Preimage != nil {
				balance[e.node] -= offer.Amount
				balance[e.far.node] += offer.Amount
			}
		}
	}
	for _, o := range orders {
		got := []string{verdict(o.call.Answer), verdict(o.payee.invoiceOf(o.pay.Hash))}
		if o.refused {
			expect(t, got, "[rejected open]")
			continue
		}
		expect(t, got, "[succeeded paid]")
		p := o.call.Answer.(*op.Payment)
		expect(t, p.Preimage == o.preimage, "true")
		balance[o.payer] += p.Amount + p.Fee
		balance[o.payee] -= p.Amount
		balance[hub] -= p.Fee
	}
	for nd, off := range balance {
		if off != 0 {
			t.Fatalf("node %v is off by %d msat", nd.id, off)
		}
	}
}

func TestAmountBelowMinimumNamesTheAmount(t *testing.T) {
	_, _, a, b := twoPhones(t)
	b.far.refusal = op.Invalid
	h := forward(a, b, unchanged)
	_, f, _ := onion.Unwrap(h.secrets, h.to.outcome(h.id).Reason)
	expect(t, []any{f.Code, f.Amount}, "[amount_below_minimum 1000000]")
}

func TestAForwardInTheMailStoresNoOnionAndOutlivesItsLeader(t *testing.T) {
	n, _, a, b := twoPhones(t)
	b.far.group.Stop()
	h := forward(a, b, unchanged)
	keys := a.far.group.Keys("ml")
	if len(keys) != 1 || len(a.far.group.Committed(keys[0])) > 20 {
		t.Fatalf("the letter is stored as %q", keys)
	}
	a.far.group.Crash()
	b.far.group.Restart()
	n.pass(time.Second)
	expect(t, []any{h, len(b.far.offers())}, "[claimed 1]")
}

func TestAForwardWhoseHTLCIsOverIsNotOfferedAgain(t *testing.T) {
	n, _, a, b := twoPhones(t)
	b.far.group.Stop()
	over, after := forward(a, b, unchanged), forward(a, b, unchanged)
	a.far.group.Step(func(s *testShard) { s.env.Delete([]byte(a.far.key(arrived, over.id))) })
	a.far.group.Commit()
	a.far.group.Crash()
	b.far.group.Restart()
	n.Advance(time.Second)
	expect(t, len(b.far.offers()), "1")
	n.flow()
	expect(t, after, "claimed")
}

func TestANodeShortOfSpaceMakesNoInvoiceButRepeatsOne(t *testing.T) {
	_, hub, _, _ := twoPhones(t)
	add := func(hash ln.Hash) string {
		return verdict(hub.ask(hash, &op.AddInvoice{Hash: hash, Expires: hub.net.Now().Add(time.Hour)}))
	}
	expect(t, add(ln.Hash{1}), "open")
	hub.shortOfSpace = true
	expect(t, add(ln.Hash{1}), "open")
	expect(t, add(ln.Hash{2}), "unavailable")
	hub.shortOfSpace = false
	expect(t, add(ln.Hash{2}), "open")
}

func TestANodeShortOfSpaceFinishesItsPaymentsAndBeginsNone(t *testing.T) {
	n, hub, a, b := twoPhones(t)
	held, preimage := b.node.bill(hold, b.far.hint())
	a.node.pay(held)
	for _, nd := range []*node{hub, a.node, b.node} {
		pay, _ := b.node.bill(nil, b.far.hint())
		nd.shortOfSpace = true
		expect(t, a.node.pay(pay), "unavailable")
		nd.shortOfSpace = false
		expect(t, a.node.pay(pay), "succeeded")
	}
	hub.shortOfSpace, a.node.shortOfSpace, b.node.shortOfSpace = true, true, true
	expect(t, verdict(b.node.ask(held.Hash, &op.SettleInvoice{Preimage: preimage})), "paid")
	n.flow()
	expect(t, a.node.pay(held), "succeeded")
}
