package channel

import (
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/recovery"
)

// HasForgottenPush reports whether a debt note was sealed by a later state of this channel.
func HasForgottenPush(c *Channel, hash ln.Hash, n *lnwire.DebtNote) bool {
	// The seal names the channel by its id, and a peer can give an old channel's id to one that it never funds.
	genuine := c.Opener || c.Opening.Height != 0 || c.Guard.Freshness() == recovery.Stale
	return genuine && c.Stored() && c.Splicer.HasForgotten(hash, n)
}

// TakeDebtNote follows that. Only a commitment can rule out a splice that the lost state signed, and ours may be revoked.
// The note does not prove that it is, so a deadline or the operator can still release it.
func TakeDebtNote(c *Channel, conn *Conn, hash ln.Hash, n *lnwire.DebtNote) {
	c.Splicer.Remember(hash, n)
	if c.offChain() {
		c.Guard.LeaveToPeer()
		c.fail("the peer has shown a debt that our state lacks")
		c.greeting.conn = conn
	}
}
