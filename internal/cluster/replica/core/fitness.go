package core

import (
	"cmp"
	"time"

	"harborlane.example/spliced/internal/cluster/replica/core/rejoin"
)

// A machine can be alive, keep its followers and still serve its peers badly: it cannot see the chain,
// or its disk has stopped. It then tells the other members, and a leader gives way to one that is
// better off. This moves only leads and timers, on which no answer rests.

const (
	// A leader gives way once it has been unfit for yieldTicks, to a member that has been fit for
	// steadyTicks. So a fault that reaches all machines at about the same time moves nothing.
	yieldTicks  = 40
	steadyTicks = 60
	// reluctantTicks lets every fit member campaign before an unfit one does.
	reluctantTicks = jitterTicks + 2*preVoteTicks
	// A member's word on its condition holds for this long.
	conditionTicks = 5 * noticeTicks

	// HungAfter is how long a disk may take over one operation before it counts as hung.
	HungAfter = 3 * time.Second
	// A leader whose disk has hung gives way only to a member whose own is hungRatio times faster, going
	// by its longest wait in the last diskMemoryTicks or twice that.
	hungRatio       = 3
	diskMemoryTicks = 300
	// notableWait is the shortest that is worth telling the others of.
	notableWait = 500 * time.Millisecond
)

type condition = rejoin.Condition

// fitness is what a Core has been told about its own machine.
type fitness struct {
	unfit, slow bool
	// unfitFor counts the ticks since it became so, and unsteady those until it counts as fit again.
	unfitFor, unsteady int
	diskWait           time.Duration
	longestWaits       [2]time.Duration // in the last period, and in this one
	ticks              int
}

// SetUnfit says whether something keeps this machine from serving peers, such as not seeing the chain.
func (c *Core) SetUnfit(unfit bool) { c.fitness.unfit = unfit }

// SetSlow says whether this machine should be the last of the fit ones to take a lead. It gives up none
// for that, unless it is told to.
func (c *Core) SetSlow(slow bool) { c.fitness.slow = slow }

// SetDiskWait says for how long the disk's oldest unfinished operation has lasted, until the next call.
func (c *Core) SetDiskWait(wait time.Duration) { c.fitness.diskWait = wait }

func (f *fitness) tick() {
	f.ticks++
	if f.ticks%diskMemoryTicks == 0 {
		f.longestWaits = [2]time.Duration{f.longestWaits[1]}
	}
	f.longestWaits[1] = max(f.longestWaits[1], f.diskWait)
	if f.unfit {
		f.unfitFor++
	} else {
		f.unfitFor, f.unsteady = 0, max(f.unsteady-1, 0)
	}
	if f.ailing() {
		f.unsteady = steadyTicks
	}
}

func (f *fitness) hung() bool { return f.diskWait >= HungAfter }

// ailing reports whether the machine's leads should go elsewhere.
func (f *fitness) ailing() bool { return f.hung() || f.unfitFor >= yieldTicks }

func (f *fitness) condition() condition {
	c := condition{Unfit: f.unfit || f.unsteady > 0, Slow: f.slow}
	if wait := max(f.longestWaits[0], f.longestWaits[1]); wait >= notableWait {
		c.DiskWait = wait
	}
	return c
}

// reluctance is how many ticks longer than others this machine waits before it campaigns.
func (f *fitness) reluctance() int {
	if f.unfit || f.hung() {
		return reluctantTicks
	} else if f.slow {
		return reluctantTicks / 2
	}
	return 0
}

// yieldsTo reports whether a member in some condition should lead in this machine's place.
func (f *fitness) yieldsTo(other condition) bool {
	if f.hung() {
		return other.DiskWait*hungRatio < f.diskWait
	}
	mayBeHanging := other.DiskWait >= max(HungAfter/hungRatio, f.condition().DiskWait*hungRatio)
	return f.ailing() && !other.Unfit && !mayBeHanging
}

// compareConditions puts the better leader first.
func compareConditions(c, other condition) int {
	rank := func(c condition) int {
		switch {
		case c.DiskWait >= HungAfter:
			return 3
		case c.Unfit:
			return 2
		case c.Slow:
			return 1
		}
		return 0
	}
	return cmp.Compare(rank(c), rank(other))
}

// reportHealth reports to the other members without being asked, if this machine is ailing, sidelined or about to stop. One that is
// catching up does so more seldom, or it would be taken for silent.
func (s *raftGroup) reportHealth() {
	if s.ticks%noticeTicks != 0 || !s.member() {
		return
	}
	catchingUp := s.copying != nil && s.ticks%(3*noticeTicks) == 0
	if !catchingUp && !s.retiring && s.condition() == (condition{}) && !s.sidelines(s.core.Self) {
		return
	}
	s.reportToAll()
}

func (s *raftGroup) reportToAll() {
	for _, machine := range s.membership.Members() {
		if machine != s.core.Self {
			s.tell(machine, reportPacket, s.report(0))
		}
	}
}

func (s *raftGroup) conditionOf(machine int) condition {
	if r := s.lastReport(machine, conditionTicks); r != nil {
		return r.Condition
	}
	return condition{}
}

// relieves reports whether a member should take this leader's place because it is better off.
func (s *raftGroup) relieves(machine int) bool {
	return s.canInherit(machine) && s.core.fitness.yieldsTo(s.conditionOf(machine))
}
