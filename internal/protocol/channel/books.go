package channel

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// loss describes an incoming HTLC that we have given back before the switch has decided it.
func (c *Channel) loss(h *commitments.HTLC) *op.Loss {
	return &op.Loss{Channel: c.Alias, HTLC: h.ID, Hash: h.Hash, Amount: h.Amount, At: c.env.Date()}
}

// bookLoss posts the difference between what a payment was booked at and what became of its money, and keeps the alarm
// in step. A negative amount is a gain.
func (c *Channel) bookLoss(hash ln.Hash, amount ln.Msat) {
	c.raise((*events.Booked)(ledger.Lost(c.env.Date(), c.Alias, hash, amount)))
	c.Lately.add(&c.env.Node, amount)
}

// bookUncollected posts the gain of an offer that came back although its peer had shown the preimage. It makes no loss good.
func (c *Channel) bookUncollected(hash ln.Hash, amount ln.Msat) {
	c.raise((*events.Booked)(ledger.Lost(c.env.Date(), c.Alias, hash, -amount)))
}

// settleRisk takes the switch's word on an incoming HTLC. lost says that it brought a preimage too late, and invoiced that an
// invoice of ours counts it as paid.
func (c *Channel) settleRisk(id uint64, lost, invoiced bool) {
	i := slices.IndexFunc(c.Risks, func(l *op.Loss) bool { return l.HTLC == id })
	if i < 0 {
		return
	}
	if lost {
		c.bookLoss(c.Risks[i].Hash, c.Risks[i].Amount)
	}
	if lost && invoiced {
		c.raise(&events.Reversed{Hash: c.Risks[i].Hash, Amount: c.Risks[i].Amount})
	} else if lost {
		c.raise(&events.Refunded{Hash: c.Risks[i].Hash, Amount: c.Risks[i].Amount})
	}
	c.Risks = slices.Delete(c.Risks, i, i+1)
}

// awaitsSwitch reports whether an incoming HTLC has yet to get the switch's word. A forward can outlast
// the close of this channel by far, and only this channel can enter what its preimage brings or loses.
// A proof of an old disk waits too, for the format in which it can be told.
func (r *resolver) awaitsSwitch() bool {
	c := r.c
	return len(c.Risks) > 0 || slices.ContainsFunc(c.commits.HTLCs(), c.withSwitch)
}

func (c *Channel) withSwitch(h *commitments.HTLC) bool {
	return h.Incoming && c.commits.Committed(h) && h.Outcome() == nil
}

// heldIDs lists those of them that the peer cannot take back yet.
func (r *resolver) heldIDs() (ids []uint64) {
	c := r.c
	for _, h := range c.commits.HTLCs() {
		if c.withSwitch(h) && c.env.BlocksLeft(h) > 0 {
			ids = append(ids, h.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

// revise brings the ledger, the balance and the invoice into line with what the chain has made of an HTLC.
func (r *resolver) revise(v onchain.Revision) {
	c := r.c
	h, lost := c.commits.Find(!v.Offered, v.ID), v.Now.Lost-v.Was.Lost
	switch {
	case v.Offered && lost < 0:
		r.unbookPaid(v.ID)
		return
	case v.Offered:
		r.Forfeited += lost
		c.bookLoss(r.offer(v.ID).Hash, lost)
		return
	case !c.commits.Committed(h): // only a lost state has passed it on
		r.bookMissed(shortfall{Height: r.Progress.Height, Amount: lost, Unrecorded: true})
		return
	case h.Outcome() == nil || h.Outcome().Preimage == nil:
		return // We had failed it before its preimage came, so it was never in the balance.
	default:
		r.reviseReceived(h, v)
	}
	if lost != 0 {
		c.bookLoss(h.Hash, lost)
	}
}

// reviseReceived takes a lost HTLC out of the booked balance: by its preimage if its payer is refunded, and else as written off.
func (r *resolver) reviseReceived(h *commitments.HTLC, v onchain.Revision) {
	c, o := r.c, h.Outcome()
	r.WrittenOff = slices.DeleteFunc(r.WrittenOff, func(id uint64) bool { return id == h.ID })
	h.Preimage = o.Preimage
	if v.Now.Payer == onchain.PayerRefunded {
		h.Preimage = nil
	} else if v.Now.Lost > 0 {
		r.WrittenOff = append(r.WrittenOff, h.ID)
	}
	switch {
	case v.Now.Payer == v.Was.Payer:
	case !o.Invoiced && v.Now.Payer == onchain.PayerRefunded:
		c.raise(&events.Refunded{Hash: h.Hash, Amount: h.Amount})
	case !o.Invoiced && v.Was.Payer == onchain.PayerRefunded:
		c.raise(&events.Refunded{Hash: h.Hash, Amount: -h.Amount})
	case !o.Invoiced:
	case v.Now.Payer == onchain.PayerRefunded:
		c.raise(&events.Reversed{Hash: h.Hash, Amount: h.Amount})
	case v.Was.Payer == onchain.PayerRefunded:
		c.raise(&events.Reversed{Hash: h.Hash, Amount: -h.Amount})
		if v.Now.Payer == onchain.PayerUnsure {
			c.raise(&events.Untold{Channel: c.Alias, ID: h.ID, Hash: h.Hash})
		}
	case v.Now.Payer == onchain.PayerUnsure:
		c.raise(&events.Untold{Channel: c.Alias, ID: h.ID, Hash: h.Hash})
	default:
		c.raise(&events.Reversed{Hash: h.Hash})
	}
}

// bookPaid takes an offer of ours out of the balance, and returns its amount before any opening fee.
// A doubted one is in no commitment that could show that.
func (r *resolver) bookPaid(id uint64, preimage *ln.Preimage) ln.Msat {
	if h := r.c.commits.Find(false, id); h != nil {
		r.c.claimed(h, preimage)
		return h.Amount + h.ExtraFee
	}
	offer := r.offer(id)
	r.Forfeited += offer.Amount
	if offer.ExtraFee != 0 {
		r.c.raise((*events.Booked)(ledger.FeeKept(r.c.env.Date(), r.c.Alias, offer.Hash, offer.ExtraFee)))
	}
	return offer.Amount + offer.ExtraFee
}

// unbookPaid takes such an offer back into the balance, as a gain.
func (r *resolver) unbookPaid(id uint64) {
	offer := r.offer(id)
	if h := r.c.commits.Find(false, id); h != nil {
		h.Preimage = nil
	} else {
		r.Forfeited -= offer.Amount
	}
	r.c.bookUncollected(offer.Hash, offer.Amount)
	if len(offer.Origin) > 0 {
		r.c.raise(&events.Returned{Origin: offer.Origin, Hash: offer.Hash, Amount: offer.Amount, OnChain: true})
	}
}

// offer finds one of the snapshot's, which also has those that are in no commitment.
func (r *resolver) offer(id uint64) *onchain.HTLC {
	return &r.frozen.HTLCs[slices.IndexFunc(r.frozen.HTLCs, func(h onchain.HTLC) bool { return h.Offered && h.ID == id })]
}

// booked is our share as the export counts it.
func (c *Channel) booked() ln.Msat {
	balance := c.commits.Paid().Ours - c.resolved().Forfeited
	for _, id := range c.resolved().WrittenOff {
		if h := c.commits.Find(true, id); h.Preimage != nil {
			balance -= h.Amount
		}
	}
	return balance
}

// noteExpected is for a close that has just been mined. Only a commitment that we know pays no more than our books have.
func (r *resolver) noteExpected() {
	c := r.c
	if r.Expected = nil; r.Progress.Kind != onchain.Ours && r.Progress.Kind != onchain.Theirs || c.Guard.RolledBack() {
		r.Expected = new(max(0, c.booked()-r.mayYetPay()) - c.SplicedIn.Msat())
	}
}

// mayYetPay adds up the offers that a late preimage would take out of the balance after a penalty. Any other close
// has left them out of what it pays us, or has decided them.
func (r *resolver) mayYetPay() (sum ln.Msat) {
	if r.monitor.ClosedAs() != onchain.Revoked {
		return 0
	}
	for _, f := range r.frozen.HTLCs {
		if h := r.c.commits.Find(false, f.ID); f.Offered && h != nil && h.Preimage == nil {
			sum += f.Amount
		}
	}
	return sum
}

// noteClosure dates the end of a close, and each later change in what it has cost.
func (r *resolver) noteClosure() {
	c := r.c
	if !r.Progress.Final {
		r.Closures = nil
	}
	if len(r.Closures) == 0 && !r.Progress.Settled {
		return
	}
	now := op.Closure{At: r.SettledAt, Height: c.env.Height, Balance: c.booked(), Taken: r.taken(), Unrecorded: r.unrecorded(), PossibleLoss: r.Progress.PossibleLoss().Msat()}
	if n := len(r.Closures); n > 0 {
		if last := r.Closures[n-1]; last.Balance == now.Balance && last.Taken == now.Taken && last.Unrecorded == now.Unrecorded && last.PossibleLoss == now.PossibleLoss {
			return
		}
		now.At = c.env.Date()
	} else if c.Opening.void() {
		c.Lately.add(&c.env.Node, max(0, now.Balance-c.Opening.Start.Share))
	} else if now.PossibleLoss > 0 { // its row comes only now
		c.Lately.prolong(&c.env.Node)
	}
	r.Closures = append(r.Closures, now)
}

// Books describes the channel for an export.
func (c *Channel) Books() *op.ChannelBooks {
	b := &op.ChannelBooks{
		Channel: c.Alias, Peer: c.Peer, Opener: c.Opener, Funded: c.Opening.Height != 0, Start: c.Opening.Start, Balance: c.booked(),
		ClosingTx: cmp.Or(c.Progress().EndedBy, c.Closing.TxID), Script: c.Closing.LocalScript, ClosedAt: c.resolved().SettledAt,
		Taken: c.resolved().taken(), Unrecorded: c.resolved().unrecorded(), Closures: slices.Clone(c.resolved().Closures),
	}
	if c.Closing.Payout != nil {
		b.Payout = &op.Paid{Script: c.Closing.Payout, Amount: c.Closing.PaidOut}
	}
	if len(b.Closures) > 0 {
		b.ClosedAt = b.Closures[0].At
	}
	if expected := c.resolved().Expected; expected != nil {
		b.Expected = new(*expected + c.SplicedIn.Msat())
	}
	if r := c.resolver(); r != nil {
		b.Claimed, b.Lost = r.monitor.Claimed(), r.monitor.LostSplices()
	}
	for k := range c.Splicer.Candidates {
		b.Candidates = append(b.Candidates, *c.Splicer.Resized(k))
	}
	return b
}
