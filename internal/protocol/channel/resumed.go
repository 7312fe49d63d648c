package channel

import (
	"slices"

	"harborlane.example/spliced/internal/base/format"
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

// A dishonest peer can agree with a resumed state, and keep the commitments that only the lost device has signed. They lack whatever it
// pays us next. But a revocation is of a number, whatever was signed under it. So we sign empty commitments until the peer has revoked
// all those numbers, and take no payment before that.

// countLost waits for the format, which a restored wallet may finalize only after its start.
func (c *Channel) countLost() {
	if c.Guard.Overlap > 0 && format.Has(format.LostSignatures) {
		c.Guard.CountLost(c.commits.RemoteNumber())
	}
}

// peerMayHoldLost reports whether the peer has yet to revoke one of them.
func (c *Channel) peerMayHoldLost() bool {
	c.countLost()
	return c.Guard.LostThrough != 0 && c.commits.AckedNumber() <= c.Guard.LostThrough
}

// outrunsLost reports whether to sign a commitment for that reason alone. Only a spliced peer takes an empty one.
// With any other, each payment that we refuse uses up two numbers.
func (c *Channel) outrunsLost() bool {
	return c.peerMayHoldLost() && c.SharesFee && !c.pause.Paused() && !c.Closing.Wanted
}
