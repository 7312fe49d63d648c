package channel

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// This file describes a channel to package risk.

// outline is the part of the position that the peer's allowance needs.
func (c *Channel) outline() risk.Commitments {
	o := risk.Commitments{
		Market: c.env.Market(), Opener: c.Opener, Capacity: c.Funding.Capacity, Allowed: int(c.Fees.Allowed),
		Held: c.commits.HeldRate(), Lowest: c.commits.LowestRate(), Highest: c.commits.HighestRate(), Outputs: c.commits.Outputs(),
	}
	o.Floor = o.Lowest
	for k := range c.Splicer.Candidates {
		o.Capacity = min(o.Capacity, k.Capacity)
	}
	if c.Opener { // It pays the fee alone, and so leaves out what its peer has spliced in, and would get back.
		o.Capacity = min(o.Capacity, c.Opening.Start.Capacity+max(0, c.SplicedIn))
	} else {
		o.Floor = min(o.Floor, max(c.Fees.FeeFloor/2, ln.MinFeeRate))
	}
	return o
}

// position is valid until the next is made, by any channel of the shard. So a payment allocates none.
func (c *Channel) position() *risk.Position {
	p := &c.env.position
	*p = risk.Position{
		Commitments: c.outline(), Forwards: !c.env.Unreserved(), Coinless: c.rates.NeedsPrepaid(), Coins: c.Backing.Worth,
		DustLimit: c.Local.DustLimit, HTLCs: p.HTLCs[:0], Parents: p.Parents[:0], Rivals: c.commits.PeerRivals(p.Rivals[:0]),
	}
	if r := c.resolver(); r != nil {
		p.Coins += r.monitor.Coins()
	}
	for _, h := range c.commits.HTLCs() {
		p.HTLCs = append(p.HTLCs, c.commits.Describe(h))
	}
	c.Splicer.AddTo(p)
	return p
}

// atStake leaves out the incoming HTLCs that we have failed.
func atStake(h *commitments.HTLC) bool { return !h.Refused() }

// ToClose is the money that the wallet should keep for a channel. A routing peer can fill its channels at any moment, so they count as full.
func ToClose(c *Channel) ln.Sat {
	switch {
	case c.spent() || c.Gone() || c.Recovers() || c.Opening.Unfunded():
		return 0
	case c.env.Named.Routes(c.Peer):
		return max(min(c.limits.MaxHeldUp, c.Funding.Capacity), c.limits.ToClose(c.position()))
	case len(c.commits.HTLCs()) == 0:
		return 0
	}
	return c.limits.ToClose(c.position())
}
