package sim

// censor keeps every spend of the channel's fundings out of blocks up to a height, whatever it pays. That stands
// for a pin, for replacement cycling and for hostile miners alike. A thief's own miner ignores it.
func (c *channel) censor(until int32) {
	c.say("chain", "CENSORS %v until block %d", c, until)
	c.count("channels censored")
	c.censoredUntil = max(c.censoredUntil, until)
}

// applyCensorship runs before each block, so that it covers the newest splice candidates too.
func (w *world) applyCensorship() {
	next := w.chain.Tip().Height + 1
	targets := where(w.channels, func(c *channel) bool { return c.censoredUntil > 0 })
	if len(targets) == 0 {
		return
	}
	for _, c := range targets {
		apply := w.chain.Hold
		if !w.storming || next > c.censoredUntil {
			apply, c.censoredUntil = w.chain.Release, 0
		}
		for _, f := range c.fundings {
			apply(f.at)
		}
	}
	for _, c := range w.channels {
		c.censored[next] = c.censoredUntil > 0
		// A settlement that is held up for one channel holds up the closes of all its members.
		for id := range c.fundings {
			c.censored[next] = c.censored[next] || w.chain.Held(id)
		}
	}
}

// censorClose is the fault of a long storm: a phone loses its link amid payments, and no close of its is mined for a while.
func (w *world) censorClose() {
	n := pick(w, w.peers()...)
	w.amidPayments(n, func(*link) {
		n.keepOffline(w.longOutage())
		for _, e := range w.endsOf(n) {
			e.censor(w.chain.Tip().Height + 10 + w.rand.Int32N(140))
		}
	})
}
