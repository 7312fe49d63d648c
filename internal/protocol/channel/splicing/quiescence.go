package splicing

import (
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/channel/quiesce"
)

// Negotiating reports whether a pause or a settlement's round waits for the peer's next messages.
func (sp *Splicer) Negotiating() bool {
	h := as[*hubSplice](sp)
	return sp.host.Conn() != nil && (sp.pause.Paused() || h != nil && h.Step != 0)
}

// Resume is the only way out of a pause.
func (sp *Splicer) Resume() {
	if !sp.pause.Paused() {
		return
	}
	ended := &op.Pause{Channel: sp.host.On().ID, Peer: sp.host.Peer(), End: sp.node.Now}
	if p := sp.part(); p.attempting() {
		ended.Settlement = p.Roll
	}
	ended.Start = sp.pause.Resume(sp.node.Now)
	sp.host.Raise((*events.Paused)(ended))
	sp.splice.pauseEnded()
}

// EndOverduePause keeps the promise on pauses by our own clock, whatever the peer does.
func (sp *Splicer) EndOverduePause() {
	if !sp.pause.Paused() || sp.host.Conn() == nil || sp.node.Now.Before(sp.pause.Deadline()) {
		return
	}
	switch p, s := sp.part(), as[*standardSplice](sp); {
	case p.attempting():
		p.abortAttempt(errOutOfTime)
	case s.negotiating() && s.provisional() == nil:
		s.abortNegotiation(errOutOfTime)
		sp.Request.requeue(errOutOfTime.Error())
	case sp.pause.Quiet() || sp.pause.PeerQuiet():
		// BOLT 2 has no other way out before a negotiation, and none that is safe after our signature.
		sp.host.Reconnect(errOutOfTime.Error())
	default:
		sp.Resume()
	}
}

// negotiationTrips is the round trips that a standard splice needs within one pause: for quiet, for its
// proposal, and for its transaction. Its signatures can follow on the next connection.
const negotiationTrips = 3

// checkLink refuses a standard splice of ours that no pause could hold.
func (sp *Splicer) checkLink() *op.Error {
	if sp.host.Conn() == nil {
		return nil
	}
	trip := sp.host.Conn().Link.RoundTrip()
	if quiesce.Holds(negotiationTrips * trip) {
		return nil
	}
	return op.Errorf(op.Unsupported, "the link's round trip of %d ms is too slow for a standard splice: %s", trip.Milliseconds(), sp.wayRound())
}

func (sp *Splicer) wayRound() string {
	if sp.Settles {
		return "leave the splice to a settlement, or use a faster link"
	}
	return "use a faster link, or open another channel"
}
