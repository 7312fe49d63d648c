package channel

// ClosedByEarlierState reports whether the commitment that we have no record of is older than our state, and so shows no later one.
func ClosedByEarlierState(c *Channel) bool {
	r := c.resolver()
	return r != nil && !c.Guard.Proved && r.closer.ByEarlierState()
}
