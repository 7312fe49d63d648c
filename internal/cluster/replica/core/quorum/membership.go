// Package quorum says which machines hold a group, how that may change, and how many of them it takes to decide.
package quorum

import (
	"math"
	"slices"
)

// Nobody stands for a machine where there is none, such as the leader of a group that lacks one.
const Nobody = -1

// MaxMachines bounds the machines' numbers.
const MaxMachines = 1024

// Membership is the machines that hold a group. A replica moves in three committed entries: the newcomer
// learns, then the old and the new voters decide jointly, then the new ones alone. A group gains a voter in
// the same way, and loses one in the last two steps.
type Membership struct {
	// Epoch counts the committed changes, so it names one membership for all time. It leaps after an override.
	Epoch  uint32
	Voters Voters
	// In is to replace Out. Both are Nobody unless a move is under way, and one is if the group grows or shrinks.
	In, Out int
	// Joint says that In, if there is one, has caught up, and that the new voters must agree too.
	Joint bool
	// sideline is one more than the place of the voter that is sidelined, or zero.
	sideline uint8
}

// Moving reports whether a replica is being added, removed or moved to another machine.
func (c Membership) Moving() bool { return c.In != Nobody || c.Out != Nobody }

// Has reports whether a machine holds the group, or is learning it.
func (c Membership) Has(machine int) bool {
	return machine != Nobody && machine == c.In || c.Voters.Has(machine)
}

// Votes reports whether a machine has a vote. A newcomer has none until it has caught up.
func (c Membership) Votes(machine int) bool { return c.Has(machine) && (c.Joint || machine != c.In) }

// Sidelined returns the machine that has no say because it fell silent, or Nobody.
func (c Membership) Sidelined() int {
	if c.sideline == 0 {
		return Nobody
	}
	return c.Voters.seats[c.sideline-1]
}

// Members returns the voters, and then the newcomer.
func (c Membership) Members() []int {
	if c.In != Nobody {
		return append(c.Voters.List(), c.In)
	}
	return c.Voters.List()
}

// Goal returns the voters as they will be once the move is done.
func (c Membership) Goal() Voters { return c.Voters.Replace(c.Out, c.In) }

// CanMove reports whether in may begin to replace out. Either may be Nobody.
func (c Membership) CanMove(out, in int) bool {
	newcomer := 0 <= in && in < MaxMachines && !c.Has(in)
	switch {
	case c.Moving():
		return false
	case out == Nobody:
		return newcomer && c.Voters.Len() < MaxReplicas
	case in == Nobody:
		return c.Voters.Has(out) && c.Voters.Len() > MinReplicas
	}
	return newcomer && c.Voters.Has(out)
}

// Learning reports whether a move waits for its newcomer to catch up.
func (c Membership) Learning() bool { return c.Moving() && !c.Joint }

// Begun is the first step of a move.
func (c Membership) Begun(out, in int) Membership {
	return Membership{c.Epoch + 1, c.Voters, in, out, in == Nobody, c.sideline}
}

// Cancelled gives up a move that is Learning.
func (c Membership) Cancelled() Membership {
	return Membership{c.Epoch + 1, c.Voters, Nobody, Nobody, false, c.sideline}
}

// Promoted has the old and the new voters decide jointly.
func (c Membership) Promoted() Membership {
	return Membership{c.Epoch + 1, c.Voters, c.In, c.Out, true, c.sideline}
}

// Recalled ends the sideline.
func (c Membership) Recalled() Membership { return c.Sidelining(Nobody) }

// Finished is the last step of a move.
func (c Membership) Finished() Membership {
	if c.Sidelined() == c.Out {
		c.sideline = 0
	}
	return Membership{c.Epoch + 1, c.Goal(), Nobody, Nobody, false, c.sideline}
}

// Sidelining takes its say from a voter.
func (c Membership) Sidelining(machine int) Membership {
	return Membership{c.Epoch + 1, c.Voters, c.In, c.Out, c.Joint, uint8(1 + slices.Index(c.Voters.List(), machine))}
}

// epochsInEra is more changes than a group makes in its life.
const epochsInEra = 1 << 20

// Era is that of the term in which the epoch last leapt.
func (c Membership) Era() uint32 { return c.Epoch / epochsInEra }

// Renewed is the same membership, under an epoch that no history from before an override can have reached.
func (c Membership) Renewed(era uint32) Membership {
	c.Epoch = max(c.Epoch, min(era, math.MaxUint32/epochsInEra)*epochsInEra)
	return c
}

// LeadsTo reports whether next follows from c in one step.
func (c Membership) LeadsTo(next Membership) bool {
	return next == c.Renewed(next.Era()) ||
		c.CanMove(next.Out, next.In) && next == c.Begun(next.Out, next.In) ||
		c.Learning() && (next == c.Cancelled() || next == c.Promoted()) ||
		c.Joint && next == c.Finished() ||
		!c.Joint && next.sideline != c.sideline && next == c.Sidelining(next.Sidelined())
}

// Agreed returns the highest number that a majority has reached: of the voters, and while they decide
// jointly, of the new ones too.
func (c *Membership) Agreed(reached func(machine int) uint64) uint64 {
	if c.Joint {
		goal := c.Goal()
		return min(c.Voters.agreed(reached), goal.agreed(reached))
	}
	return c.Voters.agreed(reached)
}

// Overlap is how many machines for which something holds every majority must include, of the old voters and of the new.
func (c Membership) Overlap(holds func(machine int) bool) int {
	if c.Joint {
		return min(c.Voters.overlap(holds), c.Goal().overlap(holds))
	}
	return c.Voters.overlap(holds)
}

// Majority reports whether something holds for enough machines to decide.
func (c Membership) Majority(holds func(machine int) bool) bool {
	return c.Agreed(func(machine int) uint64 {
		if holds(machine) {
			return 1
		}
		return 0
	}) == 1
}
