package core

// A new leader's first Step loads its group, which takes a large shard a hundred times as long as a turn. So each load
// has a thread to itself, besides those of the turns, and the Core's other groups go on serving and holding elections.
// See journal/loading-beside-the-turns.md.

// loads reports whether the next Step begins by loading a replicated group.
func (g *leadership) loads() bool { return g.app == nil && g.replica.raft != nil }

// startLoads begins as many as half the threads can run. More would only slow each other, and the heartbeats.
func (c *Core) startLoads() {
	room := (c.Threads+1)/2 - c.loading()
	for room > 0 && len(c.unloaded) > 0 {
		r := c.unloaded[0]
		c.unloaded, r.queued = c.unloaded[1:], false
		if r.wantsStep() {
			c.sendAway(c.newErrand(r.leadership.ownShare()))
			room--
		}
	}
}

// loading counts the loads that are running.
func (c *Core) loading() (n int) {
	for _, e := range c.errands {
		if e.loads && !e.ended {
			n++
		}
	}
	return n
}

// doChores waits for no load. With one machine dead every commit needs both survivors, so a Core that waited would stop them all.
func (c *Core) doChores() {
	for len(c.chores) > 0 && c.loading() == 0 {
		next := c.chores[0]
		c.chores[0], c.chores = nil, c.chores[1:]
		Do(next).Enter(c)
	}
}
