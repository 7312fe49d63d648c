package channel

import (
	"slices"

	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// AwaitsAnswer reports whether an incoming HTLC is unanswered, in a channel that is off chain and known to be current.
func AwaitsAnswer(c *Channel, id uint64) bool {
	h := c.commits.Find(true, id)
	return h != nil && c.withSwitch(h) && c.isOpen() && !c.Guard.InDoubt() && !c.fundingReorged()
}

// OwesOutcome reports whether the channel has an offer with such an origin, made or doubted, that may still bring a preimage.
func OwesOutcome(c *Channel, match func(origin []byte) bool) bool {
	if slices.ContainsFunc(c.Doubts.Offers, func(o *htlc.Outgoing) bool { return match(o.Origin) }) {
		return true
	}
	r := c.resolver()
	if r == nil {
		return c.offChain() && slices.ContainsFunc(c.commits.HTLCs(), func(h *commitments.HTLC) bool { return !h.Incoming && h.Preimage == nil && match(h.Origin) })
	}
	for i, h := range r.frozen.HTLCs {
		if h.Offered && !r.monitor.Reported(i) && match(h.Origin) {
			return true
		}
	}
	return false
}
