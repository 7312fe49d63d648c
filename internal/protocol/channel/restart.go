package channel

// Restart prepares a decoded channel for a new leader. The last one may have stopped at any point, and the store may be
// a stale backup. The channel must then be advanced and saved, since it drops what the last connection left unsigned.
//
// mempoolChecked says that this leader has already found no spend of its funding in the mempool.
func Restart(c *Channel, mempoolChecked bool) {
	c.Guard.Load(c.env.Trust)
	if c.offChain() {
		c.Guard.CountOverlap()
		c.countLost()
	}
	c.forgetSession()
	c.noteDoubts()
	c.freezeIfRolledBack()
	if !mempoolChecked {
		c.lookForOwnClose()
	}
	c.coop.FindAgreed()
}
