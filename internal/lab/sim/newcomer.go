package sim

import (
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// terms are the hub's. Its least fee is above any that it charges to forward.
var terms = &lsps.Terms{MinFee: 2_000_000, FeePPM: 10_000, MaxPayment: 2_000_000_000, Spare: 200_000, MaxUnpaid: 12}

const maxNewcomers = 5

// purchase is what a first payment has besides.
type purchase struct {
	// agreed is the fee that its payee was quoted, and kept what the hub took from the last HTLC.
	agreed, kept ln.Msat
	// push is what the hub has offered to deliver by a splice, and collected says that it has told the payee that it owes that.
	push      ln.Msat
	collected bool
	// standing says that it names a standing order, so that its payer pays the forwarding fee. tooDear says that the policy does not allow its price.
	standing, tooDear bool
	// offeredTo is the end that was offered it as an HTLC before that, if any.
	offeredTo *end
}

// addNewcomer starts a phone with no coin and no channel.
func (w *world) addNewcomer() *node {
	n := w.addNode(fmt.Sprintf("new%d", len(w.nodes)), 1, 1)
	n.latency, n.deadlines, n.coinless, n.anchorReserve = pick(w, ms, 30*ms, 90*ms), w.nodes[1].deadlines, true, 0
	n.call(n.shardOfPeer(w.hub), &op.Connect{Peer: w.hub.ring.NodeID(), Addrs: []string{"hub"}}, nil)
	w.newcomers++
	return n
}

// welcome has a new phone, or sometimes an old one, order channels. A fault often meets the opening.
func (w *world) welcome() {
	n := pick(w, where(w.peers(), func(n *node) bool { return !n.standard })...)
	if w.newcomers < maxNewcomers && (n == nil || !w.oneIn(3)) {
		n = w.addNewcomer()
	}
	if n == nil {
		return
	}
	for range pick(w, 1, 1, 1, 2) {
		w.orderChannel(n, ln.Msat(5_000_000+w.rand.IntN(pick(w, 20_000_000, 300_000_000))), pick(w, accept, accept, accept, reject), func(p *payment) {
			w.sendAmidFaults(p, openingTypes)
		})
	}
}

// sendAmidFaults may put the payee to sleep, and have a fault strike at one of its messages of those types.
func (w *world) sendAmidFaults(p *payment, types []lnwire.Type) {
	n := p.to.node
	if !w.storming {
		return
	}
	if w.oneIn(4) {
		n.putAway(w.upTo(10*time.Second), w.oneIn(4))
	}
	if strike := pick(w, nil, (*link).disconnect, func(k *link) { k.reboot() }); strike != nil && w.has("crash") && w.has("disconnect") {
		w.tripwires = append(w.tripwires, &tripwire{types: types, skip: w.rand.IntN(8), on: n, strike: strike})
	}
	p.sendFirst()
}

var openingTypes = []lnwire.Type{
	lnwire.TypeOpenChannel, lnwire.TypeAcceptChannel, lnwire.TypeFundingCreated, lnwire.TypeFundingSigned, lnwire.TypeChannelReady,
	lnwire.TypeUpdateAddHTLC, lnwire.TypeUpdateFulfillHTLC,
}

// payerFor returns an end of another phone that can pay the amount, or nil.
func (w *world) payerFor(payee *node, amount ln.Msat) *end {
	return pick(w, where(w.openEnds(), func(e *end) bool {
		return e.node != w.hub && e.node != payee && e.stored.Channel.Spendable >= amount && (w.storming || e.sound() && !e.closing)
	})...)
}

// orderChannel does what package node does for an invoice that buys a channel.
func (w *world) orderChannel(payee *node, amount ln.Msat, intent intent, ready func(*payment)) {
	if w.corner.policies && !w.oneIn(5) {
		w.invoiceByPolicy(payee, amount, intent, ready)
		return
	}
	payee.call(payee.shardOfPeer(w.hub), &op.OrderChannel{Peer: w.hub.ring.NodeID(), Amount: amount, FeeLimit: amount / 2}, func(answer any) {
		if order, ok := answer.(*op.ChannelOrder); ok {
			invoice := &op.AddInvoice{Amount: amount, OpeningFee: order.Fee, Seller: &order.Peer}
			w.invoiceFor(payee, amount, intent, order.Hint, &purchase{agreed: order.Fee}, invoice, ready)
		}
	})
}

// invoiceFor completes and stores an invoice that names an order, if some phone can pay it.
func (w *world) invoiceFor(payee *node, amount ln.Msat, intent intent, hint ln.Hop, bought *purchase, invoice *op.AddInvoice, ready func(*payment)) {
	from := w.payerFor(payee, amount)
	if from == nil {
		return
	}
	p := &payment{from: from, to: w.unbornEnd(payee), preimage: w.secret(), intent: intent, purchase: bought}
	p.order = &op.Pay{
		Key: w.newKey(), Payee: payee.ring.NodeID(), Hash: p.preimage.Hash(), Amount: amount, Secret: w.secret(),
		FinalDelta: 120, Channel: from.alias, Hints: [][]ln.Hop{{hint}},
	}
	w.firstPayments, w.byHash[p.order.Hash] = append(w.firstPayments, p), p
	invoice.Hash, invoice.Preimage, invoice.Secret, invoice.FinalDelta = p.order.Hash, &p.preimage, p.order.Secret, switchkit.MinFinalDelta
	switch {
	case intent == reject && p.preimage[1]%2 == 0:
		p.intent, invoice.Preimage = holdThenCancel, nil
	case intent == reject:
		invoice.Secret = w.secret()
	}
	p.askPayee(invoice, func(any) {
		ready(p)
		if p.intent == holdThenCancel {
			p.abandon()
		}
	})
}

func (p *payment) sendFirst() {
	p.from.count("first payments sent")
	p.send()
}

// noteFirstPayment follows a payment to the channel that the hub has chosen for it.
func (e *end) noteFirstPayment(m *lnwire.UpdateAddHTLC) {
	p := e.byHash[m.Hash]
	switch {
	case e.node != e.hub:
	case p == nil || p.purchase == nil:
		if m.ExtraFee != 0 {
			e.fail("%v keeps %d msat of a payment that bought nothing", e, m.ExtraFee)
		}
	case m.ExtraFee > p.purchase.agreed || m.Amount+m.ExtraFee != p.order.Amount:
		e.fail("%v passes on %d msat of %v and keeps %d, where %d was agreed", e, m.Amount, p, m.ExtraFee, p.purchase.agreed)
	default:
		e.checkStanding(p, m)
		p.to, p.purchase.kept = e.other(), m.ExtraFee
		if !slices.Contains(e.payments, p) {
			e.payments = append(e.payments, p)
		}
	}
}

// kept is what the hub has taken from the amount.
func (p *payment) kept() ln.Msat {
	if p.purchase == nil {
		return 0
	}
	return p.purchase.kept
}

func (c *channel) zeroConf() bool { return c.proposal.ChannelType.Has(lnwire.ZeroConf) }

// onTrust reports whether the end may be in use before its funding is final: it was bought, and says so.
func (e *end) onTrust() bool { return e.zeroConf() && e.stored.Channel.Unconfirmed }

// noteUnpaid takes the hub's leave to close a channel that was not paid for at 144 confirmations, and by force at 288.
func (e *end) noteUnpaid() {
	if age := e.depth(e.first.at.Hash); e.stored.Channel.Owed > 0 && age >= 144 && e.status() != op.ChannelOpen && e.status() != op.ChannelOpening {
		if !e.closing && e.sound() && slices.ContainsFunc(e.sheet().paid[e.side], e.boughtWith) {
			e.fail("%v is closing as unpaid, and its fee has been paid", e)
		}
		e.closing, e.forcing = true, e.forcing || age >= 288 && e.status() == op.ChannelForceClosing
	}
}

// boughtWith reports whether an HTLC left the hub all of a channel's price.
func (c *channel) boughtWith(u update) bool {
	p := c.byHash[u.hash]
	return p != nil && p.purchase != nil && p.order.Amount-u.amount == p.purchase.agreed
}

// welcomeInCalm shows that the storm has wedged nothing: a new phone that is asleep is paid within seconds.
func (w *world) welcomeInCalm() {
	const amount ln.Msat = 10_000_000
	unpaid := where(w.channels, func(c *channel) bool { return c.ends[0].stored != nil && c.ends[0].stored.Channel.Owed > 0 })
	if !w.corner.newcomers || w.payerFor(nil, 2*amount) == nil || len(unpaid) >= terms.MaxUnpaid/w.hub.shards || w.hub.wallet().Spendable < 2_000_000 {
		return
	}
	n := w.addNewcomer()
	var p *payment
	w.orderChannel(n, amount, accept, func(ready *payment) {
		p = ready
		n.putAway(time.Hour, false)
		w.after(3*time.Second, p.sendFirst)
	})
	w.await(20*time.Second, "a new phone must be paid", func() string {
		if p == nil || p.answer == nil || p.answer.Status != op.PaymentSucceeded {
			return fmt.Sprintf("%v has not been", n)
		}
		return ""
	})
	n.takeOut()
	w.count("newcomers paid in the calm")
}

func (w *world) unconfirmed() string {
	for _, e := range w.openEnds() {
		if e.onTrust() && slices.Contains(w.live(), e.channel) {
			return fmt.Sprintf("that of %v has not", e)
		}
	}
	return ""
}

// checkPurchases holds the hub to one channel for each order, one fee for each channel, and a real funding.
func (w *world) checkPurchases() {
	for _, n := range where(w.peers(), (*node).sound) {
		bought := where(w.channels, func(c *channel) bool { return c.zeroConf() && c.funded && c.endOf(n) != nil })
		if orders := where(w.firstPayments, func(p *payment) bool { return p.to.node == n && p.deservesChannel() }); len(bought) > len(orders) {
			w.fail("%v was opened %d channels for %d orders", n, len(bought), len(orders))
		}
	}
	for _, c := range w.channels {
		dear := where(w.firstPayments, func(p *payment) bool {
			return p.to.channel == c && p.received && p.kept() > w.policy.Fee(p.order.Amount)
		})
		switch {
		case len(dear) > 1 && c.sound() || len(dear) > 0 && !c.zeroConf():
			w.fail("%v was paid for %d times", c, len(dear))
		case len(c.ends[0].offered) > 0 && w.depth(c.first.at.Hash) < chain.FinalDepth && !c.reportedUnfunded():
			w.fail("%v has carried payments, and its funding was never mined", c)
		case len(dear) > 0:
			w.count("channels bought")
		}
	}
	for _, p := range w.firstPayments {
		if p.to.proposal == nil && p.purchase.push == 0 && p.from.node.sound() && p.answer != nil && p.answer.Status == op.PaymentSucceeded {
			w.fail("%v succeeded, and the hub never passed it on", p)
		}
	}
}

// orderSpent reports whether a first payment's payee has had a bought channel closed, since an order gets only one.
func (p *payment) orderSpent() bool {
	return p.purchase != nil && slices.ContainsFunc(p.from.channels, func(c *channel) bool {
		return c.zeroConf() && c.endOf(p.to.node) != nil && c.closing
	})
}

// unbornEnd stands in for a payee's end while no channel carries the payment as an HTLC.
func (w *world) unbornEnd(payee *node) *end {
	unborn := &channel{world: w}
	unborn.ends = [2]*end{{channel: unborn, node: w.hub}, {channel: unborn, node: payee, side: 1}}
	return unborn.ends[1]
}
