package channel

import (
	"slices"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel/base"
	"harborlane.example/spliced/internal/channel/deadlines"
	"harborlane.example/spliced/internal/channel/splicing"
	"harborlane.example/spliced/internal/onion"
)

// Block takes in the next block, and reports whether the channel must be advanced. An idle
// channel is given only the blocks that its Due asks for.
func (c *Channel) Block(b *chain.Block) (touched bool) {
	if !c.Stored() || c.Gone() {
		return false
	}
	if c.Recovers() {
		c.resolver().closer.Connect(b)
		return true
	}
	c.Guard.Missed(c.env.Missed)
	if c.Opening.ReadySent && !c.Opening.Unconfirmed() {
		c.checkFunding(b)
	} else {
		c.Opening.findFunding(b)
		c.Opening.noteRepaid(b)
		c.Funding.ConfirmedAt = c.Opening.Height
	}
	if c.Opening.ZeroConf != nil {
		c.Opening.followZeroConf()
	}
	if c.offChain() && !c.Opening.Unfunded() && c.spentIn(b) {
		c.freeze()
	}
	switch p := c.phase.(type) {
	case open:
		return p.block(c, b)
	case *resolver:
		p.closer.Connect(b)
		p.noteShortfalls(b)
		c.coop.KeepMinedClose(b, p.closer)
	case handshake, confirming, ended:
	}
	return true
}

// spentIn reports whether the block spends any of our fundings other than by a splice of ours.
func (c *Channel) spentIn(b *chain.Block) bool {
	if b.Inputs() == 0 {
		return false
	}
	all := c.lineage()
	return slices.ContainsFunc(all, func(f *base.FundingOutput) bool {
		tx := b.Spender(f.OutPoint)
		return tx != nil && !slices.ContainsFunc(all, func(next *base.FundingOutput) bool { return next.OutPoint.Hash == tx.ID })
	})
}

// lineage lists every funding that a commitment could spend: the retired ones, oldest first, then the
// current one, then the candidates.
func (c *Channel) lineage() []*base.FundingOutput {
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

// checkFunding follows a funding that is in use through a reorg deeper than we allow for.
func (c *Channel) checkFunding(b *chain.Block) {
	f := c.Funding
	if f.ConfirmedAt >= b.Height {
		f.ConfirmedAt = 0
	}
	if f.ConfirmedAt == 0 && b.Tx(f.OutPoint.Hash) != nil {
		f.ConfirmedAt = b.Height
	}
}

// uprooted reports whether a deep reorg has taken the funding out of the chain. Until it is back,
// the balances may never be paid out, so no new payment goes either way.
func (c *Channel) uprooted() bool {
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
	if height < forgetAt(c.Retired) || c.uprooted() {
		return
	}
	c.commits.Drop(&c.Retired[0].Funding)
	c.Retired = slices.Delete(c.Retired, 0, 1)
	c.env.Pruner.add(c.Alias, c.lineage()[0].Since)
}

func (c *Channel) checkExpiries() {
	c.watch.NoteRun()
	c.watch.NoteRise()
	c.expireDoubted()
	for _, h := range c.commits.HTLCs() {
		if c.watch.Due(h) {
			c.fail(c.watch.CloseReason(h))
			return
		}
		c.Backing.seekCoin(c, h)
		// Its forward is stuck on chain. Unless it has a window, the sender can now take the money back whatever
		// we do, and would close this channel to get it.
		if c.withSwitch(h) && c.Online() && c.env.BlocksLeft(h) <= deadlines.GiveUpAhead && !c.env.JustResumed() && !c.watch.Outwaits(h) {
			c.Resolve(h.ID, Outcome{Reason: c.unreadableFailure()})
			c.Risks = append(c.Risks, c.loss(h))
		}
	}
}

// unreadableFailure stands in for a reason, since the key to write one went on with the forward.
func (c *Channel) unreadableFailure() []byte {
	var secret onion.Secret
	_, _ = c.env.Rand.Read(secret[:]) // it cannot fail
	return onion.Fail(secret, onion.Failure{Code: onion.TemporaryChannelFailure})
}

// Reconsider does what was put off for a grace period, and reports whether the channel must be advanced.
func (c *Channel) Reconsider() (touched bool) {
	if c.isOpen() && len(c.commits.HTLCs()) > 0 {
		c.checkExpiries()
		return true
	}
	return c.onChain() || !c.env.Coordinator && c.Splicer.Kind() == splicing.Standard
}
