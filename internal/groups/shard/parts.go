package shard

import (
	"bytes"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/recovery/channels"
	"harborlane.example/spliced/internal/protocol/channel"
)

// Outlets implements htlcswitch.Channels.
func (l *links) Outlets() (outlets []op.Outlet) {
	for c := range l.channelsFrom(0) {
		if view := c.View(); view.IsOutlet() {
			outlets = append(outlets, view.Outlet())
		}
	}
	return outlets
}

// MayRegain implements htlcswitch.Channels.
func (l *links) MayRegain(alias ln.ShortID) ln.Msat {
	if e := l.table.Get(alias); e != nil {
		return e.MayRegain()
	}
	return 0
}

// MayRelay implements htlcswitch.Channels. Anyone can send through a routing peer, so that gets no relays.
func (l *links) MayRelay(alias ln.ShortID, id uint64) bool {
	e := l.table.Get(alias)
	return e != nil && !l.stopping && !l.Named.Routes(e.Peer) && channel.AwaitsAnswer(e.Channel, id)
}

// PeerOf implements htlcswitch.Channels.
func (l *links) PeerOf(alias ln.ShortID) ln.NodeID {
	if e := l.table.Get(alias); e != nil {
		return e.Peer
	}
	return channel.PeerOfClosed(l.env, alias)
}

// Unseen implements htlcswitch.Channels.
func (l *links) Unseen(alias ln.ShortID, id uint64) bool {
	e := l.table.Use(alias)
	return e != nil && channel.Unseen(e.Channel, id)
}

// CarriesPartOf implements htlcswitch.Channels.
func (l *links) CarriesPartOf(payment htlc.PaymentID) bool {
	prefix := payment.Prefix()
	isPart := func(origin []byte) bool { return bytes.HasPrefix(origin, prefix) }
	return slices.ContainsFunc(l.table.Active(), func(e *entry) bool { return channel.OwesOutcome(e.Channel, isPart) }) ||
		slices.ContainsFunc(l.parking.all(), func(p *parked) bool { return isPart(p.offer.Origin) }) ||
		slices.ContainsFunc(l.recovery.Doubted.All(), func(p *channels.DoubtedPart) bool { return p.Repeated && isPart(p.Offer.Origin) })
}
