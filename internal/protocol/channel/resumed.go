package channel

import (
	"slices"

	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// MayHaveGoneOn reports whether a channel that has just been loaded shows a sign of a restore, and could have carried later payments.
func MayHaveGoneOn(c *Channel) bool { return c.isOpen() && c.Guard.Restored() }

// OffChain reports whether a channel may still sign and revoke.
func OffChain(c *Channel) bool { return c.offChain() }

// InheritsArrivals reports whether the switch has yet to get an incoming HTLC that a lost state may have answered.
func InheritsArrivals(c *Channel) bool {
	return slices.ContainsFunc(c.commits.HTLCs(), func(h *commitments.HTLC) bool {
		return h.Incoming && !c.commits.Committed(h) && c.Doubts.Inherited(h.ID)
	})
}
