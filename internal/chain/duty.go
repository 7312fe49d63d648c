package chain

import (
	"fmt"
	"time"
)

// DrainPatience is how long a Source's Close waits for the transactions that are still to be sent.
const DrainPatience = 5 * time.Second

// Duty names what the Source has yet to hear from its servers, or is empty. One server is enough for a node to see. A node that is
// about to be stopped needs more, since that one may be stalled or lying, and there will be no later chance to hear another.
func (l *Lookout) Duty(now time.Time) string {
	if l == nil {
		return ""
	}
	if l.Unheard != nil {
		if duty := l.Unheard(now); duty != "" {
			return duty
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.doubt.who != "" {
		return l.behind()
	}
	return ""
}

func (l *Lookout) behind() string {
	return fmt.Sprintf("the chain server is at block %d, and %s at %d", l.report.Height, l.doubt.who, l.doubt.height)
}

// unheard is the Client's Lookout.Unheard.
func (c *Client) unheard(now time.Time) string {
	if c.unsent() {
		return "a chain server has yet to answer for a transaction"
	}
	if one := c.rpc.uninspected(c.lookout.Sight(now).Awake); one != nil {
		return fmt.Sprintf("the chain server %s has yet to be heard", one.name)
	}
	return ""
}

func (c *Client) unsent() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.sending) > 0 || c.copying > 0
}

// drainOutbox does not wait for a server that is known to be away.
func (c *Client) drainOutbox() {
	for began := time.Now(); c.unsent() && time.Since(began) < DrainPatience && c.lookout.Sight(time.Now()).ChainUnsynced != Silent; {
		time.Sleep(10 * time.Millisecond)
	}
}
