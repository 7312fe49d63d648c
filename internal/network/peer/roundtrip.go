package peer

import (
	"cmp"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

const (
	// quickTrip is fast enough for anything, so a link that has shown it need not be timed again.
	quickTrip = 400 * time.Millisecond
	// leastSamples keeps a few slow answers from passing for a slow link.
	leastSamples = 3
	// A slow link is timed again after waits that double, so that a slow period is not held against it.
	firstRetime, lastRetime = time.Second, 30 * time.Second
	// timedPong is the size by which the answer to a timed ping is told from others.
	timedPong = echoSizes + 1
)

// stopwatch times a link. The session's mu guards it.
type stopwatch struct {
	// since is when the ping was sent that is unanswered, or zero.
	since   time.Time
	least   time.Duration
	samples int
	// retime, if set, sends the next ping after wait.
	retime *time.Timer
	wait   time.Duration
}

// newStopwatch takes a quick handshake for a sample. That of a relayed link shows only the way to another of our machines.
func newStopwatch(c *conn) stopwatch {
	if took := cmp.Or(c.roundTrip, time.Since(c.began)); took < quickTrip && !c.relayed {
		return stopwatch{least: took, samples: 1}
	}
	return stopwatch{}
}

func (w *stopwatch) quick() bool { return w.samples > 0 && w.least < quickTrip }

func (s *session) RoundTrip() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timeTrip()
	if w := &s.trips; w.quick() || w.samples >= leastSamples {
		return w.least
	}
	return 0
}

// timeTrip needs mu.
func (s *session) timeTrip() {
	if w := &s.trips; !w.quick() && w.since.IsZero() && s.reason == nil {
		w.since = time.Now()
		s.send(&lnwire.Ping{PongBytes: timedPong})
	}
}

func (s *session) takeTimedPong() {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := &s.trips
	if w.since.IsZero() {
		return
	}
	if took := time.Since(w.since); w.samples == 0 || took < w.least {
		w.least = took
	}
	w.since, w.samples = time.Time{}, w.samples+1
	if w.samples < leastSamples {
		s.timeTrip()
	} else if !w.quick() && w.retime == nil {
		w.wait = min(max(2*w.wait, firstRetime), lastRetime)
		w.retime = time.AfterFunc(w.wait, s.timeAgain)
	}
}

func (s *session) timeAgain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.trips.retime = nil
	s.timeTrip()
}
