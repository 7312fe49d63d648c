package shard

import (
	"slices"

	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/letters"
	"harborlane.example/spliced/internal/groups/shard/liquidity"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/onchain"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/recovery"
	"harborlane.example/spliced/internal/risk"
)

// market is the shard as the sellers and buyers of channels see it.
type market struct {
	*host
	liveness   *liveness
	shortfalls *shortfalls
	strangers  *strangers
	repayments *repayments
	receipts   *lostReceipts
}

func (e *entry) orNil() *channel.Channel {
	if e == nil {
		return nil
	}
	return e.Channel
}

// Get implements liquidity.Shard.
func (m *market) Get(alias ln.ShortID) *channel.Channel { return m.table.Get(alias).orNil() }

// Use implements liquidity.Shard.
func (m *market) Use(alias ln.ShortID) *channel.Channel { return m.table.Use(alias).orNil() }

// ChannelsOf implements liquidity.Shard.
func (m *market) ChannelsOf(id ln.NodeID) (list []*channel.Channel) {
	if r := m.pager.peer(id); r != nil {
		for _, e := range r.channels {
			list = append(list, e.Channel)
		}
	}
	return list
}

// Conn implements liquidity.Peers.
func (m *market) Conn(id ln.NodeID) *channel.Conn {
	if r := m.peers[id]; r != nil {
		return r.conn
	}
	return nil
}

// Flush implements liquidity.Peers.
func (m *market) Flush(id ln.NodeID) { m.flush(m.peers[id]) }

// Complain implements liquidity.Peers.
func (m *market) Complain(id ln.NodeID, text string, args ...any) {
	m.complain(m.peers[id], text, args...)
}

// Probe implements liquidity.Shard.
func (m *market) Probe(id ln.NodeID) liquidity.Presence {
	r := m.peers[id]
	switch {
	case r == nil || r.link == nil:
		return liquidity.Absent
	case m.liveness.heardLately(r):
		return liquidity.Running
	}
	m.liveness.probe(r)
	if m.liveness.silent(r) {
		return liquidity.Absent
	}
	return liquidity.Pinged
}

// JudgeForward implements liquidity.Shard.
func (m *market) JudgeForward(id ln.NodeID, amount ln.Msat) risk.Verdict {
	account := m.strangers.Account(id, risk.Plain)
	if account == nil {
		return risk.Fits
	}
	verdict := account.Judge(amount)
	m.strangers.orderWaits = m.strangers.orderWaits || verdict == risk.Wait
	return verdict
}

// Reserve implements liquidity.Shard.
func (m *market) Reserve(id ln.NodeID, amount ln.Msat) (free func()) {
	if account := m.strangers.Account(id, risk.Plain); account != nil {
		return account.Reserve(amount)
	}
	return nil
}

// TakeDebtNote implements liquidity.Shard.
func (m *market) TakeDebtNote(alias ln.ShortID, shown *lnwire.ArrivalAnswer) {
	e := m.table.Use(alias)
	if e.Guard.Freshness() != recovery.Stale {
		m.receipts.lost.proveByNote(e)
	}
	channel.TakeDebtNote(e.Channel, e.remote.conn, shown.Hash, shown.Note)
}

// CollectPush implements liquidity.Shard.
func (m *market) CollectPush(payee ln.NodeID, receipt *lnwire.ArrivalAnswer) {
	stale := slices.ContainsFunc(m.ChannelsOf(payee), func(c *channel.Channel) bool {
		return c.Guard.RolledBack() || channel.ProvesDiskOld(c) || len(c.Splicer.Forgotten) > 0
	})
	if stale && format.Active() >= 8 || len(m.receipts.channels(payee)) > 0 {
		m.receipts.hearOfPush(payee, receipt)
	}
}

// Owes implements liquidity.Shard.
func (m *market) Owes(id ln.NodeID, hash ln.Hash) bool {
	pushes := func(c *channel.Channel) bool { return c.Splicer.Owed().Hash == hash }
	return slices.ContainsFunc(m.ChannelsOf(id), pushes) || m.repayments.owes(id, hash)
}

// CountPaidOut implements liquidity.Shard.
func (m *market) CountPaidOut(alias ln.ShortID, origin []byte) {
	activity{m.host}.paidOut(m.table.Use(alias), origin)
}

// Parks implements liquidity.Shard.
func (m *market) Parks(alias ln.ShortID) bool {
	return slices.ContainsFunc(m.table.Get(alias).remote.parked, func(p *parked) bool { return p.offer.Channel == alias })
}

// Tell implements liquidity.Shard.
func (m *market) Tell(letter letters.ToControl) { m.tell(letter) }

// Wake implements liquidity.Shard.
func (m *market) Wake(w *op.Wake) { m.report(w) }

// Shortfall implements liquidity.Shard.
func (m *market) Shortfall(id ln.NodeID, order ln.ShortID, amount ln.Msat, reason string) {
	m.shortfalls.note(id, order, amount, reason)
}

// Tip implements liquidity.Chain.
func (m *market) Tip() int32 { return m.blocks.Tip() }

// Blind implements liquidity.Chain.
func (m *market) Blind() string { return m.blocks.Blind() }

// FeeRate implements liquidity.Chain.
func (m *market) FeeRate() ln.FeeRate { return m.Chain.FeeRate() }

// HoldForOrder implements htlcswitch.Channels.
func (l *links) HoldForOrder(offer htlc.Offer) *op.Error {
	if !offer.Doubtful && offer.Quota != 0 { // it could wait for long, and orders are free
		return htlc.ErrOverQuota
	}
	if !offer.Doubtful {
		return l.seller.Hold(offer)
	}
	l.reviewPart(offer)
	return nil
}

// tellUnpaid is for a new leader.
func (m *market) tellUnpaid() {
	for _, e := range m.table.Active() {
		if e.Opening.Unpaid() && !e.Closed() {
			m.tell(&letters.Unpaid{Channel: e.Alias, Capacity: e.Funding.Capacity})
		}
	}
}

// endSale tells the control group when a channel that we opened for an order has been paid for, or is closed.
func (m *market) endSale(e *entry) {
	if e.Opener && e.Opening.ZeroConf != nil && !e.saleEnded {
		e.saleEnded = true
		m.tell(&letters.Unpaid{Channel: e.Alias, Paid: e.Opening.ZeroConf.Paid.Sat(), CloseFee: unpaidCloseFee(e)})
	}
}

// unpaidCloseFee is what closing a channel that was never paid for has taken of its capacity, or zero for any other.
func unpaidCloseFee(e *entry) ln.Sat {
	switch progress := e.Progress(); {
	case !e.Opening.Unpaid():
		return 0
	case progress.Kind == onchain.Unspent: // it was never funded
		return e.Closing.Fee
	case progress.Kind == onchain.Mutual:
		return max(1, e.Closing.Fee)
	default: // never zero, which would leave out the funding's fee too
		return max(1, e.Funding.Capacity-e.View().Remote.Sat()-progress.Swept)
	}
}

// mayBeUnpaid reports whether, for all that an old disk shows, a channel's opening fee was still to come.
// The settings cannot rule that out, since a restored hub may have other ones than it had.
func mayBeUnpaid(e *entry) bool {
	z := e.Opening.ZeroConf
	return e.Recovers() || z != nil && (z.Owed > 0 || z.Paid == 0)
}
