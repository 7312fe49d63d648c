package channel

import (
	"harborlane.example/spliced/internal/channel/base"
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/op"
)

type stake = commitments.Stake

// retired is a funding that a lock replaced at Height.
type retired struct {
	base.FundingOutput `cbor:"1,keyasint"`
	Height             int32 `cbor:"2,keyasint"`
}

func (c *Channel) fundingKey(f *base.FundingOutput) curve.Scalar {
	return c.commits.FundingKey(&f.Funding)
}

// newFunding starts a funding with a fresh key of ours.
func (c *Channel) newFunding() base.FundingOutput {
	f := base.FundingOutput{Funding: commitments.Funding{KeyIndex: c.serial()}, Since: c.commits.AckedNumber()}
	f.LocalKey = c.env.Public(c.fundingKey(&f))
	return f
}

// restoreFundings gives the commitments of a channel that was just loaded what the slow state holds for them.
func (c *Channel) restoreFundings() {
	c.firstFunding, c.Funding = *c.Funding, &c.firstFunding
	c.commits.Restore(&c.Terms, (*host)(c), &c.Funding.Funding, c.env.Store.Get, c.prefix(keyspace.Channels))
	for k, is := range c.candidates {
		c.commits.AddCandidate(&k.Funding)
		if is.dead {
			c.commits.Waive(&k.Funding)
		}
	}
}

// adopt makes a candidate the funding. The signatures on the old one stay until the next commitment,
// in case a deep reorg brings it back.
func (c *Channel) adopt(k *candidate) {
	k.ConfirmedAt = c.env.fate(k).ConfirmedAt

	c.raise((*events.Resized)(c.resized(k)))
	moved := k.Stake
	c.SplicedIn += moved.LocalDelta
	c.Retired = append(c.Retired, &retired{FundingOutput: *c.Funding, Height: c.env.Height})
	for _, old := range c.Retired {
		old.Stake.LocalDelta -= moved.LocalDelta
		old.Stake.RemoteDelta -= moved.RemoteDelta
	}
	c.commits.Lock(&k.Funding)
	c.Funding = &k.FundingOutput

	c.Request.countReplacement(k)
	if r := c.Request; r != nil && r.ID == k.Request {
		r.Fee, r.TxID = k.Fee, k.OutPoint.Hash
		r.finish(op.SpliceLocked, "")
	}
}
