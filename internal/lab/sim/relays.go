package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/money/risk"
)

// This file judges payments into the network by the hub's HTLCs, as the transcripts and the chain show them.

// flow is what has become of a payment's HTLCs in one direction. Those that failed off chain are left out.
type flow struct {
	open, paid, timedOut ln.Msat
	parts, onChain       int
	// deadline is the earliest expiry of the open ones that come in, or the latest that those going out need of them.
	deadline int32
}

// flows has those into the hub, and those out of it.
type flows struct {
	in, out flow
	// refunded is set for a hash that no client has ordered. Only the hub may send one, to return what a payee did not take.
	refunded *node
}

func (w *network) flows() map[ln.Hash]*flows {
	all := map[ln.Hash]*flows{}
	for _, p := range w.orders {
		all[p.order.Hash] = new(flows)
	}
	for _, c := range w.channels {
		if e := c.endOf(w.hub); e != nil {
			w.addFlows(all, e)
		}
	}
	return all
}

// addFlows goes by the commitment that was mined, or else by the last that the hub has signed.
func (w *network) addFlows(all map[ln.Hash]*flows, hub *end) {
	peer := hub.other()
	held := peer.contents[slices.Max(slices.Collect(maps.Keys(peer.contents)))]
	_, closedBy := hub.current()
	if closedBy != nil {
		for _, e := range hub.ends {
			if number, ok := e.numbers[closedBy.TxHash()]; ok {
				held = e.contents[number]
			}
		}
	}
	s, taken := held.sheet(hub.first.balances, 0), map[int]bool{}
	for side := range 2 {
		flowOf := func(u update) *flow {
			if all[u.hash] == nil {
				all[u.hash] = &flows{refunded: peer.node}
			}
			if to := all[u.hash].refunded; to != nil && (side != hub.side || to != peer.node) {
				w.fail("%v has an HTLC for %v, which no client has ordered and which is no refund", hub, u.hash)
			}
			if side == hub.side {
				return &all[u.hash].out
			}
			return &all[u.hash].in
		}
		for _, u := range s.paid[side] {
			f := flowOf(u)
			f.paid, f.parts = f.paid+u.amount, f.parts+1
		}
		for _, u := range s.open[side] {
			switch f, witness := flowOf(u), w.spendOf(closedBy, u, taken); {
			case slices.ContainsFunc(witness, func(item []byte) bool { return len(item) == len(u.hash) && ln.Preimage(item).Hash() == u.hash }):
				f.paid, f.parts, f.onChain = f.paid+u.amount, f.parts+1, f.onChain+1
			case witness != nil:
				f.timedOut += u.amount
			case side == hub.side:
				f.open, f.deadline = f.open+u.amount, max(f.deadline, u.expiry+int32(w.policy.ExpiryDelta)+risk.Window(hub.windowed()))
			case f.open == 0:
				f.open, f.deadline = u.amount, u.expiry
			default:
				f.open, f.deadline = f.open+u.amount, min(f.deadline, u.expiry)
			}
		}
	}
}

// spendOf returns the witness that has spent an HTLC's output, or nil. Amounts are random, so outputs of one value belong to one payment.
func (w *network) spendOf(commitment *wire.MsgTx, u update, taken map[int]bool) wire.TxWitness {
	if commitment == nil {
		return nil
	}
	for i, out := range commitment.TxOut {
		if taken[i] || ln.Sat(out.Value) != u.amount.Sat() {
			continue
		}
		taken[i] = true
		at := wire.OutPoint{Hash: commitment.TxHash(), Index: uint32(i)}
		if tx, _ := w.spender(at); tx != nil {
			return tx.TxIn[slices.IndexFunc(tx.TxIn, func(in *wire.TxIn) bool { return in.PreviousOutPoint == at })].Witness
		}
		return nil
	}
	return nil
}

// checkRelays follows each signature of the hub's. Whatever it has paid, or may yet have to, must be covered by
// incoming HTLCs that it has not failed, with its fee and its margin of blocks.
func (w *network) checkRelays() {
	if w == nil || !w.hub.sound() {
		return
	}
	all := w.flows()
	w.checkRefunds(all)
	for _, p := range w.orders {
		f := all[p.order.Hash]
		in, out := f.in.open+f.in.paid, f.out.open+f.out.paid
		switch {
		case out == 0:
		case p.from == w.hub && out > p.order.Amount+p.order.Amount/100:
			w.fail("the hub has sent %d msat for its own %v", out, p)
		case p.from == w.hub:
		case out+w.leastFee(out) > in:
			w.fail("the hub has sent %d msat for %v, of which %d is paid, and has only %d coming in", out, p, f.out.paid, in)
		case f.in.paid == 0 && f.out.deadline > f.in.deadline:
			w.fail("a part of %v needs the incoming HTLC until block %d, and that expires at %d", p, f.out.deadline, f.in.deadline)
		}
	}
}

// checkRefunds lets the hub return to a payer only what it has collected from it, beyond what it has sent on and its fee.
func (w *network) checkRefunds(all map[ln.Hash]*flows) {
	for _, n := range w.nodes {
		var surplus, returned ln.Msat
		for _, f := range all {
			if f.refunded == n {
				returned += f.out.open + f.out.paid
			}
		}
		for _, p := range w.orders {
			if f := all[p.order.Hash]; p.from == n && f.out.paid > 0 {
				surplus += max(0, f.in.open+f.in.paid-f.out.paid-w.leastFee(f.out.paid))
			}
		}
		if returned > surplus {
			w.fail("the hub returns %d msat to %v, whose payments have left it %d", returned, n, surplus)
		}
	}
}

// leastFee is what the hub must keep if it sends that much, of which the routes' fees are under a hundredth.
func (w *network) leastFee(sent ln.Msat) ln.Msat { return w.policy.Fee(sent - sent/100) }

// checkFailed follows each failure that a client is told of.
func (w *network) checkFailed(p *outsidePayment) {
	if f := w.flows()[p.order.Hash]; w.hub.sound() && f.out.open+f.out.paid > 0 {
		w.fail("%v was reported as failed, with %d msat of its parts paid and %d open", p, f.out.paid, f.out.open)
	}
}

func (w *network) unfinished() string {
	all := w.flows()
	for _, p := range w.orders {
		if f := all[p.order.Hash]; f.in.open > 0 || f.out.open > 0 && w.hub.sound() {
			return fmt.Sprintf("%v has %+v", p, *f)
		}
	}
	for _, c := range w.channels {
		if e := c.endOf(w.hub); e != nil && w.hub.sound() && e.status() == op.ChannelOpen && e.stored.Channel.HTLCs > 0 {
			return fmt.Sprintf("%v has HTLCs", e)
		}
	}
	for _, n := range where(w.nodes, (*node).sound) {
		for _, h := range n.histories {
			for _, row := range rowsOf(store.NewDraft(&h.state)) {
				if bytes.HasPrefix(row[0], []byte(keyspace.Relays)) || bytes.HasPrefix(row[0], []byte(keyspace.PaymentParts)) {
					return fmt.Sprintf("%v still stores %x", n, row[0])
				}
			}
		}
	}
	return w.unanswered(func(*request) bool { return false })
}

// paidAKeeper reports whether the hub has paid a part to a spliced routing peer, which keeps a receipt, and that has not vanished.
func (w *network) paidAKeeper(hash ln.Hash) bool {
	return slices.ContainsFunc(w.channels, func(c *channel) bool {
		e := c.endOf(w.hub)
		if e == nil || e.other().node.standard || e.other().node.wasGone {
			return false
		}
		return slices.ContainsFunc(e.other().sheet().paid[e.side], func(u update) bool { return u.hash == hash })
	})
}

// checkEnded compares the payer's record, the payee's and the hub's HTLCs.
func (w *network) checkEnded(p *outsidePayment) {
	hash := p.order.Hash
	f := w.flows()[hash]
	stored, _ := p.from.try(p.from.shardOf(hash[:]), &op.GetPayment{Hash: hash}).(*op.Payment)
	invoice := ask[op.Invoice](p.to, group.Shard(0), &op.GetInvoice{Hash: hash})
	succeeded := stored != nil && stored.Status == op.PaymentSucceeded
	switch {
	case !p.from.sound():
	case !w.hub.sound() && f.out.paid > f.in.paid && f.out.onChain == 0 && !w.paidAKeeper(hash):
		w.count("relays whose preimage only a lost state had") // This is the open bug relay-1, which costs at most the payment.
	case f.out.paid > 0 && !succeeded:
		w.fail("%v did not succeed, and the hub has paid %d msat for it: %+v", p, f.out.paid, *f)
	case succeeded && invoice.Status != op.InvoicePaid:
		w.fail("%v succeeded, and its invoice is %s", p, invoice.Status)
	case p.from != w.hub && f.out.paid > 0 && f.out.paid+w.leastFee(f.out.paid) > f.in.paid:
		w.fail("the hub has paid %d msat for %v, and collected %d", f.out.paid, p, f.in.paid)
	case p.from != w.hub && f.in.paid > 0 && (!succeeded || f.in.paid > stored.Amount+stored.Fee):
		w.fail("the hub has collected %d msat for %v, whose record is %+v", f.in.paid, p, stored)
	}
	for what, so := range map[string]bool{
		"outside payments made":                       succeeded,
		"outside payments in parts":                   f.out.parts > 1,
		"outside payments split by a phone":           f.in.parts > 1,
		"outside payments collected on chain":         f.in.onChain > 0,
		"outside payments paid and timed out in part": f.out.onChain > 0 && f.out.timedOut > 0,
	} {
		if so {
			w.count(what)
		}
	}
}

func (w *network) checkBooks() {
	for _, n := range where(append(slices.Clip(w.phones), w.hub), (*node).sound) {
		var unknown ln.Msat
		summary := n.export(func(e *ledger.Entry) error {
			if e.Kind == ledger.Unknown {
				unknown += e.Channels
			}
			return nil
		})
		// Some of the lost fees may have been booked again, for peers that did not move.
		if !summary.Reconciled() || unknown < 0 || unknown > w.lostFees || unknown != 0 && n != w.hub {
			w.fail("%v exports %+v, with %d msat unknown", n, *summary, unknown)
		}
	}
}
