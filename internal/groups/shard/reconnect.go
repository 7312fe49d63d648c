package shard

import (
	"time"

	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/network/peer"
)

// reconnectGrace is for how long after a link to a hub has ended payments wait for the next. A payer that
// was refused would back off, and still be waiting when the hub's next machine had taken over.
const reconnectGrace = 2 * time.Second

// noteLoss comes before the end of a link that we did not end ourselves.
func (s *parking) noteLoss(r *remote) {
	if r.link != nil && r.link.Init().Coordinator {
		r.graceUntil = s.shared.Now.Add(reconnectGrace + peer.Spread(r.link))
	}
}

// awaitReconnection parks a payment for a hub that should be back in a moment, if this is one. It takes no
// forward, which the hub could keep waiting until it expired by hanging up again and again.
func (s *parking) awaitReconnection(e *entry, o htlc.Outgoing) bool {
	r := e.remote
	left := r.graceUntil.Sub(s.shared.Now)
	if len(r.addrs) == 0 || left <= 0 || left > reconnectGrace+peer.LongestSpread || htlc.IsForward(o.Origin) {
		return false
	}
	// The dial may have been put off, but a payment begins it at once.
	r.graceUntil = s.shared.Now.Add(min(left, reconnectGrace))
	return s.park(e, o, time.Time{}, maxProbingOnChannel)
}
