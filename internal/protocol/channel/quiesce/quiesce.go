// Package quiesce keeps track of a channel's pauses: the times in which it starts no updates, so that
// both ends can sign the same commitment on a new funding.
//
// A pause begins with Ask, GoQuiet, PeerGoesQuiet or ReceiveStfu, and only Resume ends it. A side is quiet once it has
// promised to send no more updates. BOLT 2 makes that promise with stfu, and a settlement with
// attempt_start and attempt_quiet. The caller sends the messages, and tells the time.
package quiesce

import (
	"errors"
	"time"
)

const (
	// maxPause leaves time, within the promised 2 s, for the abort to be stored.
	maxPause = 1750 * time.Millisecond
	// A caller that runs late ends its pauses earlier by that much, up to maxLate.
	maxLate = 500 * time.Millisecond
	// rest is the least time for payments between two pauses, unless the peer's stfu starts the second.
	rest = 700 * time.Millisecond
)

// Holds reports whether a pause can last for that long.
func Holds(d time.Duration) bool { return d < maxPause }

type phase uint8

const (
	running phase = iota
	asking        // we want a pause, and our updates have yet to drain
	weAreQuiet
	peerIsQuiet
	bothAreQuiet
)

// Clock is the time, and how long the caller has recently had to wait past its timers.
type Clock struct {
	Now  time.Time
	Late time.Duration
}

// Quiescer is one channel's. The zero value is running.
type Quiescer struct {
	phase phase
	// initiator says that we asked for this pause, and so speak first.
	initiator       bool
	since, deadline time.Time
	resumed         time.Time
	begun           int
}

// Paused reports whether we must start no update.
func (q *Quiescer) Paused() bool { return q.phase != running }

// Quiet reports whether we have promised that.
func (q *Quiescer) Quiet() bool { return q.phase == weAreQuiet || q.phase == bothAreQuiet }

// PeerQuiet reports whether the peer has.
func (q *Quiescer) PeerQuiet() bool { return q.phase == peerIsQuiet || q.phase == bothAreQuiet }

// Quiescent reports whether both have.
func (q *Quiescer) Quiescent() bool { return q.phase == bothAreQuiet }

// Initiator reports whether we speak first in this pause.
func (q *Quiescer) Initiator() bool { return q.initiator }

// Deadline is when the pause must end, whatever the peer does. It is zero while running.
func (q *Quiescer) Deadline() time.Time { return q.deadline }

// RestsUntil is the earliest time at which we may begin another pause.
func (q *Quiescer) RestsUntil() time.Time { return q.resumed.Add(rest) }

// Begun counts the pauses so far.
func (q *Quiescer) Begun() int { return q.begun }

func (q *Quiescer) enter(next phase, at Clock) {
	if q.phase == running {
		q.since, q.deadline = at.Now, at.Now.Add(maxPause-min(at.Late, maxLate))
		q.begun++
	}
	q.phase = next
}

// Ask begins a pause in which we speak first. The channel must be running.
func (q *Quiescer) Ask(at Clock) {
	q.enter(asking, at)
	q.initiator = true
}

// GoQuiet records our promise.
func (q *Quiescer) GoQuiet(at Clock) {
	if q.PeerQuiet() {
		q.enter(bothAreQuiet, at)
	} else {
		q.enter(weAreQuiet, at)
	}
}

// PeerGoesQuiet records the peer's.
func (q *Quiescer) PeerGoesQuiet(at Clock) {
	if q.Quiet() {
		q.enter(bothAreQuiet, at)
	} else {
		q.enter(peerIsQuiet, at)
	}
}

// ReceiveStfu is PeerGoesQuiet by BOLT 2's rules. If both asked at once, the channel's opener goes first.
func (q *Quiescer) ReceiveStfu(peerInitiates, weOpened bool, at Clock) error {
	switch {
	case q.PeerQuiet():
		return errors.New("a second stfu")
	case !peerInitiates && !q.Quiet():
		return errors.New("stfu in answer to nothing")
	case peerInitiates:
		q.initiator = q.Quiet() && weOpened
	}
	q.PeerGoesQuiet(at)
	return nil
}

// Resume ends the pause, and returns when it began.
func (q *Quiescer) Resume(now time.Time) (since time.Time) {
	since = q.since
	*q = Quiescer{resumed: now, begun: q.begun}
	return since
}
