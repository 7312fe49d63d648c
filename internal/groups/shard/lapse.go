package shard

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// Each attempt of a payment waits once for a peer, however many routes it tries. This file tells its next route from its next attempt.

// nextRouteWithin is how soon a payer whose payment has lapsed has tried its other routes.
const nextRouteWithin = 10 * time.Second

// lapse is a hold that has run out.
type lapse struct {
	hash ln.Hash
	// channel is the one that the payer named, or that was chosen for the standing order that it named.
	channel, order ln.ShortID
	// part is nil unless it was a part that this node had sent.
	part *htlc.Part
	// route is that of a payment of ours that was sent whole.
	route uint32
	at    time.Time
}

func (l lapse) recent(now time.Time) bool { return now.Sub(l.at).Abs() <= nextRouteWithin }

func (s *parking) noteLapse(r *remote, o *htlc.Outgoing, hinted ln.ShortID) {
	l := lapse{hash: o.Hash, channel: hinted, order: o.Order, at: s.shared.Now}
	if htlc.IsPart(o.Origin) {
		l.part = new(htlc.ReadPart(o.Origin))
	} else if o.Origin[0] == htlc.OriginPayment {
		l.route = switchkit.ReadAttempt(o.Origin).Route
	}
	s.forgetLapses(r)
	r.lapses = append(r.lapses, l)
}

func (s *parking) forgetLapses(r *remote) {
	r.lapses = slices.DeleteFunc(r.lapses, func(l lapse) bool { return !l.recent(s.shared.Now) })
}

// hasWaited reports whether an offer's attempt has just had its wait for a peer.
func (s *parking) hasWaited(r *remote, o htlc.Outgoing) (waited bool) {
	s.forgetLapses(r)
	for _, l := range r.lapses {
		if l.hash == o.Hash && l.isRetriedBy(o) {
			return false
		}
		waited = waited || l.hash == o.Hash
	}
	return waited
}

// isRetriedBy reports whether an offer of the same hash belongs to a new attempt. Another node's begins with the same channel.
func (l lapse) isRetriedBy(o htlc.Outgoing) bool {
	switch {
	case o.Origin[0] == htlc.OriginPayment:
		return l.part != nil || switchkit.ReadAttempt(o.Origin).Route <= l.route
	case htlc.IsPart(o.Origin): // Parts follow the hints and the forwards.
		return l.part != nil && !l.part.SentWith(htlc.ReadPart(o.Origin))
	}
	return l.part != nil || l.channel == o.Channel && (l.order == 0 || l.order == o.Order)
}
