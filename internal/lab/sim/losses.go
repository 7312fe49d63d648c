package sim

import (
	"harborlane.example/spliced/internal/ledger"
	"harborlane.example/spliced/internal/ln"
)

// mostUnclaimed is the limit of docs/exposure.md on what one channel's payments that are not worth claiming can cost.
const mostUnclaimed ln.Sat = 100_000

// checkLosses judges the forwards that the hub paid for and did not collect, whatever excuse the other rules have for each.
// Every one is a loss in its export, and those of one channel keep to the limit unless the hub was away.
func (w *world) checkLosses() {
	booked := w.hub.bookedLosses()
	borne := map[*channel]ln.Msat{}
	for _, p := range where(w.payments, (*payment).isHonestForward) {
		in, first := p.from.fateOf(p.order.Hash)
		out, last := p.to.other().fateOf(p.order.Hash)
		if out != delivered || in == delivered {
			continue
		}
		w.count("forwards that the hub lost")
		if lost := booked[p.order.Hash.String()]; lost < last.amount {
			w.fail("the hub paid %d msat for %v, whose payer's HTLC was %s, and exports a loss of %d", last.amount, p, in, lost)
		}
		if w.hub.missed(last.expiry-claimAhead, first.expiry) >= claimAhead {
			continue
		}
		c := p.from.channel
		if p.claimedLate(last) {
			c = p.to.channel
		}
		if borne[c] += last.amount; borne[c] > mostUnclaimed.Msat() {
			w.fail("%v cost the hub %d msat in forwards, and it was running", c, borne[c])
		}
	}
}

// isHonestForward reports whether the wire can be believed on both of a payment's channels.
func (p *payment) isHonestForward() bool {
	return p.from.channel != p.to.channel && p.to.proposal != nil && !p.from.node.liar && !p.to.node.liar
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
