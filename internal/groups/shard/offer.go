package shard

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/recovery/channels"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/channel/fees"
)

// choices lists the channels that an Offer may use, or may have used. A payment of ours names its peer, and keeps to
// any channel that it names. A forward names only a channel, from an invoice that may be older than the peer's
// others. So those follow it, as BOLT 4's non-strict forwarding allows.
func (s *host) choices(alias ln.ShortID, peer ln.NodeID) []*entry {
	named, forward := s.table.Get(alias), peer == ln.NodeID{}
	switch {
	case named == nil:
	case !forward && peer != named.Peer:
		return nil
	case len(named.remote.channels) == 1:
		return named.remote.channels
	case forward:
		return slices.Insert(without(slices.Clone(named.remote.channels), named), 0, named)
	default:
		return []*entry{named}
	}
	if forward {
		peer = channel.PeerOfClosed(s.env, alias)
	}
	if peer == (ln.NodeID{}) { // That id holds the lost channels of unknown peers, which are no choice for anybody's payment.
		return nil
	}
	if r := s.pager.peer(peer); r != nil && (forward || alias == 0) {
		return r.channels
	}
	return nil
}

// usable leaves out of a forward's choices those that cannot stand in for the channel that it names. A first
// payment takes no other, since its fee may be that channel's price.
func usable(choices []*entry, o *htlc.Outgoing) []*entry {
	unfit := func(e *entry) bool {
		return o.Channel != 0 && e.Alias != o.Channel && (o.ExtraFee != 0 || e.Status() != op.ChannelOpen)
	}
	if slices.ContainsFunc(choices, unfit) {
		return slices.DeleteFunc(slices.Clone(choices), unfit)
	}
	return choices
}

// AddHTLC implements htlcswitch.Channels. Of several refusals, it reports the one most worth telling.
// A payment waits only for the channel that said so.
func (l *links) AddHTLC(o htlc.Outgoing) (refusal *op.Error) {
	choices := l.choices(o.Channel, o.Peer)
	if o.Doubtful && isReviewed(&o, choices) && l.mayLackChannels(choices) {
		l.Review(o)
		return nil
	}
	if o.Doubtful && len(choices) > 0 {
		if slices.ContainsFunc(choices, func(e *entry) bool { return carries(e, o) }) || (*shard)(l).doubt(choices, o) {
			return nil
		}
		l.repayments.noteInterrupted(&o)
		return channels.ErrInterrupted
	}
	choices = usable(choices, &o)
	if len(choices) == 0 {
		return htlc.ErrNoChannel
	}
	if l.overQuota(choices[0].remote, &o) {
		return htlc.ErrOverQuota
	}
	if choices[0].remote.backedUp() {
		return errBackedUp
	}
	shortExpiry, refusal := (*shard)(l).judgeExpiry(choices[0], &o)
	if refusal != nil {
		return refusal
	}
	if e := l.parking.doubted(choices, o, shortExpiry); e != nil {
		return l.parking.awaitAnswer(e, o)
	}
	if l.asker.mustAsk(choices[0].remote, &o) {
		return l.asker.ask(choices[0], o)
	}
	// filled is a channel that is full, but only until its peer has answered.
	var refuser, filled *entry
	for _, e := range unconfirmedLast(drainingLast(choices)) {
		l.treasurer.yield(e)
		err := e.AddHTLC(o)
		if err == nil || e.RegretsStaying() {
			l.table.Touch(e)
		}
		if err == nil {
			if shortExpiry {
				e.remote.shortExpiries.count++
			}
			return nil
		}
		if errors.Is(err, channel.ErrAwaitsLease) && l.parking.park(e, o, time.Time{}, maxProbingOnChannel) {
			return nil
		}
		if err.Code == op.Busy && e.MidRound() {
			filled = cmp.Or(filled, e)
		}
		if refusal == nil || worthTelling(err) > worthTelling(refusal) ||
			err.Code == op.InsufficientFunds && refusal.Code == err.Code && e.SoonSpendable() > refuser.SoonSpendable() {
			refusal, refuser = err, e
		}
	}
	if filled != nil && l.parking.awaitRoom(filled, o) {
		return nil
	}
	// An invoice that names an order may yet get another channel.
	if refusal.Code == op.Rejected && (o.ExtraFee != 0 || l.seller.HasStandingOrder(refuser.Peer)) {
		return op.Errorf(op.Unavailable, "%s", refusal.Message)
	}
	if refusal.Code == op.InsufficientFunds && htlc.IsForward(o.Origin) {
		l.shortfalls.note(refuser.Peer, refuser.Alias, o.Amount, refusal.Message)
	}
	if refusal.Code == op.PeerOffline && (l.parking.awaitReconnection(refuser, o) || l.parking.hold(refuser, o)) {
		return nil
	}
	if refusal.Code == op.PeerOffline && !htlc.IsForward(o.Origin) && !l.parking.hasWaited(refuser.remote, o) {
		l.waker.wakeFor(refuser, op.Wake{Reason: op.WakePayment, Hash: o.Hash, Amount: o.Amount, Until: l.shared.Now.Add(max(0, l.HoldFor))})
	}
	return refusal
}

// maxUnsigned bounds the offers that wait for a signature on all of a peer's channels, since its disconnection fails them in one record.
const maxUnsigned = 1024

var errBackedUp = op.Errorf(op.Busy, "too many payments are waiting for the peer to answer")

// backedUp leaves out the channels that are about to sign.
func (r *remote) backedUp() bool {
	if len(r.channels)*fees.MaxHTLCs < maxUnsigned {
		return false
	}
	waiting := 0
	for _, e := range r.channels {
		if e.isActive && (!e.isReady || e.MidRound()) {
			waiting += channel.UnsignedOffers(e.Channel)
		}
	}
	return waiting >= maxUnsigned
}

// overQuota reports whether a payee already holds its share of the public channel that a forward came by.
// A named peer is trusted not to jam it, unless it only passes on others' payments.
func (s *host) overQuota(payee *remote, o *htlc.Outgoing) bool {
	if o.Quota == 0 {
		return false
	}
	left, from := int(o.Quota), htlc.CameBy(o.Origin)
	if s.Named.Routes(payee.id) {
		left *= risk.TransitQuotas
	} else if s.Named.Has(payee.id) {
		return false
	}
	for _, e := range payee.channels {
		left -= channel.CountForwards(e.Channel, func(by ln.ShortID) bool { return by == from })
	}
	return left <= 0
}

// unconfirmedLast spares the peer's trust, which ends when a funding is overdue.
func unconfirmedLast(choices []*entry) []*entry {
	unconfirmed := func(e *entry) bool { return e.Opening.Unconfirmed() }
	if len(choices) == 1 || !slices.ContainsFunc(choices, unconfirmed) {
		return choices
	}
	confirmed := func(e *entry) bool { return !unconfirmed(e) }
	return append(slices.DeleteFunc(slices.Clone(choices), unconfirmed), slices.DeleteFunc(slices.Clone(choices), confirmed)...)
}

// drainingLast spares a channel that is about to be spliced.
func drainingLast(choices []*entry) []*entry {
	if e := choices[0].remote.draining; e != nil && slices.Contains(choices, e) {
		return append(without(slices.Clone(choices), e), e)
	}
	return choices
}

// worthTelling ranks a channel's refusal by what the payer can do about it. That a channel has ended says nothing of the others.
func worthTelling(refusal *op.Error) int {
	switch code := refusal.Code; {
	case code == op.NotFound:
		return 0
	case code == op.Rejected:
		return 1
	case code == op.Unsupported: // a full onion may do
		return 3
	case code == op.PeerOffline:
		return 4
	case code.Retryable():
		return 5
	}
	return 2
}

// routingOf is that of the channel which a forward names, or of its stand-in if that has closed.
func (s *host) routingOf(alias ln.ShortID) *channel.Routing {
	if e := s.table.Get(alias); e != nil {
		return e.Routing
	}
	if choices := s.choices(alias, ln.NodeID{}); len(choices) > 0 {
		return choices[0].Routing
	}
	return nil
}

// OwnPolicies implements htlcswitch.Channels.
func (l *links) OwnPolicies(alias ln.ShortID) *htlc.Policies { return l.routingOf(alias).Policies() }

// OwnTerms implements htlcswitch.Channels.
func (l *links) OwnTerms(alias ln.ShortID) *htlc.Terms { return l.routingOf(alias).Terms() }
