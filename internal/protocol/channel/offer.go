package channel

import (
	"github.com/btcsuite/btcd/txscript/v2"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/pacing"
)

// This file decides whether a channel takes an HTLC of ours. An offer must pass three checks, in order: the channel's
// state, its balances and BOLT 2's limits, and risk.Policy.

// AddHTLC adds an HTLC, or says why not. Exactly one Ended follows an offer that is taken.
func (c *Channel) AddHTLC(o htlc.Outgoing) *op.Error {
	c.Splicer.EndOverduePause() // A Step that comes late has its calls before its timers.
	if refusal := c.checkOfferState(&o); refusal != nil {
		return refusal
	}
	room := c.Splicer.Room(c.commits.Rate())
	add := c.offerTerms(&o, &room)
	sound, refusal := false, c.checkOfferRoom(&add, &room)
	if refusal == nil {
		sound, refusal = c.checkOfferRisk(&add, o.Origin, &room)
	}
	if refusal != nil {
		if refusal.Code == op.Busy {
			c.pacer.NoteBusy()
		}
		return refusal
	}
	c.pacer.NoteHTLC()
	h := c.commits.AddHTLC(add, o.Origin)
	h.Sound, h.Retaken, h.AddedAt = sound, o.Retaken || o.Quota != 0, op.Unix(c.env.Now)
	c.session.sendAdd(h)
	return nil
}

func (c *Channel) checkOfferState(o *htlc.Outgoing) *op.Error {
	switch {
	case c.Closed() || c.Recovers():
		return op.Errorf(op.NotFound, "channel %v is closed", c.Alias)
	case !c.offChain() || c.Closing.Wanted:
		return op.Errorf(op.Rejected, "channel %v is closing", c.Alias)
	case !c.isOpen() || !c.Online():
		return op.Errorf(op.PeerOffline, "channel %v is not online", c.Alias)
	case o.Onion == nil && htlc.IsForward(o.Origin):
		return op.Errorf(op.PeerOffline, "the payment for channel %v has waited through a restart, and lacks its onion", c.Alias)
	case c.fundingReorged():
		return op.Errorf(op.Unavailable, "a reorg has undone the funding of channel %v", c.Alias)
	case c.Opening.Unpaid() && o.ExtraFee == 0:
		return op.Errorf(op.InsufficientFunds, "channel %v has not been paid for", c.Alias)
	case c.pause.Paused():
		return op.Errorf(op.Paused, "channel %v is paused for a splice", c.Alias)
	case o.Onion != nil && !takesOnion(c.session.conn.Init, o.Onion):
		return op.Errorf(op.Unsupported, "the peer of channel %v takes no such onion", c.Alias)
	case o.Expiry >= txscript.LockTimeThreshold:
		return op.Errorf(op.Invalid, "the expiry is not a block height")
	case !c.env.coversDelta(c.Routing.Policies(), c.session.conn.Init, o):
		return htlc.ErrShortSlack(c.env.leastSlack(c.Routing.Policies(), c.session.conn.Init))
	}
	return nil
}

// takesOnion reports whether a peer can read a packet. One that no message can carry would be signed, and then break every connection.
func takesOnion(peer *lnwire.Init, packet []byte) bool {
	if len(packet) == lnwire.ShortOnionSize {
		return peer.Has(lnwire.Settlements) && (!onion.IsLocal(packet) || peer.Has(lnwire.LocalOnions)) &&
			(!onion.IsLocalRelay(packet) || peer.Has(lnwire.LocalRelays))
	}
	packet, pathKey := onion.SplitPathKey(packet)
	return len(packet) == lnwire.OnionSize && (pathKey == nil || peer.Has(lnwire.RouteBlinding))
}

// offerTerms chooses an HTLC's window, bond, refund and prepaid fees.
func (c *Channel) offerTerms(o *htlc.Outgoing, room *commitments.Room) commitments.Add {
	add := commitments.Add{Amount: o.Amount, Hash: o.Hash, Expiry: o.Expiry, Onion: o.Onion, Fees: c.rates.ClaimFees(o.Amount, room.Send), ExtraFee: o.ExtraFee}
	kind := commitments.FormatFor(c.session.conn.Init)
	add.Windowed, add.Bonded = kind.HasWindow(), kind.Bonds() && o.Amount <= room.Bondable && !c.Remote.Trims(o.Amount)
	if add.Bonded {
		add.Fees.Success = 0
	}
	add.DelayedRefund = c.delaysRefund(o)
	if add.DelayedRefund {
		add.Fees.Timeout = 0
	}
	return add
}

func (c *Channel) checkOfferRoom(add *commitments.Add, r *commitments.Room) *op.Error {
	switch amount := add.Amount; {
	case amount < max(1, c.Remote.MinHTLC):
		return op.Errorf(op.Invalid, "channel %v carries no less than %d msat", c.Alias, max(1, c.Remote.MinHTLC))
	case amount > r.Send && amount <= r.Send+pacing.Lingering(&c.commits):
		return op.Errorf(op.Busy, "channel %v is still settling the payments that it needs for this one", c.Alias)
	case amount > r.Send:
		return op.Errorf(op.InsufficientFunds, "channel %v can send %d msat", c.Alias, max(0, r.Send))
	case uint64(amount) > c.Remote.MaxInFlight:
		return op.Errorf(op.InsufficientFunds, "channel %v carries no more than %d msat", c.Alias, c.Remote.MaxInFlight)
	case r.Offered >= int(c.Remote.MaxHTLCs) || uint64(r.InFlight+amount) > c.Remote.MaxInFlight:
		return op.Errorf(op.Busy, "channel %v has too many payments in flight", c.Alias)
	case !r.PeerCanPay && c.HasOutput(amount):
		return op.Errorf(op.Busy, "the peer of channel %v cannot pay the fee for another payment", c.Alias)
	}
	return c.rates.CheckSignatures(add)
}

// forwardedBondShare is the part of a channel that forwards may tie up in a bond. Any stranger can cause those, for nothing.
const forwardedBondShare = 50

// checkOfferRisk says why we cannot offer an HTLC that the balances have room for. sound is as in risk.HTLC.
func (c *Channel) checkOfferRisk(add *commitments.Add, origin []byte, r *commitments.Room) (sound bool, refusal *op.Error) {
	p, h := c.position(), c.commits.DescribeOffer(add)
	if h.Output {
		p.Outputs.Ours++
		if p.Outputs.Ours > c.allowance.Ours() {
			return false, op.Errorf(op.Busy, "channel %v has as many payments in flight as its peer allows", c.Alias)
		}
	}
	if c.rates.TakesAllowance() {
		p.Allowed = min(p.Allowed, int(c.allowance.DueAllowance(&p.Commitments))) // we sign only when the peer has answered a cut
	}
	before := p.Pending()
	stake, err := c.limits.Admit(p, before, h)
	if err != nil {
		return false, op.Errorf(op.Busy, "channel %v %v", c.Alias, err)
	}
	if c.Routing.overQuota(origin, r.Offered, before, stake) {
		return false, htlc.ErrOverQuota
	}
	if r.NextBond > c.Funding.Capacity/forwardedBondShare && r.Offered > 0 && h.Output && htlc.IsForward(origin) {
		return false, op.Errorf(op.Busy, "channel %v has too many payments in flight for its size", c.Alias)
	}
	refusal = c.stranger.admitOffer(c, add, origin, r.InFlight)
	if refusal == nil {
		c.Fees.Grace.Admitted(h, stake, c.limits)
	}
	return !p.Small(h), refusal
}
