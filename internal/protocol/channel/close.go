package channel

// Close asks for a cooperative close. It waits for HTLCs to end, and for a signed splice to lock.
func (c *Channel) Close() {
	if c.offChain() && !c.Closing.Wanted {
		c.wantClose("closed at our request")
	}
}

// CloseForHistory ends a channel whose penalty history nothing else can free.
func CloseForHistory(c *Channel, force bool) {
	const reason = "the penalty history is far past its limit, and the channel could not be spliced"
	if force {
		c.fail(reason)
	} else {
		c.wantClose(reason)
	}
}

func (c *Channel) wantClose(reason string) {
	c.Closing.Wanted, c.Closing.Reason = true, reason
	c.Splicer.LeaveSettlement()
}
