package core

import (
	"errors"
	"time"

	"harborlane.example/spliced/internal/codec"
)

// Every replica has the same rows. So if one that cannot be decoded stopped the machine, it would stop each in turn, with all their other groups.

// benchTicks is how long a replica that has met such a row leaves the lead to others. The next App may have no need to read it.
const benchTicks = int(5 * time.Second / tickEvery)

func (s *raftGroup) benched() bool { return s.ticks < s.benchedUntil }

// catchUnreadable is deferred by a Step. Any other panic may have left what groups share in disorder.
func (g *leadership) catchUnreadable() {
	p := recover()
	if err, ok := p.(error); ok && errors.Is(err, codec.ErrUnreadable) {
		g.unreadable = err
	} else if p != nil {
		panic(p)
	}
}

// abandonStep ends the App as a crash would. Nothing that its last Step wrote or sent takes effect.
func (g *leadership) abandonStep() {
	r := g.replica
	if r.core.alone() {
		r.core.fail(r.id, g.unreadable)
		return
	}
	r.core.Log.Error("a group has met a row that it cannot decode, and starts anew", "group", r.id, "error", g.unreadable)
	r.raft.benchedUntil = r.ticks + benchTicks
	r.raft.become(following, r.term, Nobody)
}
