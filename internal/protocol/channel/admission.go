package channel

import (
	"errors"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/events"
)

// This file applies risk.Policy to the peer's new HTLCs, and to what a view says would be taken. offer.go has ours.
// For what revoked commitments can burn, see commitments.Past.

// AwaitsQuote reports whether a new payment should stay unread. With no coin we could not raise the fee of its claim,
// and the estimate that is still to come may be the only true one.
func (c *Channel) AwaitsQuote() bool { return c.quoteIsComing() && c.isOpen() }

func (c *Channel) quoteIsComing() bool { return c.env.AwaitsQuote() && c.rates.NeedsPrepaid() }

// passOn hands the switch the incoming HTLCs that have just become irrevocable, oldest first. It is too
// late to keep them out of a commitment, but one that we fail costs us only its output.
func (c *Channel) passOn(list []*commitments.HTLC) {
	earlier := func(h *commitments.HTLC) bool { return atStake(h) && (!h.Incoming || h.ID < list[0].ID) }
	c.stranger.release(c, earlier)
	p := c.position()
	for i, h := range c.commits.HTLCs() {
		if h.Incoming && h.ID >= list[0].ID {
			p.HTLCs[i].State = risk.Arriving
		}
	}
	stake, spare := p.Admitted(), c.commits.PeerSpare(earlier, p.Market)
	admit := func(h *commitments.HTLC) bool {
		if c.Closing.Sealed() || c.fundingReorged() || c.peerMayHoldLost() || c.closedUnseen() || c.LacksWindow(h) || c.refundsEarly(h) || c.rates.Unenforceable(h) || h.Amount > spare {
			return false
		}
		// What is taken after a vain wait for an estimate is taken on trust.
		if c.env.Caveats.Unquoted && p.Coinless && stake.Incoming+h.Amount > c.limits.MaxAtRisk.Msat() {
			return false
		}
		described := c.commits.Describe(h)
		next, err := c.limits.Admit(p, stake, described)
		// A commitment that will soon be raised needs no coin.
		if errors.Is(err, risk.ErrNeedsCoin) && (c.rates.LeftBehind() || p.MayBePinned()) {
			c.Backing.reserve(c, p.CoinsNeeded())
		}
		if err != nil || !h.Windowed && c.stranger.take(c, h.Amount) != risk.Fits {
			return false
		}
		stake, spare, h.Sound = next, spare-h.Amount, !p.Small(described)
		c.Fees.Grace.Admitted(described, stake, c.limits)
		return true
	}
	for _, h := range list {
		before := stake
		admitted := admit(h)
		h.Unblinded = h.PathKey == nil // until the switch calls Introduce
		c.raise(c.env.slabs.committed.New(events.Committed{
			Channel: c.Alias, ID: h.ID, Amount: h.Amount, Hash: h.Hash, Expiry: h.Expiry, Onion: h.Onion, PathKey: h.PathKey,
			ExtraFee: h.ExtraFee, OnTrust: c.Opening.Unconfirmed() && !c.Opener, Seller: c.Opening.sellerOf(h), Refuse: !admitted,
			Oversized: !admitted && c.stranger.oversized(c, &h.Add), Quota: c.Routing.payeeQuota(h.ID, before, stake),
		}))
	}
}

// limitView lowers what a view shows as spendable and receivable to what would be admitted, and gives any alarm for that.
func (c *Channel) limitView(v *op.Channel) (alarm string) {
	p := c.position()
	pricedOut := p.Coinless && c.rates.LeftBehind()
	v.Receivable = min(v.Receivable, c.limits.Receivable(p, pricedOut), max(0, c.commits.PeerSpare(atStake, p.Market)))
	if !c.Format.HasWindow() && c.stranger.open(c) {
		v.Receivable = min(v.Receivable, c.stranger.account.Most())
	}
	if c.SharesFee { // only a spliced peer has these limits
		v.Spendable = min(v.Spendable, c.limits.Sendable(p, c.commits.OurRivals(make(risk.Rivals, 0, 4))))
	}
	switch {
	case p.Backed():
	case pricedOut:
		return pricedOutAlarm
	case p.MayBePinned() && c.Backing.Until != 0: // a payment has been refused
		return pinnedAlarm
	}
	return ""
}

// largestOffer is the most that AddHTLC takes in one HTLC, whatever the balance. It leaves out the limits that end with the payments in flight.
func (c *Channel) largestOffer(r *commitments.Room) ln.Msat {
	most := ln.Msat(min(c.Remote.MaxInFlight, uint64(ln.MaxMoney.Msat())))
	if len(c.commits.HTLCs()) == 0 && !r.PeerCanPay {
		most = min(most, min(c.Local.DustLimit, c.Remote.DustLimit).Msat()-1)
	}
	if !c.SharesFee { // a spliced peer's allowance is cut to make room
		p := c.position()
		p.Outputs.Ours++
		most = min(most, c.limits.Offerable(p))
	}
	return most
}

const pricedOutAlarm = "the commitment cannot pay the market's fee rate, so until fees fall the channel receives large payments only if the wallet has a free confirmed coin"

const pinnedAlarm = "an old commitment of the peer's could hold up a close in this market, so until fees fall or the channel is spliced it receives over 100,000 sat at a time only if the wallet has a free confirmed coin"

// PeerMayRefuse reports whether a peer with no coin would fail a payment of that size, for what our commitments can pay.
func (c *Channel) PeerMayRefuse(amount ln.Msat) bool {
	_, pins := c.commits.OurRivals(nil).OutOfReach(c.env.Market())
	return c.Fees.Prepays && amount > c.position().LargestOnTrust() && (c.rates.LeftBehind() || pins && amount > c.limits.MaxAtRisk.Msat())
}
