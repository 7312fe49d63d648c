package channel

import (
	"slices"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/onchain"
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
	// Bought has no use. Rows of format 8 have it, and decoding is strict.
	Bought bool `cbor:"6,keyasint,omitzero"`
	// Refuted says that a block has shown the outpoint that the opener named to be no funding of this channel.
	Refuted bool `cbor:"7,keyasint,omitzero"`
}

// Unconfirmed reports whether the channel rests on the opener's word that its funding will be mined.
func (o *opening) Unconfirmed() bool { return o.ZeroConf != nil && !o.ZeroConf.Deep }

// onTrust reports whether we accepted the channel unconfirmed, and its opener could still take back all that it pays us.
func (o *opening) onTrust() bool { return o.Unconfirmed() && !o.c.Opener }

// OnTrustUnmined reports whether no block has shown that such a channel's funding exists.
func (o *opening) OnTrustUnmined() bool { return o.onTrust() && o.Height == 0 && !o.c.Gone() }

// sellerOf returns the peer if an incoming HTLC may pay only an invoice that trusts it, or nil.
func (o *opening) sellerOf(h *commitments.HTLC) *ln.NodeID {
	if h.ExtraFee == 0 && !o.onTrust() {
		return nil
	}
	return new(o.c.Peer)
}

// limitView leaves a view only the room that an invoice could use, and gives any alarm for that.
func (o *opening) limitView(v *op.Channel) (alarm string) {
	switch {
	case o.Unpaid():
		v.Spendable, v.Arriving = 0, 0
	case o.SeemsUnpaid():
		v.Receivable = 0
		if o.ZeroConf.Deep && v.Local == 0 && v.HTLCs == 0 {
			return unpaidAlarm
		}
	case o.onTrust() && o.fundingOverdue():
		v.Receivable = 0
	case o.onTrust():
		v.Receivable, v.ReceivableOnTrust = 0, v.Receivable
	}
	return ""
}

const unpaidAlarm = "the channel has not been paid for, so it receives only an invoice with buy_channel, and the hub will close it if none is paid"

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
func (o *opening) Sell(order ln.ShortID, fee ln.Msat) {
	z := o.ZeroConf
	z.Order, z.Owed = order, fee-z.Paid
}

// Unpaid reports whether we opened the channel for a fee that we have not had. It then carries only HTLCs
// that pay it, and the peer is not told our policy, so that its invoices do not name the channel.
func (o *opening) Unpaid() bool { return o.ZeroConf != nil && o.ZeroConf.Owed > 0 }

// SeemsUnpaid is Unpaid as the accepter can tell it.
func (o *opening) SeemsUnpaid() bool {
	return o.ZeroConf != nil && !o.c.Opener && o.c.Hint.Policy == ln.Policy{}
}

// beingPaidFor reports whether we have claimed an HTLC that pays the peer for the channel, and that has not ended.
func (o *opening) beingPaidFor() bool {
	return o.ZeroConf != nil && slices.ContainsFunc(o.c.commits.HTLCs(), func(h *commitments.HTLC) bool {
		return h.Incoming && h.ExtraFee != 0 && h.Preimage != nil
	})
}

// Offering reports whether an HTLC of ours is unfinished.
func (c *Channel) Offering() bool {
	return slices.ContainsFunc(c.commits.HTLCs(), func(h *commitments.HTLC) bool { return !h.Incoming })
}

// HeldByPeer adds up our HTLCs of a hash that the peer has neither claimed nor failed. The amount includes the fee that we keep of them.
func (c *Channel) HeldByPeer(hash ln.Hash) (amount, kept ln.Msat) {
	for _, h := range c.commits.HTLCs() {
		if !h.Incoming && h.Hash == hash && h.Preimage == nil && h.Outcome() == nil {
			amount, kept = amount+h.Amount+h.ExtraFee, kept+h.ExtraFee
		}
	}
	return amount, kept
}

// PromisedFor returns for how many more blocks we have promised not to close the channel.
// The promise begins when we offer the HTLC that pays for it, since the peer can claim that before we hear of it.
func (o *opening) PromisedFor() int {
	if z := o.ZeroConf; z == nil || z.Order == 0 || z.Owed > 0 && !o.c.Offering() {
		return 0
	}
	return max(0, lsps.Lifetime-chain.Depth(o.Height, o.c.env.Height))
}

// claimed notes the preimage of an HTLC of ours.
func (c *Channel) claimed(h *commitments.HTLC, preimage *ln.Preimage) {
	if h.ExtraFee != 0 && h.Preimage == nil {
		c.raise((*events.Booked)(ledger.FeeKept(c.env.Date(), c.Alias, h.Hash, h.ExtraFee)))
		if c.Opening.Unpaid() {
			z := c.Opening.ZeroConf
			paid := min(h.ExtraFee, z.Owed)
			z.Owed, z.Paid = z.Owed-paid, z.Paid+paid
		}
	}
	h.Preimage = preimage
}

// followZeroConf takes in a block, after the funding has been looked for in it.
func (o *opening) followZeroConf() {
	c := o.c
	if c.env.Final(o.Height) && !o.ZeroConf.Deep {
		o.ZeroConf.Deep = true
		// We hear of no standard splice until it begins, and none could until now.
		if c.env.Coordinator && c.isOpen() && !c.Online() && c.Settles && c.commits.Paid().Theirs > 0 {
			c.raise(&events.Wake{Reason: op.WakeSplice})
		}
	}
	const reason = "the channel was never paid for"
	switch age := chain.Depth(o.Height, c.env.Height); {
	case !o.Unpaid() || !c.offChain() || c.Offering():
	case age >= 2*unpaidFor:
		c.fail(reason)
	case age >= unpaidFor && !c.Closing.Wanted:
		c.wantClose(reason)
	}
}

func (o *opening) fundingOverdue() bool {
	return o.Unconfirmed() && o.Height == 0 && !o.Unfunded() && !o.c.Closed() && o.c.env.Height >= o.Since+overdueAfter
}

// LoseFunding ends a channel of ours whose funding will never be mined. One that is in use closes, so that
// its payments end and the books show what became of the peer's balance.
func (o *opening) LoseFunding(reason string) {
	c := o.c
	if o.ZeroConf == nil || o.Unfunded() {
		c.Abandon(reason)
		return
	}
	o.ZeroConf.Beaten = true
	c.fail(reason)
	c.Closing.Reason = reason + ", so the peer is still owed its balance, which a new channel will bring"
}

// spentWithoutUs reports whether a block spends the named outpoint with no key of ours. A light phone cannot check a witness.
func (o *opening) spentWithoutUs(b *chain.Block) bool {
	tx := b.Spender(o.c.Funding.OutPoint)
	return tx != nil && b.Filter == nil && !o.mayClose(tx.MsgTx)
}

// refuseFunding ends a channel whose outpoint has another script or amount. No reorg changes that, since a txid covers both.
// Nothing that it holds can be claimed.
func (o *opening) refuseFunding() {
	const reason = "the funding transaction does not have the channel's output"
	c := o.c
	if o.Unfunded() {
		c.Abandon(reason)
		return
	}
	o.ZeroConf.Refuted = format.Has(format.RefutedFundings)
	c.giveBackHeld(func(*commitments.HTLC) bool { return true })
	if c.offChain() {
		c.fail(reason)
	}
}

// MayBeLost reports whether a channel that we have taken on trust has failed with no funding in the chain.
func (o *opening) MayBeLost() bool {
	return o.onTrust() && o.Height == 0 && !o.c.offChain()
}

// OwedToPeer is what the peer held in a channel of ours whose funding was lost. As in the books, each HTLC goes by its preimage.
func (o *opening) OwedToPeer() ln.Msat {
	if z := o.ZeroConf; z == nil || !z.Beaten || o.Height != 0 {
		return 0
	}
	return o.c.commits.Paid().Theirs
}

// void reports whether a closing channel will never reach the chain. The accepter cannot see a double spend,
// since it is not told the funding's inputs, and so it waits until findFunding has refuted it or given up.
func (o *opening) void() bool {
	z, p := o.ZeroConf, o.c.Progress()
	return z != nil && o.Height == 0 && (z.Beaten || z.Refuted || o.neverMined || p.Settled && p.Kind == onchain.Unspent)
}
