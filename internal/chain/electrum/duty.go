package electrum

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"time"
)

const (
	// redialFor is how long a server that has begun to fail is still expected. A phone's radio may be waking, or changing cells.
	redialFor = 4 * time.Second
	// maxStrikes is how many connections it may lose after that.
	maxStrikes = 2
)

// excuse is the evidence that a server is not worth waiting for, since it last answered all or the process woke.
type excuse struct {
	// since is when it began to fail.
	since   time.Time
	strikes int
	// throttled says that it is being left alone, at its own request.
	throttled bool
}

// note takes a failure. online says that the network was up meanwhile.
func (e *excuse) note(err error, connected, online bool, now time.Time) {
	timeout, ok := errors.AsType[net.Error](err)
	silent := ok && timeout.Timeout()
	if e.since.IsZero() || silent && !online {
		e.since = now
	}
	switch e.throttled = errors.Is(err, errThrottled); {
	case silent && online:
		e.strikes = maxStrikes
	case e.throttled || connected && now.Sub(e.since) >= redialFor:
		e.strikes++
	}
}

// online reports whether some server has been answering for long enough to show that another's silence is its own.
func (c *Client) online() bool {
	return slices.ContainsFunc(c.servers, func(one *server) bool { return one.findings != nil && time.Since(one.heardSince) >= redialFor })
}

// unheard is the Client's chain.Lookout.Unheard. Any one server may be the only honest one, and the slowest.
func (c *Client) unheard(now time.Time) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, one := range c.servers {
		switch {
		case !c.expects(one, now):
		case c.unsent(one) != nil:
			return fmt.Sprintf("the Electrum server %s has yet to answer for a transaction", one.Addr)
		case !c.searched(one) || one.findings.announced != one.session.announced():
			return fmt.Sprintf("the Electrum server %s has yet to answer for all that the node watches", one.Addr)
		case one.Independent && !c.trails(one) && c.fault(one) != nil: // The one that finds no gap may be hiding a close.
			return fmt.Sprintf("the Electrum server %s cannot say whether a channel has been closed: %v", one.Addr, c.fault(one))
		}
	}
	// No failure excuses these, or a wait would end as the network did.
	if !c.sighted {
		return "no independent Electrum server has answered for all that the node watches"
	}
	for _, out := range c.outbox {
		if !slices.ContainsFunc(c.servers, func(one *server) bool { _, given := out.verdicts[one]; return given && one.Independent }) {
			return "no independent Electrum server has answered for a transaction"
		}
	}
	return ""
}

// expects reports whether a server is worth waiting for. An independent one is until it has an excuse, however slow it is. The hub's
// is only for as long as it could be silent, or the hub could keep every wait from ending.
func (c *Client) expects(one *server, now time.Time) bool {
	if !one.Independent {
		return one.failure == nil && now.Sub(c.began) < silence
	}
	return one.failure == nil || one.excuse.strikes < maxStrikes && (one.session != nil || one.excuse.throttled || now.Sub(one.excuse.since) < redialFor)
}
