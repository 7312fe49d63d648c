package shard

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/groups/recovery/channels"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel"
)

// This file is what the switch needs of the channels, so that an override of one shard loses no forward.

// Awaited implements htlcswitch.Channels.
func (l *links) Awaited() (all []htlc.Incoming) {
	for _, e := range l.table.Active() {
		all = append(all, channel.Awaited(e.Channel)...)
	}
	return all
}

// Review implements htlcswitch.Channels. Whichever channel a forward names, it may have gone by one that is younger than the disk.
func (l *links) Review(o htlc.Outgoing) {
	choices := l.choices(o.Channel, o.Peer)
	if anyKnows(choices, o) || l.recovery.Doubted.Repeated(o.Origin) != nil {
		return
	}
	(*shard)(l).doubt(choices, o)
	if len(choices) > 0 && o.Channel == 0 { // a relay's names only its peer
		o.Channel = choices[0].Alias
	}
	o.Peer = l.payeeOf(o.Channel)
	mayHaveEnded := htlc.IsPlainForward(o.Origin) && !l.mayLackChannels(choices)
	l.recovery.Doubted.Add(&channels.DoubtedPart{Offer: o, Repeated: true, MayHaveEnded: mayHaveEnded})
}

// isReviewed reports whether a doubtful offer is one for Review, which stores it under one of its payee's channels.
func isReviewed(o *htlc.Outgoing, choices []*entry) bool {
	return o.Origin[0] == htlc.OriginForward || o.Origin[0] == htlc.OriginRelay && len(choices) > 0
}

// reviewPart is Review for an offer that names an order. If the order has been forgotten, any channel may be carrying it.
func (l *links) reviewPart(o htlc.Outgoing) {
	payee, _, known := l.seller.Order(o.Channel)
	carriers := l.table.Active()
	if known {
		carriers = l.choices(0, payee)
	}
	if !l.seller.Holds(&o) && !anyKnows(carriers, o) {
		l.recovery.Doubted.Doubt(payee, o)
	}
}

// anyKnows reports whether one of the channels will answer for an offer, or has.
func anyKnows(channels []*entry, o htlc.Outgoing) bool {
	return slices.ContainsFunc(channels, func(e *entry) bool { return channel.KnowsOffer(e.Channel, o.Origin) || carries(e, o) })
}

// mayLackChannels reports whether a payee may have younger channels than those. A hub of one machine doubts its disk at every start,
// and a reviewed forward to a payee that is not spliced waits for its expiry. So that hub asks for a sign of a restore.
func (s *host) mayLackChannels(known []*entry) bool {
	if s.trust.Alone {
		return slices.ContainsFunc(known, func(e *entry) bool { return e.Guard.Restored() || e.Guard.Freshness() == recovery.Stale })
	}
	return s.trust.MayHaveLostRecords()
}

// payeeOf returns the peer of an open or closed channel, or zero.
func (s *host) payeeOf(alias ln.ShortID) ln.NodeID {
	if e := s.table.Get(alias); e != nil {
		return e.Peer
	}
	return channel.PeerOfClosed(s.env, alias)
}

// Unknown implements htlcswitch.Channels.
func (l *links) Unknown(alias ln.ShortID) bool {
	return l.table.Get(alias) == nil && channel.PeerOfClosed(l.env, alias) == ln.NodeID{}
}

// ToldOfOffer implements htlcswitch.Channels.
func (l *links) ToldOfOffer(hash ln.Hash) bool {
	for _, e := range l.table.Active() {
		if channel.ToldOfOffer(e.Channel, hash) {
			return true
		}
	}
	return false
}

// Untold implements htlcswitch.Channels.
func (l *links) Untold(height int32) (all []*htlc.Settled) {
	quick := l.shared.Now.Sub(l.lastBlock).Abs() < longestStay
	l.lastBlock = l.shared.Now
	for _, e := range l.table.Active() {
		upTo := height - 1 // its peer has had a whole block to sign
		switch {
		case l.trust.Alone || !e.HasHTLCs():
			continue
		case l.needsCopy(e):
			upTo = height
		}
		if quick && !e.Unfinished().RestsUntil.IsZero() {
			upTo = height - stayBlocks
		}
		all = append(all, channel.SettledBetween(e.Channel, min(e.copiedTo+1, upTo), upTo)...)
		e.copiedTo = upTo
	}
	return all
}

// An honest payer in the foreground leaves a settled HTLC unsigned, and is quiet, for up to longestStay. While blocks
// come more quickly than that it gets stayBlocks of them, or every shard would keep a copy of nearly every preimage.
const (
	longestStay = 21 * time.Second
	stayBlocks  = 12
)

// awayAfter is longer than a forward takes on an overloaded hub, so that overload causes no second copies.
const awayAfter = 5 * time.Second

// needsCopy reports whether a channel's peer may not hear of a preimage soon, on a hub whose shards can go back one by one.
func (l *links) needsCopy(e *entry) bool {
	return !l.trust.Alone && (!e.Online() || l.shared.Now.Sub(e.remote.heard) >= awayAfter)
}
