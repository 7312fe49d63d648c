package payer

import (
	"sort"

	"harborlane.example/spliced/internal/base/ln"
)

// The price that a trampoline names has a margin, and is for its likeliest route. It takes any that covers some route.

const (
	// bidSteps is how finely a bid divides the range between two prices.
	bidSteps = 1 << 20
	// maxUntried bounds the payments whose prices are kept for a retry.
	maxUntried = 64
)

// prices is by trampoline.
type prices map[ln.NodeID]ln.Policy

func (w *Way) price() ln.Policy { return w.Route.Hops[0].Policy }

func (w *Way) setPrice(price ln.Policy) {
	w.Route.Hops = []ln.Hop{{Node: w.Route.Node(0), Policy: price}} // Parts share the old ones.
}

// bid lowers a trampoline's fee toward least until the payment can be planned. If that fails, it changes nothing.
func (p *payment) bid(w *Way, least ln.Policy) (fits bool) {
	named := w.price()
	fitsAt := func(step int) bool {
		price := named
		price.BaseFee -= (named.BaseFee - least.BaseFee) * ln.Msat(step) / bidSteps
		price.FeePPM -= uint32(int64(named.FeePPM-least.FeePPM) * int64(step) / bidSteps)
		w.setPrice(price)
		legs, refusal := p.planNearby()
		return legs != nil && refusal == nil
	}
	if fits = fitsAt(bidSteps) && fitsAt(sort.Search(bidSteps, fitsAt)); !fits {
		w.setPrice(named)
	}
	return fits
}

// lastBid offers all that we can to a trampoline whose price is beyond us, unless it has declined as much.
func (p *payment) lastBid() (made bool) {
	for i := range p.Nearby.Ways {
		w := &p.Nearby.Ways[i]
		declined, named := p.declined[w.Route.Node(0)]
		if !named || !w.Route.Trampoline || w.Repriced {
			continue
		}
		price := w.price()
		if p.bid(w, declined) && (w.price().ExpiryDelta > declined.ExpiryDelta || w.price().Fee(p.Deliver) > declined.Fee(p.Deliver)) {
			w.Repriced = true
			return true
		}
		w.setPrice(price)
	}
	return false
}

func higher(a, b ln.Policy) ln.Policy {
	return ln.Policy{BaseFee: max(a.BaseFee, b.BaseFee), FeePPM: max(a.FeePPM, b.FeePPM), ExpiryDelta: max(a.ExpiryDelta, b.ExpiryDelta)}
}

// keepPrices is for a payment whose time is up. A hub that has sent some parts names its price only once the payee has given those
// back, which takes all that time, and would again at a retry.
func (py *Payer) keepPrices(p *payment) {
	if len(p.declined) == 0 {
		return
	}
	if py.untried == nil || len(py.untried) >= maxUntried {
		py.untried = map[ln.Hash]prices{}
	}
	py.untried[p.To.Hash] = prices{}
	for _, w := range p.Nearby.Ways {
		if w.Route.Trampoline {
			py.untried[p.To.Hash][w.Route.Node(0)] = w.price()
		}
	}
}

// resumePrices begins a retry at those prices, or as near as it can afford.
func (py *Payer) resumePrices(p *payment) {
	for i := range p.Nearby.Ways {
		w := &p.Nearby.Ways[i]
		if named, kept := py.untried[p.To.Hash][w.Route.Node(0)]; kept && w.Route.Trampoline {
			stated := w.price()
			if w.setPrice(higher(stated, named)); !p.bid(w, stated) {
				w.setPrice(stated)
			}
		}
	}
	delete(py.untried, p.To.Hash)
}
