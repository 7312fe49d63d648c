package sim

import "harborlane.example/spliced/internal/base/ln"

// estimator is how a node's fee estimate differs from the market during the storm. The zero value is exact.
type estimator struct {
	// lag is how many blocks old the feerate is that it starts from.
	lag int32
	// bias is added to that, in percent.
	bias int64
	// fixed, if set, is given whatever the market does.
	fixed ln.FeeRate
}

// drawEstimators gives most nodes an estimate of their own, in one run of two. A hub's machines have different
// chain servers, so they lag differently too.
func (w *world) drawEstimators() {
	if !w.has("estimates") || w.oneIn(2) {
		return
	}
	w.count("seeds with differing estimates")
	for _, n := range w.nodes {
		bias := pick[int64](w, -25, -10, 0, 0, 10, 50)
		for _, m := range n.machines {
			m.estimator = estimator{lag: pick[int32](w, 0, 1, 3, 6), bias: bias}
			w.say(m, "estimates fees with %+v", m.estimator)
		}
	}
}

func (m *machine) estimate() ln.FeeRate {
	rate, e := m.chain.FeeRate(), m.estimator
	switch {
	case !m.storming:
		return rate
	case e.fixed != 0:
		return e.fixed
	}
	if old, known := m.market[m.chain.Tip().Height+1-e.lag]; known && e.lag > 0 {
		rate = old
	}
	return max(ln.MinFeeRate, ln.FeeRate(int64(rate)*(100+e.bias)/100))
}

// estimates is the range of a node's machines' estimates at one block.
type estimates struct{ low, high ln.FeeRate }

func (n *node) noteEstimates(height int32) {
	e := estimates{low: n.machines[0].estimate()}
	for _, m := range n.machines {
		e.low, e.high = min(e.low, m.estimate()), max(e.high, m.estimate())
	}
	n.estimated[height] = e
}

// priceAt is the feerate that the node had to pay for a place in a block, or believed that it had to.
func (n *node) priceAt(height int32) ln.FeeRate {
	return max(n.market[height], n.estimated[height].high)
}
