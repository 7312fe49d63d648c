package channel

import (
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
)

// HasForgottenPush reports whether a debt note was sealed by a later state of this channel.
func HasForgottenPush(c *Channel, hash ln.Hash, n *lnwire.DebtNote) bool {
	return c.Stored() && c.ownsItsID() && c.Splicer.HasForgotten(hash, n)
}

// ArchivePushes returns what checks the notes of a channel that has ended. It is nil unless a final close has spent a funding.
func ArchivePushes(c *Channel) *splicing.PushArchive {
	r := c.resolver()
	if r == nil || !c.ownsItsID() {
		return nil
	}
	if spent := r.monitor.ClosedFunding(c.env.Height); spent != (chainhash.Hash{}) {
		return c.Splicer.Archive(spent)
	}
	return nil
}

// TakeDebtNote follows HasForgottenPush. Only a commitment can rule out a splice that the lost state signed, and ours may be revoked.
// The note does not prove that it is, so a deadline or the operator can still release it.
func TakeDebtNote(c *Channel, conn *Conn, hash ln.Hash, n *lnwire.DebtNote) {
	c.Splicer.Remember(hash, n)
	if c.offChain() {
		c.Guard.LeaveToPeer()
		c.fail("the peer has shown a debt that our state lacks")
		c.greeting.conn = conn
	}
}

// HasRemoved reports whether an incoming HTLC has left a channel that no lost state has moved on.
func HasRemoved(c *Channel, id uint64) bool {
	present := slices.ContainsFunc(c.commits.HTLCs(), func(h *commitments.HTLC) bool { return h.Incoming && h.ID == id })
	return !present && !Unseen(c, id) && c.Guard.Freshness() != recovery.Stale
}

// MayRemove reports whether such a channel still has an incoming HTLC that we have no preimage for, and can yet sign its failure.
func MayRemove(c *Channel, id uint64) bool {
	return c.offChain() && c.Guard.Freshness() != recovery.Stale &&
		slices.ContainsFunc(c.commits.HTLCs(), func(h *commitments.HTLC) bool { return h.Incoming && h.ID == id && h.Preimage == nil })
}
