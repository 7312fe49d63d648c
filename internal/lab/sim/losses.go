package sim

import (
	"cmp"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/money/ledger"
)

// mostUnclaimed is the limit of docs/internals/exposure.md on what one channel's payments that are not worth claiming can cost.
const mostUnclaimed ln.Sat = 100_000

// checkLosses judges the forwards that the hub paid for and did not collect. Every one needs an excuse and is a
// loss in its export, and the small ones of a channel keep to their limit.
func (w *world) checkLosses() {
	if w.hub.liar || w.hub.thief {
		return
	}
	booked := w.hub.bookedLosses()
	borne := map[*channel]ln.Msat{}
	for _, p := range where(w.payments, (*payment).lostByHub) {
		in, out := p.legs()
		why := forwardExcuse(in, out)
		if in.payee().stale || out.payer.stale {
			if bug := cmp.Or(in.payee().unrecoverable(), out.payer.unrecoverable()); bug != inexcusable {
				w.count("forwards lost: " + string(bug))
				continue
			}
			why = cmp.Or(why, staleExcuse(in, out))
		}
		if why == inexcusable {
			why = emptyWalletExcuse(in, out)
		}
		if why == inexcusable {
			w.fail("%v was paid by the hub, which was running: it got %v, and gave %v", p, in, out)
		}
		w.say(w.hub, "LOST %v, %v for %v: %s", p, in, out, why)
		w.count("forwards lost: " + string(why))
		if lost := booked[p.order.Hash.String()]; lost < out.amount && (!in.payee().stale || in.closedAt == 0) { // or checkStaleLosses judges it
			w.fail("the hub paid %d msat for %v, whose payer's HTLC was %s, and exports a loss of %d", out.amount, p, in.fate, lost)
		}
		// The limit goes by the market when each payment was taken.
		takenAsSmall := w.hub.estimated[p.height].low.Fee(claimWeight) > out.amount.Sat()/2
		if why == wasAway || why == heldUp || why == reserveRanOut || w.hub.amnesiac || !takenAsSmall && countBlocks(p.height, in.deadline(), w.hub.spiked) > 0 {
			continue
		}
		c := p.from.channel
		if out.claimedLate() {
			c = p.to.channel
		}
		borne[c] += out.amount
		if borne[c] > mostUnclaimed.Msat() {
			w.fail("%v cost the hub %d msat in forwards, and it was running", c, borne[c])
		}
	}
}

// lostByHub reports whether the hub paid for a forward and did not collect it. A liar's wire cannot tell, and a
// penalty takes the payer's HTLC with all the rest.
func (p *payment) lostByHub() bool {
	if !p.forwarded() || p.to.proposal == nil || p.from.node.liar || p.to.node.liar || p.from.cheat() != nil {
		return false
	}
	in, out := p.legs()
	return out.fate == delivered && in.fate != delivered
}

// bookedLosses sums the export's losses for each payment hash, less those that it takes back.
func (n *node) bookedLosses() map[string]ln.Msat {
	lost := map[string]ln.Msat{}
	n.export(func(e *ledger.Entry) error {
		if e.Kind == ledger.Loss || e.Kind == ledger.Gain {
			lost[e.Reference] -= e.Amount
		}
		return nil
	})
	return lost
}
