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
	// apartTime is how long after a panic a group shares no curve batch. A panic of the curve's ends every Step in its
	// batch, and only the group whose input causes it must meet it again. This outlasts the longest quarantine.
	apartTime = time.Hour
)

func (s *raftGroup) benched() bool { return s.ticks < s.benchedUntil }

// catchFailure is deferred by a Step, and by the opening of a gate.
func (c *Core) catchFailure(into *error) {
	p := recover()
	switch err, _ := p.(error); {
	case p == nil:
	case c.ContainPanics, c.DB.Err() != nil: // An App may panic at a row that a failed read has hidden.
		*into = fmt.Errorf("%w\n%s", panicError(p), debug.Stack())
	case errors.Is(err, codec.ErrUnreadable):
		*into = err
	default:
		panic(p)
	}
}

func panicError(p any) error {
	if err, ok := p.(error); ok {
		return fmt.Errorf("panic: %w", err)
	}
	return fmt.Errorf("panic: %v", p)
}

func (r *replica) notePanic(failure error) (streak int) {
	c := r.core
	c.Meter.Panics.Add(1)
	c.Log.Error("a step has panicked, and its group starts anew", "group", r.id, "error", failure)
	return r.panics.add(c.now)
}

// abandon ends the App after a failure in a Step or an effect.
func (g *leadership) abandon(failure error) {
	r := g.replica
	c := r.core
	switch {
	case c.ContainPanics && r.notePanic(failure) <= mostPanics:
		g.restartApp()
	case c.alone():
		c.fail(r.id, failure)
	default:
		if !c.ContainPanics {
			c.Log.Error("a group has met a row that it cannot decode, and starts anew", "group", r.id, "error", failure)
		}
		r.raft.benchedUntil = r.ticks + benchTicks
		r.raft.become(following, r.term, Nobody)
	}
}

// openGate lets out the effects that have been released. After one has panicked no other leaves, since a peer must not get
// a message without those before it.
func (g *leadership) openGate() {
	if g.gate.failure == nil {
		defer g.replica.core.catchFailure(&g.gate.failure)
		g.gate.open()
	}
}

// abandonGate ends the App whose effect has panicked, as a crash just after the commit would.
func (g *leadership) abandonGate() {
	r, failure := g.replica, g.gate.failure
	r.whenBack(func() {
		if r.leadership == g {
			g.abandon(failure)
		}
	})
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

func (s *streak) within(d time.Duration, now time.Time) bool {
	return s.count > 0 && now.Sub(s.last).Abs() < d
}
