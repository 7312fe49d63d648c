package peer

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

// echo shows that a peer has run since some time. Other input cannot: it may have waited in the socket through a sleep.
type echo struct {
	// size is that of the pong that is awaited, by which it is told from earlier ones. No other ping asks for such a size.
	size uint16
	// asked is when that was first asked for, or zero, and answered the same for the last that came.
	asked, answered time.Time
}

const echoSizes = 64

// Heard reports whether a peer has answered a ping that was sent since a time. If not, it is pinged.
func (m *Manager) Heard(peer ln.NodeID, since time.Time) bool {
	s := m.linkTo(peer)
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	l, now := &s.life, time.Now()
	if l.timer == nil || s.reason != nil {
		return false
	}
	if l.overslept(now) {
		l.timer.Reset(0) // Its own clock has stood still.
	}
	switch e := &s.echo; {
	case !e.answered.Before(since):
		return true
	case e.asked.IsZero():
		e.size, e.asked = e.size%echoSizes+1, now
	case !l.pinged.IsZero():
		return false
	}
	if l.pinged.IsZero() {
		l.pinged = now
		s.checkBy(now.Add(s.pongLimit()))
	}
	s.send(&lnwire.Ping{PongBytes: s.echo.size})
	return false
}

// takeEcho is given the size of a pong once all that came before it has been delivered.
func (s *session) takeEcho(size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := &s.echo; size == int(e.size) && !e.asked.IsZero() {
		e.asked, e.answered = time.Time{}, e.asked
	}
}
