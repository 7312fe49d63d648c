package core

import (
	"slices"
	"sync"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/crypto/curve"
)

// A busy Core does not wait for its Steps. It sends each share away to another thread, and goes on with Raft,
// the gates and the next turn. So no thread waits for another to finish. See journal/filling-the-cores.md.
//
// A group is away from the start of its Step until its record is proposed. Nothing but its inbox may be touched
// meanwhile, so its packets, flushes and ticks are put off. Whatever is rarer first waits for all groups to return.

// gatherTime is how long the records of Steps that have ended wait for those still running, to share a flush and a packet
// with them. See journal/short-shares.md.
// In a rush it is longer than a share, so that one flush serves two or three.
const gatherTime, rushedGatherTime = 4 * time.Millisecond, 10 * time.Millisecond

// SetRushed says whether the machine's cores are full, so that payments wait longer for CPU than for each other's records.
func (c *Core) SetRushed(rushed bool) { c.rushed = rushed }

// errand is a share of Steps, from when it is dealt until their records are proposed.
type errand struct {
	share
	batch *curve.Batch
	// run may be called from several goroutines. It returns once the Steps have ended, and the time that they took.
	run   func() time.Duration
	ended bool
	// loads says that a Step loads its group, so that the time says nothing of the cost of an event.
	loads bool
}

// Enter says that the Steps have ended.
func (e *errand) Enter(*Core) { e.ended = true }

func (c *Core) newErrand(s share) *errand {
	e := &errand{share: s, loads: slices.ContainsFunc(s.leaderships, (*leadership).loads)}
	if last := len(c.batches) - 1; last >= 0 {
		e.batch, c.batches = c.batches[last], c.batches[:last]
	} else {
		e.batch = curve.NewBatchFrom(c.newRand())
	}
	yields := c.Yielder != nil && !c.light(s)
	e.run = sync.OnceValue(func() time.Duration {
		if e.loads {
			c.Meter.Loading.Add(1)
			defer c.Meter.Loading.Add(-1)
		}
		return c.each([]share{s}, func(s share) { c.stepShare(s, e.batch, yields) })
	})
	for _, g := range s.leaderships {
		g.beginStep()
		g.patience = mostTicksAway
		if e.loads {
			g.patience = mostTicksLoading
		}
	}
	c.errands = append(c.errands, e)
	return e
}

func (c *Core) sendAway(e *errand) {
	outside := c.Outside
	c.Go(func() {
		e.run()
		outside.Resume(e)
	})
}

// finish runs the Steps on this thread, or waits for the one that has them.
func (e *errand) finish() {
	e.run()
	e.ended = true
}

// running counts the threads that have Steps, other than loads.
func (c *Core) running() (n int) {
	for _, e := range c.errands {
		if !e.ended && !e.loads {
			n++
		}
	}
	return n
}

// gathersUntil returns when what waits for the network and the disk must leave, if it may wait for Steps that are running.
// Another leader's records may not, since their acknowledgement has already waited for that leader's Steps.
func (c *Core) gathersUntil() (end time.Time, gathering bool) {
	if c.write == nil && c.outbox.empty() || c.write != nil && !c.write.packets.empty() {
		return time.Time{}, false
	}
	end = c.gathered.Add(gatherTime)
	if c.rushed {
		end = c.gathered.Add(rushedGatherTime)
	}
	return end, c.running() > 0 && !c.now.Before(c.gathered) && c.now.Before(end)
}

// recall waits for all Steps, and finishes them.
func (c *Core) recall() {
	for _, e := range c.errands {
		e.finish()
	}
	c.gather()
}

// gather finishes the Steps that have ended.
func (c *Core) gather() {
	var (
		done            tally
		hurried, behind bool
	)
	c.errands = slices.DeleteFunc(c.errands, func(e *errand) bool {
		if !e.ended {
			return false
		}
		took := e.run()
		if e.loads {
			c.Meter.LoadTime.Add(int64(took))
		} else {
			c.cost.add(took, e.weight)
			c.Meter.StepTime.Add(int64(took))
			c.Meter.Events.Add(int64(e.weight))
			if took >= Long {
				c.Meter.LongStepTime.Add(int64(took))
			}
		}
		c.batches = append(c.batches, e.batch)
		done.work += took
		for _, g := range e.leaderships {
			done.events += len(g.events)
			hurried, behind = hurried || g.priority != group.Normal, behind || g.behind
			done.records += g.comeBack()
		}
		return true
	})
	if done == (tally{}) && !behind {
		return
	}
	if !c.alone() {
		c.pace.economize(done, hurried)
	}
	if c.pace.full || behind {
		c.pace.rest = 0
	}
}

// comeBack finishes a Step and does all that was put off. It returns how many records the Step made.
func (g *leadership) comeBack() (records int) {
	r, putOff := g.replica, g.putOff
	if g.app == nil { // It failed as it loaded, and saw none of them.
		for _, event := range g.events {
			Drop(event)
		}
	}
	g.away, g.events, g.putOff, g.ticksAway = false, slices.Delete(g.events, 0, len(g.events)), nil, 0
	if r.core.Err() != nil {
		return 0 // An App may have been told that a key is absent when it could not be read.
	}
	before := g.proposed
	switch {
	case r.unsound(): // The App may have been told that a key is absent.
		r.raft.become(following, r.term, Nobody)
	case g.failure != nil:
		g.abandon(g.failure)
	default:
		g.finishStep()
	}
	records = int(g.proposed - before)
	for _, do := range putOff {
		do()
	}
	return records
}

func (r *replica) isAway() bool { return r.leadership != nil && r.leadership.away }

func (r *replica) putOff(do func()) { r.leadership.putOff = append(r.leadership.putOff, do) }

func (r *replica) whenBack(do func()) {
	if r.isAway() {
		r.putOff(do)
	} else {
		do()
	}
}

// mostTicksAway is for how long the other groups go on beside a Step. The Core then waits for it, so that its Host can
// tell if it hangs. A load gets mostTicksLoading, since one on a crowded survivor can take over a second.
const mostTicksAway, mostTicksLoading = 20, 100

// tickOrPutOff gives a group one tick at its return, however many it has missed. Its followers hear meanwhile that it is busy.
func (r *replica) tickOrPutOff() {
	if r.isAway() && r.leadership.ticksAway == r.leadership.patience {
		r.core.recall()
	}
	if !r.isAway() {
		r.tick()
		return
	}
	g := r.leadership
	g.ticksAway++
	if g.ticksAway == 1 {
		r.putOff(r.tick)
	}
	if g.ticksAway%heartbeatTicks == 0 {
		r.raft.keepAlive()
	}
}
