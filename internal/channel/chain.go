package channel

import (
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

// Blocks before an incoming HTLC's expiry at which we claim it on chain, and after an outgoing one's
// at which we take it back. An open candidate may confirm first and cost another block or two.
const (
	claimAhead       = 10
	claimAheadSplice = 13
	timeoutGrace     = 2
)

// Block takes in the next block, and reports whether the channel must be advanced. For a channel
// with nothing going on it is one look-up.
func (c *Channel) Block(b *chain.Block) (touched bool) {
	if !c.Stored() || c.Gone() {
		return false
	}
	if !c.Opening.ReadySent {
		c.findFunding(b)
	}
	c.findClose(b)
	if len(c.Retired) > 0 && c.Retired[0].Height+keepRetired <= b.Height {
		c.Retired = slices.Delete(c.Retired, 0, 1)
		c.changed()
	}
	if c.Stage == active {
		c.checkExpiries(b.Height)
	}
	return c.Stage != active || len(c.Candidates) > 0 || c.unsaved.book
}

// findClose looks for a spend of any funding that is not one of our splices.
func (c *Channel) findClose(b *chain.Block) {
	if c.Closing.Height >= b.Height {
		c.Closing.Height = 0
		c.changed()
	}
	spender := b.Spender(c.Funding.OutPoint)
	for _, k := range c.Candidates {
		if spender == nil || spender.ID == k.OutPoint.Hash {
			spender = b.Spender(k.OutPoint)
		}
	}
	if spender != nil {
		cooperative := spender.TxIn[0].Sequence == wire.MaxTxInSequenceNum
		if c.Stage < onChain && !cooperative {
			c.Closing.Reason = "the peer published its commitment"
		}
		c.leaveOffChain()
		c.Closing.TxID, c.Closing.Height, c.Closing.Forced = spender.ID, b.Height, !cooperative
	}
	if !c.Closing.Forced && c.final(c.Closing.Height) {
		c.finish()
	}
}

func (c *Channel) finish() {
	c.Stage, c.Candidates, c.Part = closed, nil, nil
	c.changed()
	if c.Request != nil {
		c.finishRequest(op.SpliceFailed, "the channel closed")
	}
}

func (c *Channel) checkExpiries(height int32) {
	ahead := int64(claimAhead)
	if len(c.Candidates) > 0 {
		ahead = claimAheadSplice
	}
	for _, h := range c.htlcs {
		left := int64(h.Expiry) - int64(height)
		if h.Incoming && h.Preimage != nil && left <= ahead || !h.Incoming && left <= -timeoutGrace {
			c.fail(fmt.Sprintf("the peer has not settled an HTLC that expires at height %d", h.Expiry))
			return
		}
	}
}

// ForceClose puts the channel on chain.
func (c *Channel) ForceClose() { c.fail("force-closed by the operator") }

// PeerFailed takes the peer's error, which asks us to put the channel on chain.
func (c *Channel) PeerFailed(m *lnwire.Error) {
	if c.Gone() {
		return
	}
	reason := "the peer failed the channel: " + peerText(m.Data)
	if !c.Stored() || c.Unfunded() && !c.Opener && c.Ours == 0 {
		c.forget(op.Errorf(op.Rejected, "%s", reason))
		return
	}
	c.Disconnect()
	c.fail(reason)
}

// leaveOffChain stops all talk about the channel. Its candidates stay, since any may yet confirm.
func (c *Channel) leaveOffChain() {
	c.refuse("it is closing on chain", false)
	c.Disconnect()
	c.Stage, c.Closing.Wanted = onChain, true
	c.changed()
}

// fail tells the peer why, and publishes our commitment unless we know it to be old.
func (c *Channel) fail(reason string) {
	if c.Stage >= onChain {
		return
	}
	c.send(&lnwire.Error{On: c.on(), Data: []byte(reason)})
	c.leaveOffChain()
	c.Closing.Forced, c.Closing.Reason = true, reason
	if !c.Closing.Behind {
		t, on := c.template(true, c.Held, []*funding{c.Funding})
		tx, _ := t.Signed(c.env.Curve, on[0], c.fundingKey(c.Funding), c.sigsOn(c.Funding).Commit)
		c.Closing.TxID = tx.TxHash()
		c.raise(&Publish{Tx: tx})
	}
}
