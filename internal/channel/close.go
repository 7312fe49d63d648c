package channel

// Close asks for a cooperative close. It waits for HTLCs to end, and for a signed splice to lock.
func (c *Channel) Close() {
	if c.offChain() && !c.Closing.Wanted {
		c.wantClose("closed at our request")
	}
}

func (c *Channel) wantClose(reason string) {
	c.Closing.Wanted, c.Closing.Reason = true, reason
	c.Splicer.LeaveSettlement()
}
