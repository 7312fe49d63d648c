package channel

import (
	"slices"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/ledger"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lsps"
)

// This file is the channel that a hub opens for a first payment: it is in use before its funding is mined, as
// BOLT 2's option_zeroconf allows, and that payment pays for it. See journal/first-payment.md.

const (
	// A channel that is still not paid for at unpaidFor confirmations is closed, and at twice that by force.
	unpaidFor = 144
	// overdueAfter blocks without its funding, a channel in use raises an alarm.
	overdueAfter = 12
)

// zeroConf is kept by a channel of that type.
type zeroConf struct {
	// Deep says that the funding has been as deep as any other channel's must be.
	Deep bool `cbor:"1,keyasint,omitzero"`
	// Owed is what the peer has yet to pay us for the channel, under Order. Until the opener has set
	// that, it may abandon the funding.
	Owed  ln.Msat    `cbor:"2,keyasint,omitzero"`
	Order ln.ShortID `cbor:"3,keyasint,omitzero"`
	// Paid is what it has paid, under any order.
	Paid ln.Msat `cbor:"4,keyasint,omitzero"`
	// Beaten says that another transaction has spent the funding's coins for good. Only the opener can know.
	Beaten bool `cbor:"5,keyasint,omitzero"`
}

// Unconfirmed reports whether the channel rests on the opener's word that its funding will be mined.
func (c *Channel) Unconfirmed() bool { return c.Opening.ZeroConf != nil && !c.Opening.ZeroConf.Deep }

// mayBeReady reports whether we can send channel_ready.
func (o *opening) mayBeReady() bool {
	if z := o.ZeroConf; z != nil {
		return z.Order != 0 || !o.c.Opener
	}
	return chain.Depth(o.Height, o.c.env.Height) >= int(o.Depth)
}

// Sell gives a zero-conf channel of ours to an order, for a fee. The ExtraFee of each HTLC that is claimed goes
// toward that. The funding must have been published, and an Unpaid channel may be sold again,
// for no less than before.
func (c *Channel) Sell(order ln.ShortID, fee ln.Msat) {
	z := c.Opening.ZeroConf
	z.Order, z.Owed = order, fee-z.Paid
}

// Unpaid reports whether we opened the channel for a fee that we have not had. It then carries only HTLCs
// that pay it, and the peer is not told our policy, so that its invoices do not name the channel.
func (c *Channel) Unpaid() bool { return c.Opening.ZeroConf != nil && c.Opening.ZeroConf.Owed > 0 }

// beingPaidFor reports whether we have claimed an HTLC that pays the peer for the channel, and that has not ended.
func (c *Channel) beingPaidFor() bool {
	return c.Opening.ZeroConf != nil && slices.ContainsFunc(c.commits.HTLCs(), func(h *commitments.HTLC) bool {
		return h.Incoming && h.ExtraFee != 0 && h.Preimage != nil
	})
}

// Offering reports whether an HTLC of ours is unfinished.
func (c *Channel) Offering() bool {
	return slices.ContainsFunc(c.commits.HTLCs(), func(h *commitments.HTLC) bool { return !h.Incoming })
}

// PromisedFor returns for how many more blocks we have promised not to close the channel.
func (c *Channel) PromisedFor() int {
	if z := c.Opening.ZeroConf; z == nil || z.Order == 0 || z.Owed > 0 {
		return 0
	}
	return max(0, lsps.Lifetime-chain.Depth(c.Opening.Height, c.env.Height))
}

// claimed notes the preimage of an HTLC of ours.
func (c *Channel) claimed(h *commitments.HTLC, preimage *ln.Preimage) {
	if h.ExtraFee != 0 && h.Preimage == nil {
		c.raise((*events.Booked)(ledger.FeeKept(c.env.Now, c.Alias, h.Hash, h.ExtraFee)))
		if c.Unpaid() {
			z := c.Opening.ZeroConf
			paid := min(h.ExtraFee, z.Owed)
			z.Owed, z.Paid = z.Owed-paid, z.Paid+paid
		}
	}
	h.Preimage = preimage
}

// followZeroConf takes in a block, after the funding has been looked for in it.
func (c *Channel) followZeroConf() {
	if c.env.Final(c.Opening.Height) {
		c.Opening.ZeroConf.Deep = true
	}
	const reason = "the channel was never paid for"
	switch age := chain.Depth(c.Opening.Height, c.env.Height); {
	case !c.Unpaid() || c.Stage >= onChain || c.Offering():
	case age >= 2*unpaidFor:
		c.fail(reason)
	case age >= unpaidFor && !c.Closing.Wanted:
		c.wantClose(reason)
	}
}

func (c *Channel) fundingOverdue() bool {
	return c.Unconfirmed() && c.Opening.Height == 0 && !c.Unfunded() && !c.Closed() && c.env.Height >= c.Opening.Since+overdueAfter
}

// LoseFunding ends a channel of ours whose funding will never be mined. One that is in use closes, so that
// its payments end and the books show what became of the peer's balance.
func (c *Channel) LoseFunding(reason string) {
	if c.Opening.ZeroConf == nil || c.Unfunded() {
		c.Abandon(reason)
		return
	}
	c.Opening.ZeroConf.Beaten = true
	c.fail(reason)
	c.Closing.Reason = reason + ", so the peer is still owed its balance, which a new channel will bring"
}

// OwedToPeer is what the peer held in a channel of ours whose funding was lost.
func (c *Channel) OwedToPeer() ln.Msat {
	if z := c.Opening.ZeroConf; z == nil || !z.Beaten || c.Opening.Height != 0 {
		return 0
	}
	return c.View().Remote
}

// void reports whether a closing channel will never reach the chain. The accepter cannot see a double spend,
// since it is not told the funding's inputs, and so it waits as long as BOLT 2 asks.
func (c *Channel) void() bool {
	z := c.Opening.ZeroConf
	return z != nil && c.Opening.Height == 0 && (z.Beaten || !c.Opener && c.env.Height > c.Opening.Since+forgetAfter)
}
