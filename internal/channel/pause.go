package channel

import (
	"errors"
	"time"

	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

// outOfTime is the one reason for an abort after which trying again makes sense.
const outOfTime = "the pause ran out of time"

// pause is a time in which we start no updates, for a standard splice or a settlement's attempt.
type pause struct {
	since, until time.Time
	// quiet and peerQuiet say who has promised to send no more updates.
	quiet, peerQuiet bool
	// ours says that we asked for it, and so speak first.
	ours bool
}

func (p *pause) on() bool { return !p.since.IsZero() }

// Negotiating reports whether a pause or a settlement's round waits for the peer's next messages.
func (c *Channel) Negotiating() bool {
	return c.session != nil && (c.session.pause.on() || c.Part != nil && c.Part.Step != 0)
}

func (c *Channel) beginPause() *pause {
	p := &c.session.pause
	if !p.on() {
		p.since, p.until = c.env.Now, c.env.Now.Add(maxPause-min(c.env.Late, maxLate))
		c.session.abortEchoed = false
	}
	return p
}

// resume is the only way out of a pause.
func (c *Channel) resume() {
	s := c.session
	if s == nil || !s.pause.on() {
		return
	}
	ended := &op.Pause{Channel: c.ID, Peer: c.Peer, Start: s.pause.since, End: c.env.Now}
	if s.attempt != nil && c.Part != nil {
		ended.Settlement = c.Part.Roll
	}
	c.raise((*Paused)(ended))
	s.pause, s.attempt, s.negotiation, c.resumed = pause{}, nil, nil, c.env.Now
}

// rested reports whether we may start another pause, or when.
func (c *Channel) rested() (ok bool, at time.Time) {
	at = c.resumed.Add(pauseGap)
	return !c.env.Now.Before(at), at
}

// endOverduePause keeps the promise on pauses by our own clock, whatever the peer does.
func (c *Channel) endOverduePause() {
	s := c.session
	if s == nil || !s.pause.on() || c.env.Now.Before(s.pause.until) {
		return
	}
	switch {
	case s.attempt != nil:
		c.abortAttempt(outOfTime)
	case s.negotiation != nil:
		c.abortNegotiation(outOfTime)
		c.requeue(outOfTime)
	case s.pause.quiet || s.pause.peerQuiet:
		// BOLT 2 has no other way out before a negotiation, and none that is safe after our signature.
		c.restart(outOfTime)
	default:
		c.resume()
	}
}

func (c *Channel) receiveStfu(m *lnwire.Stfu) error {
	c.abortAttempt("the peer wants a standard splice")
	p := &c.session.pause
	switch {
	case p.peerQuiet:
		return errors.New("a second stfu")
	case !m.Initiator && !p.quiet:
		return errors.New("stfu in answer to nothing")
	case m.Initiator:
		// If both asked at once, the channel's opener goes first.
		p.ours = p.quiet && c.Opener
	}
	c.beginPause().peerQuiet = true
	return nil
}

// sendStfu goes quiet as BOLT 2 does: only once our updates are in both commitments. We must also have
// signed for the peer's, or Core Lightning hangs up.
func (c *Channel) sendStfu() {
	if p := &c.session.pause; p.on() && !p.quiet && c.commits.OwnCommitted() {
		p.quiet = true
		c.send(&lnwire.Stfu{On: c.on(), Initiator: p.ours})
	}
}
