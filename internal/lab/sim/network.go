package sim

import (
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard"
	"harborlane.example/spliced/internal/network/named"
	"harborlane.example/spliced/internal/network/route"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// network is the run of the corner "trampoline". Phones and the hub pay a far node, in parts, through two routing peers:
//
//	phones - hub = routers = payee
//
// networkfaults.go has its faults, and relays.go its checks.
type network struct {
	*world
	phones, routers []*node
	payee           *node
	graph           *route.Graph
	orders          []*outsidePayment
	// mayRewind says that this run has that fault, and so none of the traffic that an override is allowed to lose.
	mayRewind, rewinding bool
	// lostFees is what the hourly totals have lost when sources were taken back to before their handover.
	lostFees ln.Msat
	// records counts those that have written a relay or a part's preimage. diesAt says after which of them the writer dies.
	records int
	diesAt  func(record int) bool
}

// trampolinePrice leaves room for a claim window toward the routing peer, and for that peer's delta.
var trampolinePrice = ln.Policy{BaseFee: 12_000, FeePPM: 1500, ExpiryDelta: 320}

func (w *network) run() {
	w.populate()
	if w.sabotage != nil {
		w.sabotage(w.world)
	}
	w.setUp()
	w.storm()
	w.end()
}

func (w *network) populate() {
	w.hub, w.strangerLimit = w.addNode("hub", 3, 3), defaultStrangerLimit
	w.graph = route.NewGraph(w.hub.ring.NodeID())
	add := func(name string) *node {
		n := w.addNode(name, 1, 1)
		n.latency = pick(w.world, ms, 10*ms, 30*ms)
		return n
	}
	for i := range 2 {
		phone, router := add(fmt.Sprint("phone", i+1)), add(fmt.Sprint("router", i+1))
		phone.plain, router.standard = w.oneIn(3), !w.oneIn(3)
		w.phones, w.routers = append(w.phones, phone), append(w.routers, router)
	}
	w.payee = add("payee")
	w.payee.standard = true
	for _, n := range w.nodes {
		n.anchorReserve = 100_000
	}
	w.mayRewind = w.has("override") && w.oneIn(2)
	often := pick(w.world, 10, 40, 1000)
	w.diesAt = func(int) bool { return w.has("crash") && w.oneIn(often) }
}

func (w *network) configure(l *life, cfg *shard.Config) {
	switch {
	case l.node == w.hub:
		cfg.Trampoline, cfg.Routes = trampolinePrice, search{l}
		cfg.SetRoom = func(peer ln.NodeID, room []ln.Msat) { w.graph.SetRoom(peer, room...) }
		for _, r := range w.routers {
			cfg.Named[r.ring.NodeID()] = named.Peer{Routing: true}
		}
	case slices.Contains(w.routers, l.node):
		cfg.AlwaysOn, cfg.Named[w.hub.ring.NodeID()], cfg.Named[w.payee.ring.NodeID()] = true, named.Peer{Routing: true}, named.Peer{}
	}
}

func (w *network) setUp() {
	w.fund()
	count := 0
	open := func(from *node, capacity ln.Sat, push ln.Sat, peers ...*node) {
		request := &op.Open{Key: w.newKey(), FeeLimit: ln.MaxMoney}
		for _, to := range peers {
			ask[op.Done](to, to.shardOfPeer(from), &op.Connect{Peer: from.ring.NodeID(), Addrs: []string{from.name}, Wait: true})
			request.Channels = append(request.Channels, op.NewChannel{Peer: to.ring.NodeID(), Capacity: capacity, Push: push.Msat()})
		}
		count += len(peers)
		ask[op.Opened](from, group.Control, request)
		w.await(20*time.Second, "the channels must open", func() string {
			if len(w.openEnds()) < 2*count {
				return "some have not"
			}
			return ""
		})
	}
	open(w.hub, 5_000_000, 4_000_000, w.phones[0])
	open(w.hub, 800_000, 600_000, w.phones[1], w.phones[1], w.phones[1])
	open(w.hub, 4_000_000, 500_000, w.routers...)
	for _, r := range w.routers {
		open(r, 5_000_000, 0, w.payee)
		// A low limit on one HTLC makes for many parts.
		last := w.channels[len(w.channels)-1].endOf(r)
		w.graph.Set(route.Direction{Channel: last.alias, From: r.ring.NodeID(), To: w.payee.ring.NodeID(), Capacity: 5_000_000, Policy: w.policy, MaxHTLC: pick[ln.Msat](w.world, 90_000_000, 150_000_000)})
	}
}

// outsidePayment is one to the far node, or a plain forward to the other phone.
type outsidePayment struct {
	from, to *node
	order    *op.Pay
	preimage ln.Preimage
	intent   intent
	// answer is the last that the client had.
	answer *op.Payment
}

func (p *outsidePayment) String() string {
	return fmt.Sprintf("payment %s of %d msat from %v", short(p.order.Hash), p.order.Amount, p.from)
}

func (w *network) payAny() {
	from := pick(w.world, w.phones[0], w.phones[0], w.phones[1], w.hub)
	if from == w.hub && w.mayRewind {
		from = w.phones[0]
	}
	amount := ln.Msat(15_000_000 + w.rand.Int64N(pick[int64](w.world, 50_000_000, 300_000_000, 700_000_000)))
	p := w.pay(from, amount, pick(w.world, accept, accept, holdThenSettle, holdThenSettle, holdThenCancel, reject))
	if p.intent == holdThenSettle || p.intent == holdThenCancel {
		w.after(w.between(time.Second, 15*time.Second), func() { w.endHold(p) })
	}
}

func (w *network) pay(from *node, amount ln.Msat, intent intent) *outsidePayment {
	return w.payTo(from, w.payee, amount, intent, nil)
}

func (w *network) payTo(from, to *node, amount ln.Msat, intent intent, hints [][]ln.Hop) *outsidePayment {
	p := &outsidePayment{from: from, to: to, preimage: w.secret(), intent: intent}
	p.order = &op.Pay{Key: w.newKey(), Payee: to.ring.NodeID(), Hash: p.preimage.Hash(), Amount: amount, Secret: w.secret(), FinalDelta: 120, MultiPart: hints == nil, Hints: hints}
	p.order.LocalRelay = p.preimage[0]%2 == 0
	invoice := &op.AddInvoice{Hash: p.order.Hash, Secret: p.order.Secret, Amount: amount, FinalDelta: switchkit.MinFinalDelta}
	switch intent {
	case accept:
		invoice.Preimage = &p.preimage
	case reject:
		invoice.Secret = w.secret()
	}
	w.orders = append(w.orders, p)
	p.to.call(group.Shard(0), invoice, func(any) { w.send(p, 2) })
	return p
}

func (w *network) send(p *outsidePayment, retries int) {
	p.from.call(p.from.shardOf(p.order.Hash[:]), p.order, func(answer any) {
		p.answer, _ = answer.(*op.Payment)
		if p.answer == nil || p.answer.Status != op.PaymentFailed {
			return
		}
		w.checkFailed(p)
		if p.answer.Failure.Code.Retryable() && retries > 0 && w.storming {
			w.send(p, retries-1)
		}
	})
}

// endHold cancels what it cannot settle, so that a payment that comes late is not held for ever.
func (w *network) endHold(p *outsidePayment) {
	cancel := func(any) { p.to.call(group.Shard(0), &op.CancelInvoice{Hash: p.order.Hash}, nil) }
	if p.intent == holdThenSettle {
		p.to.call(group.Shard(0), &op.SettleInvoice{Preimage: p.preimage}, cancel)
	} else {
		cancel(nil)
	}
}

func (w *network) storm() {
	w.say("script", "THE STORM BEGINS")
	w.storming, w.calmAt = true, w.now+stormLength
	w.miner = miner{gap: func() time.Duration { return w.between(2*time.Second, 6*time.Second) }, lag: 300 * ms}
	w.repeatedly(1500*ms, w.payAny)
	w.splitOften(6 * time.Second)
	for _, f := range append(where(faults, func(f fault) bool { return slices.Contains(usualNetworkFaults, f.name) }), networkFaults...) {
		w.strikeOften(f, w.interval(f))
	}
	w.sleep(w.calmAt - w.now)
	w.storming = false
}

func (w *network) end() {
	w.heal()
	if w.has("vanish") && w.hub.sound() && w.oneIn(4) {
		w.strand()
	} else if w.mayRewind && !w.hub.backedUp {
		w.forgetForwards()
	}
	w.sleep(15 * time.Second)
	for _, p := range w.orders {
		p.to.call(group.Shard(0), &op.CancelInvoice{Hash: p.order.Hash}, nil)
	}
	w.say("script", "DRAINING")
	w.awaitMoves()
	w.miner = miner{gap: func() time.Duration { return 700 * ms }, lag: 20 * ms}
	w.await(20*time.Minute, "every payment must end", w.unfinished)
	for _, p := range w.orders {
		w.checkEnded(p)
	}
	w.checkBooks()
	w.sleep(0)
}
