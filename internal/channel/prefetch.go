package channel

import "harborlane.example/spliced/internal/prefetch"

// PrefetchParts starts to load what the Channel points to, and a payment will use.
func (c *Channel) PrefetchParts() {
	prefetch.Value(c.session)
	prefetch.Room(c.events)
	if c.Funding != &c.firstFunding {
		prefetch.Value(c.Funding)
	}
	c.commits.PrefetchParts()
}

// PrefetchLeaves starts to load what those parts point to.
func (c *Channel) PrefetchLeaves() {
	if s := c.session; s != nil {
		prefetch.Behind(s.role)
		prefetch.Room(s.conn.Out)
	}
	c.commits.PrefetchLeaves()
}
