package sim

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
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

// volley starts a few payments to and from a phone.
func (w *world) volley(n *node) {
	for range 1 + w.rand.IntN(5) {
		w.after(w.upTo(100*ms), func() {
			to := pick(w, w.endsOf(n)...)
			if to == nil {
				return
			}
			from := to.farEnd()
			if w.oneIn(2) {
				from, to = to, from
			}
			if from.stored != nil && to.stored != nil {
				amount := w.volleyAmount()
				w.start(from, to, max(1, min(amount, from.stored.Channel.Spendable/2)), pick(w, w.anyIntent(), w.anyIntent(), holdThenSettle, holdThenCancel))
			}
		})
	}
}

// amidPayments strikes at some step of a volley, and aims another at the phone while the fault is young.
// In a long storm a second mishap often follows, since what one leaves half done the other may undo.
func (w *world) amidPayments(n *node, strike func(*link)) {
	w.volley(n)
	types := pick(w, tripTypes[0], tripTypes[1], []lnwire.Type{lnwire.TypeUpdateFulfillHTLC})
	w.tripwires = append(w.tripwires, &tripwire{types: types, skip: w.rand.IntN(len(types)), on: n, strike: func(k *link) {
		strike(k)
		w.after(w.upTo(w.paced(5*time.Second)), func() { w.volley(n) })
		if w.long && w.oneIn(2) {
			w.after(w.upTo(pick(w, 100*ms, time.Second, w.blocks(30))), func() { w.followUp(n) })
		}
	}})
}

func (w *world) followUp(n *node) {
	switch kind := pick(w, "suspend", "suspend", "offline", "force-close", "chain-server"); {
	case !w.storming || !w.has(kind):
	case kind == "suspend":
		n.putAway(w.longOutage(), !w.oneIn(4))
	case kind == "offline":
		n.keepOffline(w.longOutage())
	case kind == "chain-server":
		n.machines[0].sicken(pick(w, stalled, dead), w.longOutage(), 0)
	default:
		w.forceClose(n)
	}
}

func (w *world) closeAmidPayments() {
	n := pick(w, w.peers()...)
	w.amidPayments(n, func(*link) { w.forceClose(n) })
}

// forceClose has either end close one of a phone's channels.
func (w *world) forceClose(n *node) {
	if e := pick(w, w.endsOf(n)...); e != nil && e.other().stored != nil {
		pick(w, e, e.other()).close(true)
	}
}

// drain has one end of a channel pay out all that it can, while small payments cross that. Each is
// affordable alone, and the opener pays the commitment's fee for them all. Sometimes there are about as
// many as would use up all that it has kept back.
func (w *world) drain() {
	const mostCrossing, leastFee, small = 130, 43_000, 450_000
	enough := func(e *end) int { return int((e.stored.Channel.Local - e.stored.Channel.Spendable) / leastFee) }
	ends := where(w.openEnds(), func(e *end) bool { return e.other().stored != nil })
	e, crossing := pick(w, ends...), 2+w.rand.IntN(8)
	if tight := pick(w, where(ends, func(e *end) bool {
		return e.side == 0 && !e.flooded && enough(e) <= mostCrossing && e.other().stored.Channel.Spendable > ln.Msat(enough(e))*small
	})...); tight != nil {
		e, tight.flooded = tight, true
		crossing += enough(e)/2 + w.rand.IntN(enough(e)/2+1)
	}
	if e == nil {
		return
	}
	w.count("channels drained")
	w.start(e, e.other(), max(1, e.stored.Channel.Spendable), keysend)
	adds := []lnwire.Type{lnwire.TypeUpdateAddHTLC, lnwire.TypeUpdateAddShort}
	w.tripwires = append(w.tripwires, &tripwire{types: adds, on: e.endOf(w.hub).other().node, prompt: true, strike: func(k *link) {
		k.busy = max(k.busy, w.now+w.upTo(400*ms))
		for range crossing {
			w.after(w.upTo(20*ms), func() { w.start(e.other(), e, ln.Msat(small-w.rand.IntN(100_000)), keysend) })
		}
	}})
}
