package electrum

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/chain"
)

// errWoken ends the sessions from before a suspension. They have probably died unnoticed, and all that they know is old.
var errWoken = errors.New("the process has been suspended")

// current reports whether a server has searched for every reader, up to the best tip or a block or two below it.
func (c *Client) current(one *server) bool {
	return c.searched(one) && !c.trails(one)
}

// trails reports whether a server that has findings lacks blocks which could hold something final.
func (c *Client) trails(one *server) bool {
	return one.findings.upTo.Height+chain.FinalDepth <= c.best.tip().Height
}

// searched reports whether a server has searched for every reader, as far as it has the best chain.
func (c *Client) searched(one *server) bool {
	if one.findings == nil || !c.best.has(one.findings.upTo) {
		return false
	}
	for _, r := range c.readers {
		if found := c.resultFor(one, r); r.replaying || found == nil || found.until != 0 {
			return false
		}
	}
	return true
}

// owesSearch reports whether a server has yet to search for every reader, up to the tip that it has told of.
func (c *Client) owesSearch(one *server) bool {
	return !c.searched(one) || one.findings.announced != one.session.announced()
}

// noticeSuspension comes before anything is concluded from the servers' findings.
func (c *Client) noticeSuspension(now time.Time) {
	c.lookout.Beat(now)
	awake := c.lookout.Sight(now).Awake
	if awake.Equal(c.awake) {
		return
	}
	c.awake, c.began = awake, now
	for _, one := range c.servers {
		if one.session != nil {
			one.session.end(errWoken)
		}
		one.findings, one.greeting, one.failure, one.held, one.excuse = nil, nil, nil, 0, excuse{}
		one.redial.Ring()
	}
}

// awaitsServer reports whether an independent one that is worth waiting for has yet to show its chain.
func (c *Client) awaitsServer(now time.Time) bool {
	return slices.ContainsFunc(c.servers, func(one *server) bool { return one.Independent && one.findings == nil && c.expects(one, now) })
}

// newTipAge is how near to our clock a block's date must be, to show that it is new.
const newTipAge = 3 * time.Hour

// tellLookout leaves the node blind unless an independent server is current. No proof shows that a channel has not
// been closed, and the hub, which would gain by hiding that, must not be the only witness.
func (c *Client) tellLookout(now time.Time) {
	c.lookout.Asked(now)
	c.sighted = slices.ContainsFunc(c.servers, func(one *server) bool {
		return one.Independent && c.current(one) && c.fault(one) == nil
	})
	ahead := c.judgeClock(now)
	c.caveats.OldTip = c.best != nil && now.Sub(c.best.Time()).Abs() > newTipAge
	c.caveats.Unsearched = slices.ContainsFunc(c.servers, func(one *server) bool {
		return one.Independent && !one.excuse.throttled && c.expects(one, now) && c.owesSearch(one)
	})
	c.lookout.Qualify(c.caveats)
	if c.sighted = c.sighted && (!c.caveats.Unquoted || now.Sub(c.began) >= quotePatience); !c.sighted {
		c.lookout.Failed(c.independentFailure())
		return
	}
	report := chain.Report{Height: c.best.Height(), Headers: c.best.Height(), Stamp: c.best.at(c.best.Height()).Timestamp}
	report.Omission, report.Checked, report.ClockAhead = c.omission(), c.best.Headers, ahead
	report.Unpriced = c.lookout.Guessing() || c.fees.capped // A light phone has no blocks to guess from.
	if c.paced {
		report.Pace = c.best.pace()
	}
	c.lookout.Answered(now, report)
}

// independentFailure is nil while any independent server may only be slow.
func (c *Client) independentFailure() (failure error) {
	for _, one := range c.servers {
		if !one.Independent {
			continue
		}
		fault := c.fault(one)
		if fault == nil {
			return nil
		}
		failure = fmt.Errorf("the independent server %s: %w", one.Addr, fault)
	}
	return failure
}

func (c *Client) fault(one *server) error {
	f := one.findings
	if f == nil {
		return one.failure
	}
	if c.trails(one) {
		return fmt.Errorf("it has the best chain only up to block %d of %d", f.upTo.Height, c.best.Height())
	}
	for _, r := range f.byReader {
		if r.gap != nil {
			return r.gap
		}
	}
	return nil
}
