package sim

import (
	"harborlane.example/spliced/internal/base/ln"
)

// The hub's operator names no peer, so each one without the claim window is a stranger.

const defaultStrangerLimit ln.Sat = 10_000_000

// drawStrangerLimit gives one hub in four a limit that the run's payments can fill.
func (w *world) drawStrangerLimit() {
	w.strangerLimit = defaultStrangerLimit
	if w.has("stranger-limit") && w.oneIn(4) && !w.corner.public { // the checks would count named peers too
		w.strangerLimit = pick[ln.Sat](w, 100_000, 400_000)
	}
}

// payeeLimit is small in the same runs, and otherwise the default.
func (w *world) payeeLimit() ln.Sat {
	if w.strangerLimit == defaultStrangerLimit {
		return 0
	}
	return w.strangerLimit
}

// checkStrangerLimit adds up what strangers have cost the hub, with whatever excuse. No theft outlasts the 2,016
// blocks for which a loss counts.
func (w *world) checkStrangerLimit() {
	if !w.hub.sound() {
		return
	}
	var total ln.Msat
	lostTo := map[*node]ln.Msat{}
	for _, p := range w.payments {
		if p.to.proposal == nil || p.from.node == w.hub || p.from.node.liar || p.from.cheat() != nil {
			continue
		}
		in, out := p.legs()
		var lost leg
		switch {
		case !p.forwarded() && p.received && in.fate == returned:
			lost = in
		case !p.lostByHub():
			continue
		case out.spentAt > in.deadline()-claimAhead || in.closedAt == 0: // the payee kept the preimage for too long
			lost = out
		default:
			lost = in
		}
		if lost.payer.windowed() {
			continue
		}
		peer := lost.payer.endOf(w.hub).other().node
		total += lost.amount
		lostTo[peer] += lost.amount
		if total > w.strangerLimit.Msat() || lostTo[peer] > w.strangerLimit.Msat()/2 {
			w.fail("strangers have cost the hub %d msat, and %v alone %d, where their limit is %d sat", total, peer, lostTo[peer], w.strangerLimit)
		}
	}
}
