package peer

import (
	"errors"
	"math/rand/v2"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/sys/socket"
)

var (
	errSilent = errors.New("the peer did not answer a ping")
	errStale  = errors.New("the link did not outlast this node's suspension")
)

// suspendedFor is how late a timer must be to show that this process was not running.
const suspendedFor = 2 * time.Second

// readPromptly is how long input may have waited to be read, and still count as new. Beyond that the kernel is asked for its age.
const readPromptly = 50 * time.Millisecond

// liveness notices a dead link. Any message is a sign of life, so a busy link sends no pings.
type liveness struct {
	paused  bool // we are not reading, so silence means nothing
	waiting bool // the same, because the link is not yet admitted
	probed  bool // the shard wants to know of the next input
	thawed  bool // nothing has come since this process was suspended
	jitter  jitter
	wary    *wariness // nil unless we dialled a hub
	timer   *time.Timer
	due     time.Time // when it fires
	sent    time.Time
	heard   time.Time
	asked   time.Time // the first Send since then, or zero
	pinged  time.Time // the first ping since then, or zero
}

func (l *liveness) hear(now time.Time) {
	l.heard, l.asked, l.pinged, l.thawed = now, time.Time{}, time.Time{}, false
}

// overslept goes by the wall clock as well, since the other one stops while a device sleeps.
func (l *liveness) overslept(now time.Time) bool {
	return !l.due.IsZero() && max(now.Sub(l.due), now.Round(0).Sub(l.due.Round(0))) >= suspendedFor
}

func (s *session) Silence() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.life.paused {
		return 0
	}
	silence := time.Since(s.life.heard)
	if s.life.heard.Sub(socket.ArrivedAfter(s.socket)) <= readPromptly {
		return silence
	}
	return max(silence, socket.Quiet(s.socket))
}

func (s *session) Probe() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.life.probed = true
	if s.reason == nil && s.life.pinged.IsZero() {
		now := time.Now()
		s.ping(now)
		s.checkBy(now.Add(s.pongLimit()))
	}
}

// ping needs mu.
func (s *session) ping(now time.Time) {
	s.life.pinged = now
	s.life.jitter.draw()
	s.send(&lnwire.Ping{})
}

// pongLimit is short for a phone that has just thawed. Its link has probably died unnoticed, and
// a payment may be waiting.
func (s *session) pongLimit() time.Duration {
	if s.life.thawed && s.life.wary != nil {
		return min(s.m.cfg.Limits.Pong, 4*s.patience())
	}
	return s.m.cfg.Limits.Pong
}

// watch starts the clocks. The caller holds mu.
func (s *session) watch() {
	s.life.hear(time.Now())
	s.life.jitter.draw()
	idle := s.quietLimit()
	s.life.due = s.life.heard.Add(idle)
	s.life.sent = s.life.heard
	s.life.timer = time.AfterFunc(idle, s.check)
}

func (s *session) idleLimit() time.Duration {
	switch limits := &s.m.cfg.Limits; {
	case !s.dialled:
		return limits.Idle * 3 / 2
	case s.life.wary == nil:
		return limits.Idle
	case s.life.wary.overload.lasts() && s.m.expected.any():
		return limits.Idle / 4
	case s.life.wary.overload.lasts():
		return limits.Idle
	case s.m.expected.any():
		return min(limits.Idle/2, 2*s.patience())
	case s.m.cfg.Metered: // only just before the hub would
		return limits.Idle * 7 / 5
	default:
		return limits.Idle / 2
	}
}

// quietLimit is idleLimit with jitter. A wait of a second needs none, since no crowd connects as fast. Nor does
// the side that was dialled, which must not get in before the other's ping.
func (s *session) quietLimit() time.Duration {
	limit := s.idleLimit()
	if !s.dialled || limit < s.m.cfg.Limits.Idle/4 {
		return limit
	}
	return s.life.jitter.shorten(limit)
}

// noteOverload spaces the pings to a hub that is overloaded. Most phones then expect a payment, and would ping every second.
func (s *session) noteOverload(active bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w := s.life.wary; w != nil && s.reason == nil {
		w.overload.note(active)
		// All phones hear of the end at once, and must not all ping then.
		s.checkBy(time.Now().Add(rand.N(s.idleLimit())))
	}
}

// probeLimit is how long a message may go unanswered before a ping.
func (s *session) probeLimit() time.Duration {
	if s.life.wary == nil {
		return s.m.cfg.Limits.Probe
	}
	return min(s.m.cfg.Limits.Probe, s.patience())
}

// expectAnswer starts the probe's clock. Only the side that dialled is in a hurry to learn of a
// dead link, since only it can make a new one. The caller holds mu.
func (s *session) expectAnswer() {
	if s.dialled && s.life.asked.IsZero() {
		s.life.asked = s.life.sent
		s.checkBy(s.life.asked.Add(s.probeLimit()))
	}
}

// checkBy brings the next check forward. On a busy link it is already soon enough.
func (s *session) checkBy(t time.Time) {
	if l := &s.life; l.due.IsZero() || t.Before(l.due) {
		// To reset a timer to an earlier time has the runtime go through all the timers of its thread.
		l.timer.Stop()
		l.due, l.timer = t, time.AfterFunc(time.Until(t), s.check)
	}
}

// postponeCheck follows a message to or from a hub. It puts off a check that would find nothing to do, since
// a new timer costs far less than waking for the old one. One that is overdue stays, to notice a suspension.
func (s *session) postponeCheck(now time.Time) {
	l := &s.life
	if l.wary == nil || s.reason != nil || !l.pinged.IsZero() || l.paused || l.waiting || !l.due.After(now) || l.overslept(now) {
		return
	}
	if due := s.pingDue(); due.Sub(now) > 2*l.due.Sub(now) {
		l.due = time.Time{}
		s.checkBy(due)
	}
}

// check pings, gives up, or sets the time to look again.
func (s *session) check() {
	if s.m.cfg.TapTimer != nil {
		s.m.cfg.TapTimer()
	}
	here, _ := s.m.cfg.Locate(s.peer)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !here {
		s.endLocked(errElsewhere, linger)
	}
	if s.reason != nil {
		return
	}
	l, limits, now := &s.life, &s.m.cfg.Limits, time.Now()
	overslept := l.overslept(now)
	l.due = time.Time{}
	if l.paused || l.waiting {
		// The peer's pings are stuck behind its other messages, so tell it that we are alive.
		s.send(&lnwire.Ping{PongBytes: noPong})
		s.checkBy(now.Add(limits.Probe))
		return
	}
	if overslept {
		// The answer to an earlier ping may be waiting unread, so that one proves nothing.
		l.thawed = true
		s.ping(now)
	}
	if l.pinged.IsZero() {
		if due := s.pingDue(); due.After(now) {
			s.checkBy(due)
			return
		}
		s.ping(now)
	}
	if deadline := l.pinged.Add(s.pongLimit()); deadline.After(now) {
		s.doubtInTime(now) // first, since it usually sets the sooner timer
		s.checkBy(deadline)
		return
	}
	if l.thawed {
		s.endLocked(errStale, 0)
	} else {
		s.endLocked(errSilent, 0)
	}
}

// pingDue counts quiet in either direction, so that a relay can tell a live leader from a dead one. A signature
// that is waiting for its revocation stands in for that ping.
func (s *session) pingDue() time.Time {
	l := &s.life
	due := earlier(l.heard, l.sent).Add(s.quietLimit())
	if w := l.wary; w != nil && !w.revocationDue.IsZero() {
		due = w.revocationDue
	}
	if l.asked.IsZero() {
		return due
	}
	return earlier(due, l.asked.Add(s.probeLimit()))
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}
