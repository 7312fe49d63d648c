package channel

import "harborlane.example/spliced/internal/sys/prefetch"

// Prefetch starts to load the part of the Channel that a payment will use.
func (c *Channel) Prefetch() { prefetch.Value(c) }

// PrefetchParts starts to load what the Channel points to, and a payment will use.
func (c *Channel) PrefetchParts() {
	if c.Funding != &c.firstFunding {
		prefetch.Value(c.Funding)
	}
	c.commits.PrefetchParts()
}

// PrefetchLeaves starts to load what those parts point to.
func (c *Channel) PrefetchLeaves() { c.commits.PrefetchLeaves() }
