package electrum

import (
	"fmt"
	"time"
)

// redialFor is how long after a start or a suspension a server that cannot be reached is still expected. A phone's radio may be waking.
const redialFor = 4 * time.Second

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
		}
	}
	return ""
}

// expects reports whether a server is worth waiting for. An independent one is until it has failed, however slow it is. The hub's
// is only for as long as it could be silent, or the hub could keep every wait from ending.
func (c *Client) expects(one *server, now time.Time) bool {
	running := now.Sub(c.began)
	if !one.Independent {
		return one.failure == nil && running < silence
	}
	return one.failure == nil || running < redialFor || one.greeted && !one.dropped
}
