package electrum

import (
	"slices"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/ln"
)

// rateMemory is the number of blocks after which the last estimate is no better a guess than the one that a node starts with.
const rateMemory = 144

// market is what the Client makes of its servers' estimates.
type market struct {
	rate, initial ln.FeeRate
	// estimatedAt is the height at which an independent server last had one, and warned says that the lack has been logged.
	estimatedAt int32
	warned      bool
}

// readEstimate returns zero if the server has none.
func (c *conn) readEstimate() (ln.FeeRate, error) {
	var estimate float64
	if err := c.batch(newRequest(&estimate, "blockchain.estimatefee", chain.FeeTarget)); err != nil || estimate <= 0 {
		return 0, err
	}
	return chain.EstimatedRate(estimate), nil
}

// weighEstimates takes the lower median of all the servers' estimates, within the range of the independent ones.
// A server that is behind has no say. With no independent estimate it keeps the last rate, which soon counts as unknown.
func (c *Client) weighEstimates() {
	if !c.lookout.Floating {
		return
	}
	var all, independent []ln.FeeRate
	for _, one := range c.servers {
		if one.findings == nil || one.findings.estimate == 0 || c.trails(one) {
			continue
		}
		all = append(all, one.findings.estimate)
		if one.Independent {
			independent = append(independent, one.findings.estimate)
		}
	}
	c.lookout.Guess(len(independent) == 0)
	switch f := &c.fees; {
	case len(independent) > 0:
		c.lookout.Dispute(slices.Max(independent))
		slices.Sort(all)
		f.rate = min(max(all[(len(all)-1)/2], slices.Min(independent)), slices.Max(independent))
		f.estimatedAt, f.warned = c.best.tip().Height, false
	case c.best.tip().Height >= f.estimatedAt+rateMemory:
		f.rate = f.initial
	}
	if len(independent) == 0 && !c.fees.warned && slices.ContainsFunc(c.servers, func(one *server) bool { return one.Independent && c.current(one) }) {
		c.fees.warned = true
		c.log.Warn("no independent Electrum server has a fee estimate; add one that has, or set chain.fees to a rate")
	}
}

// FeeRate implements chain.Source.
func (c *Client) FeeRate() ln.FeeRate {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.fees.rate
}
