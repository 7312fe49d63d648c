package sim

import (
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"

	"github.com/btcsuite/btcd/chainhash/v2"
)

// This file has the rules for a payment that the hub collects first, and then delivers as the push of a splice or a new channel.

// maxOutgrown keeps a long storm short.
const maxOutgrown = 40

var arrivalTypes = []lnwire.Type{
	lnwire.TypeArrivalOffer, lnwire.TypeArrivalAnswer, lnwire.TypeArrivalResult, lnwire.TypeRollCall, lnwire.TypeAttemptSigned, lnwire.TypeTxSignatures,
}

// outgrow has a phone invoice more than any of its channels can receive. A fault often meets the payment.
func (w *world) outgrow() {
	room := func(n *node) (most ln.Msat) {
		for _, e := range w.endsOf(n) {
			most = max(most, e.stored.Channel.Receivable)
		}
		return most + 20_000_000
	}
	n := pick(w, where(w.peers(), func(n *node) bool { return !n.standard && len(w.endsOf(n)) > 0 && w.payerFor(n, room(n)) != nil })...)
	if n == nil || len(w.firstPayments) >= maxOutgrown {
		return
	}
	w.orderChannel(n, room(n)+ln.Msat(w.rand.IntN(1_000_000)), pick(w, accept, accept, accept, accept, reject), func(p *payment) {
		w.sendAmidFaults(p, arrivalTypes)
	})
}

// noteArrival takes each message as it leaves.
func (k *link) noteArrival(message lnwire.Message) {
	switch m := message.(type) {
	case *lnwire.ArrivalOffer:
		if p := k.purchaseOf(m.Hash); p != nil && k.node == k.hub && m.Via != (ln.ChannelID{}) {
			p.purchase.push = m.Push.Msat()
			k.backUpBeforeDebt(m)
		}
	case *lnwire.ArrivalAnswer:
		if p := k.purchaseOf(m.Hash); m.Preimage != nil && k.sound() && k.other.sound() && (p.intent != accept || p.purchase.tooDear || p.order.Amount-p.purchase.push > p.purchase.agreed) {
			k.fail("%v accepts %d msat for %v", k, p.purchase.push, p)
		}
	case *lnwire.ArrivalResult:
		k.stealNote(m)
		if p := k.purchaseOf(m.Hash); p != nil && m.Collected && k.node == k.hub {
			p.purchase.collected = true
			p.forgetFailedHTLC()
		}
	case *lnwire.RollCall:
		if e := k.endFor(m); e != nil && k.node == k.hub {
			e.called = &lnwire.RollCall{Push: m.Push, Joined: slices.Clone(m.Joined)}
		}
	case *lnwire.AttemptStart:
		if e := k.endFor(m); e != nil && k.node == k.hub {
			e.notePushes(m.TxID)
		}
	}
}

func (c *channel) notePushes(tx chainhash.Hash) {
	if m := c.called; m != nil {
		c.pushes[tx], c.pushedParts[tx] = m.Push, m.Push.Parts(m.Joined)
		if len(m.Joined) > 0 {
			c.count("splices that push several payments")
		}
	}
}

// forgetFailedHTLC has a collected payment judged as a push, though an earlier attempt was offered to its payee as an HTLC.
func (p *payment) forgetFailedHTLC() {
	if e := p.to; e.proposal != nil && e.hub.sound() {
		e.payments = slices.DeleteFunc(e.payments, func(other *payment) bool { return other == p })
		p.purchase.offeredTo, p.to = e, e.unbornEnd(e.node)
	}
}

func (w *world) purchaseOf(hash ln.Hash) *payment {
	if p := w.byHash[hash]; p != nil && p.purchase != nil {
		return p
	}
	return nil
}

// pushedIn is what a splice's push has added to an end's balance.
func (e *end) pushedIn(f *funding) ln.Sat {
	if e.node == e.hub {
		return -e.pushes[f.at.Hash].Amount
	}
	return e.pushes[f.at.Hash].Amount
}

// pushedOnChain adds up what final transactions have pushed for a payment.
func (p *payment) pushedOnChain() (bySplice, byOpening ln.Msat) {
	w, hash := p.from.world, p.order.Hash
	for _, c := range w.channels {
		for id, parts := range c.pushedParts {
			for _, push := range parts {
				if push.Hash == hash && w.depth(id) >= chain.FinalDepth {
					bySplice += push.Amount.Msat()
				}
			}
		}
		if w.depth(c.first.at.Hash) >= chain.FinalDepth && slices.ContainsFunc(c.proposal.Repays, func(r lnwire.Repayment) bool { return r.Hash == hash }) {
			byOpening += c.proposal.Push
		}
	}
	return bySplice, byOpening
}

// checkArrived holds an invoice to being pending until its money is final.
func (l *life) checkArrived(inv *op.Invoice) {
	p := l.purchaseOf(inv.Hash)
	if p == nil || !p.purchase.collected || inv.Status != op.InvoicePaid || !l.hub.sound() {
		return
	}
	if bySplice, byOpening := p.pushedOnChain(); bySplice+byOpening < inv.Received && l.sound() {
		l.fail("%v calls %v paid, and its push is not final", l, p)
	}
}

// arrivals lists the payments that were offered as pushes and never as HTLCs, by a hub that has kept its records.
func (w *world) arrivals() []*payment {
	return where(w.firstPayments, func(p *payment) bool { return p.purchase.push > 0 && p.to.proposal == nil && w.hub.sound() })
}

// undelivered finds a push that a sound phone still waits for.
func (w *world) undelivered() string {
	for _, p := range w.arrivals() {
		if bySplice, byOpening := p.pushedOnChain(); p.purchase.collected && bySplice+byOpening == 0 && p.to.node.sound() && !p.to.node.gone {
			return fmt.Sprintf("%v has not been", p)
		}
	}
	return ""
}

// checkArrivals holds each push to exactly once if its payer has paid, and otherwise never. It enters the money in what each node is due.
func (w *world) checkArrivals() {
	for _, p := range w.firstPayments {
		if p.purchase.push == 0 {
			continue
		}
		bySplice, byOpening := p.pushedOnChain()
		p.owe(p.to.node, bySplice, true) // That of an opening is counted with its channel.
		p.owe(w.hub, -bySplice, true)
		if p.to.proposal != nil {
			if bySplice+byOpening > 0 && w.hub.sound() && p.to.node.sound() && p.received {
				w.fail("%v was delivered both as a push and as an HTLC", p)
			}
			continue
		}
		if e := p.purchase.offeredTo; e != nil && w.hub.sound() && e.node.sound() && e.other().legOf(p.order.Hash).fate == delivered {
			w.fail("%v was delivered as an HTLC, and collected for a push too", p)
		}
		in := p.from.legOf(p.order.Hash)
		p.owe(p.from.node, -in.amount, in.fate != returned)
		p.owe(w.hub, in.amount, in.fate == delivered)
		if w.hub.sound() {
			p.checkArrival(in.fate, bySplice+byOpening)
		}
		if bySplice > 0 {
			w.count("payments spliced in")
		} else if byOpening > 0 {
			w.count("pushes repaid in a new channel")
		}
	}
}

func (p *payment) checkArrival(in fate, pushed ln.Msat) {
	payee, hash := p.to.node, p.order.Hash
	switch {
	case pushed > p.purchase.push:
		payee.fail("%v was pushed %d msat, where %d was offered", p, pushed, p.purchase.push)
	case pushed > 0 && in != delivered && p.from.sound() && !p.from.forcing:
		payee.fail("%v was pushed, and its payer's HTLC was %s", p, in)
	case !payee.sound():
	case in == delivered && pushed < p.purchase.push:
		payee.fail("%v cost its payer the money, and stayed with the hub", p)
	default:
		inv := ask[op.Invoice](payee, payee.shardOf(hash[:]), &op.GetInvoice{Hash: hash})
		if inv.Received != pushed || (inv.Status == op.InvoicePaid) != (pushed > 0) {
			payee.fail("%v was pushed %d msat, and its invoice is %s with %d", p, pushed, inv.Status, inv.Received)
		}
	}
}

// awaitArrivals comes before the script cancels the splices that are left.
func (w *world) awaitArrivals() {
	if w.undelivered() != "" {
		w.await(5*time.Minute, "every payment that the hub has collected must be delivered", w.undelivered)
	}
}
