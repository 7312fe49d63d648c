package channel

import (
	"harborlane.example/spliced/internal/channel/base"
	"harborlane.example/spliced/internal/groups/keyspace"
)

// retired is a funding that a lock replaced at Height.
type retired struct {
	base.FundingOutput `cbor:"1,keyasint"`
	Height             int32 `cbor:"2,keyasint"`
}

// restoreFundings gives the commitments of a channel that was just loaded what the slow state holds for them.
func (c *Channel) restoreFundings() {
	c.firstFunding, c.Funding = *c.Funding, &c.firstFunding
	c.commits.Restore(&c.Terms, (*host)(c), &c.Funding.Funding, c.env.Store.Get, c.prefix(keyspace.Channels))
	c.Splicer.RestoreCandidates()
}

// adopt makes the output of a splice the funding. The signatures on the old one stay until the next commitment,
// in case a deep reorg brings it back.
func (c *Channel) adopt(f *base.FundingOutput) {
	moved := f.Stake
	c.SplicedIn += moved.LocalDelta
	c.Retired = append(c.Retired, &retired{FundingOutput: *c.Funding, Height: c.env.Height})
	for _, old := range c.Retired {
		old.Stake.LocalDelta -= moved.LocalDelta
		old.Stake.RemoteDelta -= moved.RemoteDelta
	}
	c.commits.Lock(&f.Funding)
	c.Funding = f
}
