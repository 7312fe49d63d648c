package chain

import (
	"context"
	"time"
)

// The server in use may have lost its peers, or only pretend to relay. So the others get a copy of each transaction, in the
// same order. Their verdicts count for nothing, and a copy is tried once: whatever is not mined is broadcast again after each block.

// maxCopies bounds those that wait for one server.
const maxCopies = 1 << 12

// copyToOthers needs mu.
func (c *Client) copyToOthers(out *outgoing) {
	active, _ := c.rpc.current()
	for _, other := range c.rpc.all {
		if other != active && len(other.copies) < maxCopies {
			other.copies <- out
			c.copying++
		}
	}
}

// sendCopies runs until ctx ends.
func (c *Client) sendCopies(ctx context.Context, to *server) {
	for {
		var calls []*call
		select {
		case <-ctx.Done():
			return
		case out := <-to.copies:
			calls = append(calls, out.call())
		}
		for len(calls) < sendsAtOnce && len(to.copies) > 0 {
			calls = append(calls, (<-to.copies).call())
		}
		if c.rpc.mayAnswer(to, c.lookout.Sight(time.Now()).Awake) {
			brief, cancel := context.WithTimeout(ctx, c.rpc.patience)
			_ = to.batch(brief, calls...) // Its inspection reports a server that fails.
			cancel()
		}
		c.mu.Lock()
		c.copying -= len(calls)
		c.mu.Unlock()
	}
}

// mayAnswer is false for a server that has been found to fail since the process woke.
func (s *servers) mayAnswer(one *server, awake time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return one.info != nil || !one.inspected.After(awake)
}
