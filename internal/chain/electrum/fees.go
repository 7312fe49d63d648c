package electrum

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
)

// rateMemory is the number of blocks after which the last estimate is no better a guess than the one that a node starts with.
const rateMemory = 144

// quotePatience is how long a start or a wake holds payments back for every independent server's estimate.
const quotePatience = 6 * time.Second

// market is what the Client makes of its servers' estimates.
type market struct {
	rate, initial ln.FeeRate
	// capped says that rate is less than the estimates so far.
	capped bool
	// estimatedAt is the height at which an independent server last had one, and warned says that the lack has been logged.
	estimatedAt int32
	warned      bool
}

// readEstimate returns zero if the server has none.
func (c *conn) readEstimate() (ln.FeeRate, error) {
	var estimate float64
	err := c.batch(askEstimate(&estimate))
	return rateOf(estimate), err
}

func askEstimate(into *float64) *request {
	return newRequest(into, "blockchain.estimatefee", chain.FeeTarget)
}

func rateOf(estimate float64) ln.FeeRate {
	if estimate <= 0 {
		return 0
	}
	return chain.EstimatedRate(estimate)
}

// quote is a server's estimate, or zero, with its height then.
type quote struct {
	rate   ln.FeeRate
	height int32
	// paid, if it has been read, is the lowest mean rate of its last blocks.
	paid ln.FeeRate
	// unproved says that the server has refused to show that.
	unproved bool
}

// quoted reports the server's latest. That of its greeting counts until its first pass has ended, which a hub can make slow.
func (one *server) quoted() (q quote, given bool) {
	switch {
	case one.findings != nil:
		q = one.findings.quote
		q.height = one.findings.upTo.Height
		return q, true
	case one.greeting != nil:
		return *one.greeting, true
	}
	return q, false
}

// awaitsQuote reports whether an independent server that is worth waiting for has yet to give one. The quickest may be the one that lies.
func (c *Client) awaitsQuote() bool {
	return slices.ContainsFunc(c.servers, c.owesQuote)
}

func (c *Client) owesQuote(one *server) bool {
	q, given := one.quoted()
	heard := one.findings != nil || given && c.fresh(q)
	return c.lookout.Floating && one.Independent && !heard && c.expects(one, time.Now())
}

// quoteIsComing leaves out a server that has asked to be left alone, which takes longer than most runs.
func (c *Client) quoteIsComing(one *server) bool { return c.owesQuote(one) && !one.excuse.throttled }

func (c *Client) fresh(q quote) bool { return q.height+chain.FinalDepth > c.best.tip().Height }

// weighEstimates takes the lower median of the independent servers' estimates. The hub's have no say, since it gains by an error
// either way, and nor has a server that is behind. With no estimate it keeps the last rate, which soon counts as unknown.
func (c *Client) weighEstimates() {
	if !c.lookout.Floating {
		return
	}
	var independent []ln.FeeRate
	var listed int
	var last quote
	for _, one := range c.servers {
		if !one.Independent {
			continue
		}
		listed++
		if q, _ := one.quoted(); q.rate != 0 && c.fresh(q) {
			independent, last = append(independent, q.rate), q
			c.fees.estimatedAt = max(c.fees.estimatedAt, min(q.height, c.best.tip().Height)) // A greeting may claim any height.
		}
	}
	if listed > 1 && len(independent) == 1 && last.unproved { // Nothing could contradict it.
		independent = nil
	}
	c.lookout.Guess(len(independent) == 0)
	c.caveats.Unquoted, c.caveats.Unseconded = slices.ContainsFunc(c.servers, c.quoteIsComing), listed > 1 && len(independent) < 2
	switch f := &c.fees; {
	case len(independent) > 0:
		dearest := slices.Max(independent)
		if c.caveats.Unseconded { // The blocks stand in for the server that could have contradicted a low estimate.
			dearest = max(dearest, last.paid)
		}
		c.lookout.Dispute(dearest)
		slices.Sort(independent)
		f.rate = independent[(len(independent)-1)/2]
		if f.capped = c.caveats.Unseconded && c.awaitsQuote() && f.rate > chain.UnsecondedRate; f.capped { // A bid cannot be taken back, and can still be raised.
			f.rate = chain.UnsecondedRate
		}
		f.warned = false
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
