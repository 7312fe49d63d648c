package shard

import (
	"bytes"

	"harborlane.example/spliced/internal/contract/htlc"
)

// recallOnions asks for the onions of the HTLCs that were loaded and may yet be sent.
func (s *shard) recallOnions() {
	for _, e := range s.table.Active() {
		for origin := range e.LostOnions() {
			s.htlcSwitch.Recall(e.Alias, origin)
		}
	}
	for _, p := range s.parking.all() {
		if p.offer.Onion == nil {
			s.htlcSwitch.Recall(p.offer.Channel, p.offer.Origin)
		}
	}
}

// Recalled implements htlcswitch.Channels.
func (l *links) Recalled(r *htlc.Recalled) {
	e := l.table.Use(r.Channel)
	if e == nil {
		return
	}
	e.Recalled(r)
	for _, p := range e.remote.parked {
		if bytes.Equal(p.offer.Origin, r.Origin) {
			p.offer.Onion = r.Onion
		}
	}
}
