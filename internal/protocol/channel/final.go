package channel

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// MayLose reports whether the channel could yet lose a part of a paid invoice: the part's removal is not irrevocable and
// its claim is not final on chain, or the peer could still double-spend the funding.
func MayLose(c *Channel, hash ln.Hash) bool {
	atStake := func(h *commitments.HTLC) bool {
		if !h.Incoming || h.Hash != hash || h.Outcome() != nil && !h.Outcome().Invoiced {
			return false
		}
		r := c.resolver()
		return r == nil || !r.monitor.Collected(h.ID, c.env.Height)
	}
	if slices.ContainsFunc(c.commits.HTLCs(), atStake) || slices.ContainsFunc(c.Risks, func(l *op.Loss) bool { return l.Hash == hash }) {
		return true
	}
	if c.Opening.Unconfirmed() && !c.Opener {
		for paid := range receiptsOf(c).invoicedSince(&recovery.Fork{}) {
			if paid.Preimage.Hash() == hash {
				return true
			}
		}
	}
	return false
}
