package electrum

import (
	"slices"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/ln"
)

// readEstimate returns zero if the server has none.
func (c *conn) readEstimate() (ln.FeeRate, error) {
	var estimate float64
	if err := c.batch(newRequest(&estimate, "blockchain.estimatefee", chain.FeeTarget)); err != nil || estimate <= 0 {
		return 0, err
	}
	return chain.EstimatedRate(estimate), nil
}

// weighEstimates takes the lower median of all the servers' estimates, within the range of the independent ones.
// With none of those it keeps the last rate.
func (c *Client) weighEstimates() {
	if !c.lookout.Floating {
		return
	}
	var all, independent []ln.FeeRate
	for _, one := range c.servers {
		if one.findings == nil || one.findings.estimate == 0 {
			continue
		}
		all = append(all, one.findings.estimate)
		if one.Independent {
			independent = append(independent, one.findings.estimate)
		}
	}
	c.lookout.Guess(len(independent) == 0)
	if len(independent) > 0 {
		slices.Sort(all)
		c.feeRate = min(max(all[(len(all)-1)/2], slices.Min(independent)), slices.Max(independent))
	}
}

// FeeRate implements chain.Source.
func (c *Client) FeeRate() ln.FeeRate {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.feeRate
}
