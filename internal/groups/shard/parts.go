package shard

import (
	"bytes"
	"slices"

	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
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

// MayRelay implements htlcswitch.Channels. Anyone can send through a routing peer, so that gets no relays.
func (l *links) MayRelay(alias ln.ShortID, id uint64) bool {
	e := l.table.Get(alias)
	return e != nil && !l.stopping && !l.Named.Routes(e.Peer) && channel.AwaitsAnswer(e.Channel, id)
}

// PeerOf implements htlcswitch.Channels.
func (l *links) PeerOf(alias ln.ShortID) (peer ln.NodeID, open bool) {
	if e := l.table.Use(alias); e != nil {
		return e.Peer, e.Status() == op.ChannelOpen
	}
	return peer, false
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
		slices.ContainsFunc(l.doubted.parts, func(p *doubtedPart) bool { return p.Repeated && isPart(p.Offer.Origin) })
}
