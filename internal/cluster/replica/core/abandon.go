package core

import (
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"harborlane.example/spliced/internal/base/codec"
)

// Every replica has the same rows, and a new leader is sent the same input. So a Step that stopped its machine would stop each
// in turn, with all their other groups. It is abandoned instead, which ends its App as a crash would: nothing that it wrote or
// sent takes effect.

const (
	// benchTicks is how long a replica that cannot run its App leaves the lead to others.
	benchTicks = int(5 * time.Second / tickEvery)
	// A replica restarts its App at once after a panic, until mostPanics have come with less than calmTime between them.
	// Package quarantine needs several to find their cause.
	mostPanics = 12
	calmTime   = 10 * time.Second
)

func (s *raftGroup) benched() bool { return s.ticks < s.benchedUntil }

// catchFailure is deferred by a Step.
func (g *leadership) catchFailure() {
	p := recover()
	switch err, _ := p.(error); {
	case p == nil:
	case errors.Is(err, codec.ErrUnreadable):
		g.failure = err
	case g.replica.core.ContainPanics, g.replica.core.DB.Err() != nil: // An App may panic at a row that a failed read has hidden.
		g.failure = fmt.Errorf("panic: %v\n%s", p, debug.Stack())
	default:
		panic(p)
	}
}

func (g *leadership) abandonStep() {
	r := g.replica
	c := r.core
	unreadable := errors.Is(g.failure, codec.ErrUnreadable)
	if !unreadable {
		c.Meter.Panics.Add(1)
		c.Log.Error("a step has panicked, and its group starts anew", "group", r.id, "error", g.failure)
		if r.panics.add(c.now) <= mostPanics {
			g.restartApp()
			return
		}
	}
	if c.alone() {
		c.fail(r.id, g.failure)
		return
	}
	if unreadable {
		c.Log.Error("a group has met a row that it cannot decode, and starts anew", "group", r.id, "error", g.failure)
	}
	r.raft.benchedUntil = r.ticks + benchTicks
	r.raft.become(following, r.term, Nobody)
}

// restartApp keeps the lead on this machine, which knows what caused the panic. A new leadership drops the old one's writes
// and effects, and has all calls repeated.
func (g *leadership) restartApp() {
	r := g.replica
	if s := r.raft; s != nil {
		s.become(following, s.term, Nobody)
		s.onInvitation() // The followers would otherwise stand by the leader that it was.
		return
	}
	g.ready = false
	r.whenFlushed(func() { // The earlier Steps' effects leave first, since they include the Tap's.
		if r.leadership == g {
			r.depose()
			r.lead()
		}
	})
}

// streak counts the panics since the last calm.
type streak struct {
	count int
	last  time.Time
}

func (s *streak) add(now time.Time) int {
	if now.Sub(s.last).Abs() >= calmTime {
		s.count = 0
	}
	s.count, s.last = s.count+1, now
	return s.count
}
