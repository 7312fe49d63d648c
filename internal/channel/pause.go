package channel

import (
	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/channel/quiesce"
	"harborlane.example/spliced/internal/op"
)

// Paused reports whether the channel refuses new payments for a splice.
func (c *Channel) Paused() bool { return c.pause.Paused() }

// Negotiating reports whether a pause or a settlement's round waits for the peer's next messages.
func (c *Channel) Negotiating() bool {
	h := as[*hubSplice](c)
	return c.session != nil && (c.pause.Paused() || h != nil && h.Step != 0)
}

// resume is the only way out of a pause.
func (c *Channel) resume() {
	if !c.pause.Paused() {
		return
	}
	ended := &op.Pause{Channel: c.ID, Peer: c.Peer, End: c.env.Now}
	if p := c.part(); p.attempting() {
		ended.Settlement = p.Roll
	}
	ended.Start = c.pause.Resume(c.env.Now)
	c.raise((*events.Paused)(ended))
	c.splice.pauseEnded()
}

// endOverduePause keeps the promise on pauses by our own clock, whatever the peer does.
func (c *Channel) endOverduePause() {
	if c.session == nil || !c.pause.Paused() || c.env.Now.Before(c.pause.Deadline()) {
		return
	}
	switch p, s := c.part(), as[*standardSplice](c); {
	case p.attempting():
		p.abortAttempt(errOutOfTime)
	case s.negotiating():
		s.abortNegotiation(errOutOfTime)
		c.Request.requeue(errOutOfTime.Error())
	case c.pause.Quiet() || c.pause.PeerQuiet():
		// BOLT 2 has no other way out before a negotiation, and none that is safe after our signature.
		c.restart(errOutOfTime.Error())
	default:
		c.resume()
	}
}

// negotiationTrips is the round trips that a standard splice needs within one pause: for quiet, for its
// proposal, and for its transaction. Its signatures can follow on the next connection.
const negotiationTrips = 3

// checkLink refuses a standard splice of ours that no pause could hold.
func (c *Channel) checkLink() *op.Error {
	if c.session == nil {
		return nil
	}
	trip := c.session.conn.Link.RoundTrip()
	if quiesce.Holds(negotiationTrips * trip) {
		return nil
	}
	return op.Errorf(op.Unsupported, "the link's round trip of %d ms is too slow for a standard splice: %s", trip.Milliseconds(), c.wayRound())
}

func (c *Channel) wayRound() string {
	if c.Settles {
		return "leave the splice to a settlement, or use a faster link"
	}
	return "use a faster link, or open another channel"
}
