package channel

import (
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/protocol/channel/deadlines"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
)

// Block takes in the next block, and reports whether the channel must be advanced. An idle
// channel is given only the blocks that its Due asks for.
func (c *Channel) Block(b *chain.Block) (touched bool) {
	if !c.Stored() || c.Gone() {
		return false
	}
	if c.Recovers() {
		c.resolver().monitor.Connect(b)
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
	if c.offChain() && !c.Opening.onlyNamed() && c.spentIn(b) {
		c.freeze()
	}
	switch p := c.phase.(type) {
	case open:
		return p.block(c, b) || !c.turn.IsZero()
	case *resolver:
		p.monitor.Connect(b)
		p.noteLostClose(b)
		p.noteShortfalls(b)
		c.coop.KeepMinedClose(b, p.monitor)
	case handshake, confirming, ended:
	}
	return true
}

func (c *Channel) checkExpiries() {
	c.watch.NoteRun()
	c.watch.NoteRise()
	c.expireDoubted()
	for _, h := range c.commits.HTLCs() {
		if c.watch.Due(h) {
			if c.takeTurn(len(c.commits.HTLCs())) {
				c.fail(c.watch.CloseReason(h))
			}
			return
		}
		c.Backing.seekCoin(c, h)
		// Its forward is stuck on chain. Unless it has a window, the sender can now take the money back whatever
		// we do, and would close this channel to get it.
		if c.withSwitch(h) && c.Online() && c.env.BlocksLeft(h) <= deadlines.GiveUpAhead && !c.watch.Outwaits(h) && !c.env.AwaitsResumption() {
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
	if c.isOpen() && len(c.commits.HTLCs())+len(c.Doubts.Offers) > 0 {
		c.checkExpiries()
		return true
	}
	return c.onChain() || !c.env.Coordinator && c.Splicer.Kind() == splicing.Standard
}
