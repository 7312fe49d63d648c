package shard

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/recovery/channels"
	"harborlane.example/spliced/internal/groups/shard/liquidity"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// market is the shard as the sellers and buyers of channels see it.
type market struct {
	*host
	liveness   *liveness
	shortfalls *shortfalls
	strangers  *strangers
	repayments *repayments
	recovery   *channels.Service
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

// Probe implements liquidity.Peers.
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

// Awake implements liquidity.Peers.
func (m *market) Awake() time.Time { return m.blocks.Awake() }

// JudgeForward implements liquidity.Shard.
func (m *market) JudgeForward(id ln.NodeID, amount ln.Msat) risk.Verdict {
	return m.strangers.judgeFirstPayment(id, amount)
}

// Reserve implements liquidity.Shard.
func (m *market) Reserve(id ln.NodeID, amount ln.Msat) (free func()) {
	return m.strangers.reserveFirstPayment(id, amount)
}

// TakeDebtNote implements liquidity.Shard.
func (m *market) TakeDebtNote(alias ln.ShortID, hash ln.Hash, note *lnwire.DebtNote) {
	e := m.table.Use(alias)
	if e.Guard.Freshness() != recovery.Stale {
		m.recovery.ProveByNote(&e.recovery)
	}
	channel.TakeDebtNote(e.Channel, e.remote.conn, hash, note)
}

// TakeLateNote implements liquidity.Shard.
func (m *market) TakeLateNote(peer ln.NodeID, hash ln.Hash, note *lnwire.DebtNote) bool {
	return m.repayments.takeLateNote(peer, hash, note)
}

// CollectPush implements liquidity.Shard.
func (m *market) CollectPush(payee ln.NodeID, receipt *lnwire.ArrivalAnswer) {
	stale := slices.ContainsFunc(m.ChannelsOf(payee), func(c *channel.Channel) bool {
		return c.Guard.RolledBack() || channel.ProvesDiskOld(c) || len(c.Splicer.Forgotten) > 0
	})
	if stale || m.recovery.MayCollectFrom(payee) {
		m.recovery.HearOfPush(payee, receipt)
	}
}

// Owes implements liquidity.Shard.
func (m *market) Owes(id ln.NodeID, hash ln.Hash) bool {
	pushes := func(c *channel.Channel) bool { return c.Splicer.Owes(hash) }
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

// ChainUnsynced implements liquidity.Chain.
func (m *market) ChainUnsynced() string { return m.blocks.ChainUnsynced() }

// FeeRate implements liquidity.Chain.
func (m *market) FeeRate() ln.FeeRate { return m.Chain.FeeRate() }

// HoldForOrder implements htlcswitch.Channels.
func (l *links) HoldForOrder(offer htlc.Outgoing) *op.Error {
	if !offer.Doubtful && offer.Quota != 0 { // it could wait for long, and orders are free
		return htlc.ErrOverQuota
	}
	if !offer.Doubtful {
		return l.seller.Hold(offer)
	}
	l.reviewPart(offer)
	return nil
}

// FallbackFor implements htlcswitch.Channels.
func (l *links) FallbackFor(order ln.ShortID) ln.ShortID { return l.seller.FallbackFor(order) }

// RoomFor implements htlcswitch.Channels. A treasury rule gives way to the payment, as it does to any forward.
func (l *links) RoomFor(offer *htlc.Outgoing) ln.ShortID {
	for _, e := range l.choices(l.FallbackFor(offer.Channel), ln.NodeID{}) {
		l.treasurer.yield(e)
	}
	return l.seller.RoomFor(offer)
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
