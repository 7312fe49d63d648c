package channel

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/protocol/channel/base"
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
	c.Funding, c.EarlierHTLCs = f, c.commits.Offered()
}

// fundings lists every funding that a commitment could spend: the retired ones, oldest first, then the
// current one, then the candidates.
func (c *Channel) fundings() []*base.FundingOutput {
	all := make([]*base.FundingOutput, 0, 4)
	for _, old := range c.Retired {
		all = append(all, &old.FundingOutput)
	}
	all = append(all, c.Funding)
	for k := range c.Splicer.Candidates {
		all = append(all, &k.FundingOutput)
	}
	return all
}

// spentIn reports whether the block spends any of our fundings other than by a splice of ours.
func (c *Channel) spentIn(b *chain.Block) bool {
	if b.Inputs() == 0 {
		return false
	}
	all := c.fundings()
	return slices.ContainsFunc(all, func(f *base.FundingOutput) bool {
		tx := b.Spender(f.OutPoint)
		return tx != nil && !slices.ContainsFunc(all, func(next *base.FundingOutput) bool { return next.OutPoint.Hash == tx.ID })
	})
}

// checkFunding follows a funding that is in use through a reorg deeper than we allow for.
func (c *Channel) checkFunding(b *chain.Block) {
	f := c.Funding
	if f.ConfirmedAt >= b.Height {
		f.ConfirmedAt = 0
	}
	if f.ConfirmedAt != 0 {
		return
	}
	tx := b.Tx(f.OutPoint.Hash)
	if tx == nil {
		return
	}
	f.ConfirmedAt = b.Height
	if c.Routing.IsPublic() { // other nodes will look for it where it is now
		f.ShortID = ln.NewShortID(uint32(b.Height), uint32(tx.Index), uint16(f.OutPoint.Index))
		c.answerTo(f.ShortID)
	}
}

// fundingReorged reports whether a deep reorg has taken the funding out of the chain. Until it is back,
// the balances may never be paid out, so no new payment goes either way.
func (c *Channel) fundingReorged() bool {
	return c.Funding.ConfirmedAt == 0 && c.Opening.ReadySent && !c.Opening.Unconfirmed()
}

// forgetAt is the height at which the oldest replaced funding is too deep for any reorg.
func forgetAt(fundings []*retired) int32 {
	if len(fundings) == 0 {
		return Never
	}
	return fundings[0].Height + keepRetired
}

// forgetRetired drops a replaced funding that no reorg will bring back, with the history that only it needed.
func (c *Channel) forgetRetired(height int32) {
	if height < forgetAt(c.Retired) || c.fundingReorged() {
		return
	}
	receiptsAt := c.Retired[0].Height + ReceiptLife
	c.commits.Drop(&c.Retired[0].Funding)
	c.Retired = slices.Delete(c.Retired, 0, 1)
	c.env.Pruner.addKeeping(c.Alias, c.fundings()[0].Since, receiptsAt)
}
