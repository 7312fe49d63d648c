package channel

// A peer can keep much in flight for days, and wait for fees to rise. What was within the limits on its outputs then is not.

// lapseBlocks is how long an honest peer's HTLCs can go on crossing a rise.
const lapseBlocks = 2

// rise has the heights since which that has been so, or zeros. It is not stored.
type rise struct {
	// outgrown is for an allowance whose cut the peer has not answered, and bloated for the outputs that there are.
	outgrown, bloated int32
}

func (c *Channel) noteRise() {
	if len(c.commits.HTLCs()) == 0 || !c.muchAtStake() {
		c.rise = rise{}
		return
	}
	note := func(since *int32, holds bool) {
		if !holds {
			*since = 0
		} else if *since == 0 {
			*since = c.env.Tip
		}
	}
	o := c.outputs()
	note(&c.rise.outgrown, c.Local.MaxHTLCs > mostFixed && int(c.Allowed) > max(o.theirs, c.lapsedAllowance()))
	note(&c.rise.bloated, c.holdsUpClose(o, c.commits.HeldRate()))
}

func (c *Channel) lasted(since, blocks int32) bool { return since != 0 && c.env.Height >= since+blocks }

// lapsedAllowance is what is left of one that the market has outgrown.
func (c *Channel) lapsedAllowance() int { return max(2*c.lackRoom(c.lowestRate()), fewOutputs) }

// overLapsedAllowance judges the peer's newest HTLC.
func (c *Channel) overLapsedAllowance() bool {
	return c.lasted(c.rise.outgrown, lapseBlocks) && c.outputs().theirs > c.lapsedAllowance() && c.muchAtStake()
}

// bloatedTooLong reports whether a node that forwards must close while it still can. The peer may hold the other end of a
// forward too, and settle it when that is too late.
func (c *Channel) bloatedTooLong() bool {
	return !c.env.unreserved() && c.lasted(c.rise.bloated, slipGrace)
}
