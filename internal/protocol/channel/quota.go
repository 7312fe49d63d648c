package channel

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/money/risk"
)

// This file applies risk.Policy.Quota to public channels. A payer is known by its incoming channel.

// overQuota reports whether a forward would give its payer too much of our direction. before and after are the stakes without and with it.
func (r *Routing) overQuota(origin []byte, offered int, before, after risk.Stake) bool {
	if !r.IsPublic() {
		return false
	}
	c, payer := r.c, htlc.CameBy(origin)
	usage := risk.Usage{HTLCs: offered, Slots: min(int(c.Remote.MaxHTLCs), c.allowance.Ours()), Small: before.Small}
	switch quota := c.limits.Quota(usage, after.Small-before.Small); {
	case quota == 0 || payer == 0:
		return false
	case c.env.IsPublic(payer):
		return CountForwards(c, c.env.IsPublic) >= risk.TransitQuotas*quota
	default:
		return CountForwards(c, func(by ln.ShortID) bool { return by == payer }) >= quota
	}
}

// payeeQuota is for the incoming HTLC with that id. See htlc.Offer.Quota.
func (r *Routing) payeeQuota(id uint64, before, after risk.Stake) uint16 {
	if !r.IsPublic() {
		return 0
	}
	c := r.c
	usage := risk.Usage{Slots: int(c.Fees.Allowed), Small: before.Small}
	for _, h := range c.commits.HTLCs() {
		if h.Incoming && h.ID < id && h.Outcome() == nil {
			usage.HTLCs++
		}
	}
	return uint16(c.limits.Quota(usage, after.Small-before.Small))
}

// CountForwards counts the HTLCs that a channel has offered for the incoming channels that match, and that still hold a slot there.
// One that the peer has failed does until that is irrevocable, since a reconnection takes back a failure that is not signed for.
func CountForwards(c *Channel, cameBy func(ln.ShortID) bool) (n int) {
	for _, h := range c.commits.HTLCs() {
		if !h.Incoming && h.Preimage == nil && cameBy(htlc.CameBy(h.Origin)) {
			n++
		}
	}
	return n
}
