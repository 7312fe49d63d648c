package sim

import (
	"math"
	"time"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
)

// payBurst starts payments close together, so that updates cross each other and the splices.
func (w *world) payBurst() {
	for range 1 + w.rand.IntN(5) {
		w.after(w.upTo(300*ms), w.pay)
	}
}

func (w *world) pay() {
	from := pick(w, pick(w, w.openEnds(), w.splicing())...)
	if from == nil {
		return
	}
	amount := 1 + ln.Msat(w.rand.Int64N(pick[int64](w, 500_000, 20_000_000, 20_000_000, 150_000_000)))
	if w.oneIn(25) {
		amount = max(1, from.stored.Channel.Spendable)
	}
	w.start(from, from.farEnd(), amount, w.anyIntent())
}

func (w *world) anyIntent() intent {
	return pick(w, accept, accept, keysend, keysend, holdThenSettle, holdThenCancel, reject)
}

// farEnd draws the other end of a payment: that of the same channel, or a phone beyond the hub.
func (e *end) farEnd() *end {
	others := where(e.openEnds(), func(far *end) bool { return far.node != e.hub && far.node != e.node })
	if e.node == e.hub || len(others) == 0 || e.oneIn(3) {
		return e.other()
	}
	return pick(e.world, others...)
}

// volley starts a few payments to and from a phone, with sizes that are even in their logarithm: from
// dust to a fifth of a large channel.
func (w *world) volley(n *node) {
	for range 1 + w.rand.IntN(5) {
		w.after(w.upTo(100*ms), func() {
			to := pick(w, w.endsOf(n)...)
			if to == nil {
				return
			}
			from := to.farEnd()
			if w.oneIn(3) {
				from, to = to, from
			}
			if from.stored != nil && to.stored != nil {
				amount := ln.Msat(50_000 * math.Pow(8000, w.rand.Float64()))
				w.start(from, to, max(1, min(amount, from.stored.Channel.Spendable/2)), pick(w, w.anyIntent(), holdThenSettle))
			}
		})
	}
}

// amidPayments strikes at some step of a volley, and aims another at the phone while the fault is young.
func (w *world) amidPayments(n *node, strike func(*link)) {
	w.volley(n)
	types := pick(w, tripTypes[0], tripTypes[1], []lnwire.Type{lnwire.TypeUpdateFulfillHTLC})
	w.tripwires = append(w.tripwires, &tripwire{types: types, skip: w.rand.IntN(len(types)), on: n, strike: func(k *link) {
		strike(k)
		w.after(w.upTo(w.paced(5*time.Second)), func() { w.volley(n) })
	}})
}

func (w *world) closeAmidPayments() {
	n := pick(w, w.peers()...)
	w.amidPayments(n, func(k *link) {
		if e := pick(w, where(w.endsOf(k.node), func(e *end) bool { return e.other().node == k.other.node })...); e != nil {
			e.close(true)
		}
	})
}

// drain has one end of a channel pay out all that it can, while small payments cross that. Each is
// affordable alone, and the opener pays the commitment's fee for them all.
func (w *world) drain() {
	e := pick(w, w.openEnds()...)
	if e == nil || e.other().stored == nil {
		return
	}
	if !w.oneIn(4) {
		e = e.ends[0]
	}
	spread := w.upTo(2 * (e.node.latency + e.other().node.latency))
	w.after(w.upTo(spread), func() {
		if e.stored != nil {
			w.count("channels drained")
			w.start(e, e.other(), max(1, e.stored.Channel.Spendable), keysend)
		}
	})
	for range 2 + w.rand.IntN(pick(w, 8, 45)) {
		w.after(w.upTo(spread), func() { w.start(e.other(), e, ln.Msat(350_000+w.rand.IntN(100_000)), keysend) })
	}
}
