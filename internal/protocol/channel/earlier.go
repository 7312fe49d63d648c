package channel

// ProvesDiskOld reports whether the channel has turned out to have had a later state, on a disk that was not known to be stale.
// A revoked commitment of our own shows only that an older copy has run.
func ProvesDiskOld(c *Channel) bool {
	r := c.resolver()
	return r != nil && r.outdated && !c.Recovers() && !c.Guard.RolledBack() && (c.Guard.Proved || !r.monitor.ByEarlierState())
}
