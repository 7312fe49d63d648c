package shard

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/op"
)

// This file is what the switch needs of the channels, so that an override of one shard loses no forward.

// Awaited implements htlcswitch.Channels.
func (l *links) Awaited() (all []htlc.Incoming) {
	for _, e := range l.table.Active() {
		all = append(all, channel.Awaited(e.Channel)...)
	}
	return all
}

// Review implements htlcswitch.Channels.
func (l *links) Review(o htlc.Offer) *op.Error {
	if slices.ContainsFunc(l.choices(o.Channel, o.Peer), func(e *entry) bool { return channel.KnowsOffer(e.Channel, o.Origin) }) {
		return nil
	}
	return l.Offer(o)
}

// Untold implements htlcswitch.Channels.
func (l *links) Untold(height int32) (all []*htlc.Settled) {
	for _, e := range l.table.Active() {
		switch {
		case l.trust.Alone:
		case l.needsCopy(e):
			all = append(all, channel.SettledBetween(e.Channel, height-1, height)...)
		default: // its peer has had a whole block to sign
			all = append(all, channel.SettledBetween(e.Channel, height-1, height-1)...)
		}
	}
	return all
}

// awayAfter is longer than a forward takes on an overloaded hub, so that overload causes no second copies.
const awayAfter = 5 * time.Second

// needsCopy reports whether a channel's peer may not hear of a preimage soon, on a hub whose shards can go back one by one.
func (l *links) needsCopy(e *entry) bool {
	return !l.trust.Alone && (!e.Online() || l.shared.Now.Sub(e.remote.heard) >= awayAfter)
}
