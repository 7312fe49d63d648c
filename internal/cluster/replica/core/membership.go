package core

import (
	"math"
	"slices"
)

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

// place is how many groups come before this one, as they are dealt round the founders.
func (id GroupID) place() uint64 { return uint64(id.Node) + uint64(id.Index) }

// homeSeat is which of a group's voters leads it when all is well. A machine's groups take turns at being
// shared with the two machines after it and the two before, so that four inherit its work.
func homeSeat(id GroupID, machines int) int {
	seats := []int{0, 2}
	switch machines {
	case MinReplicas:
		return 0
	case MinReplicas + 1:
		seats = []int{0, 2, 1} // The second after is also the second before.
	}
	return seats[id.place()/uint64(machines)%uint64(len(seats))]
}

// Home returns the voter that is first in line to lead a group, in a cluster that began with so many machines.
func (c Membership) Home(id GroupID, machines int) int { return c.Voters.seats[homeSeat(id, machines)] }

// Rank is a founding machine's place in line for a group. The first three hold it when the cluster
// is new, and the first leads it.
func Rank(id GroupID, machine, machines int) int {
	rank := (machine - int(id.place()%uint64(machines)) + machines) % machines
	if rank < MinReplicas {
		return (rank - homeSeat(id, machines) + MinReplicas) % MinReplicas
	}
	return rank
}

// FirstMembership is the one that a group has in a new cluster. It is not stored, so it must never change.
// A cluster that wants more replicas, or has zones, gets there by ordinary moves.
func FirstMembership(id GroupID, machines int) Membership {
	c := Membership{Voters: Voters{count: MinReplicas}, In: Nobody, Out: Nobody}
	for i := range MinReplicas {
		c.Voters.seats[i] = int((id.place() + uint64(i)) % uint64(machines))
	}
	return c
}

// Moving reports whether a replica is being added, removed or moved to another machine.
func (c Membership) Moving() bool { return c.In != Nobody || c.Out != Nobody }

// Has reports whether a machine holds the group, or is learning it.
func (c Membership) Has(machine int) bool {
	return machine != Nobody && machine == c.In || c.Voters.Has(machine)
}

func (c Membership) votes(machine int) bool { return c.Has(machine) && (c.Joint || machine != c.In) }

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

func (c Membership) canMove(out, in int) bool {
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

func (c Membership) learning() bool { return c.Moving() && !c.Joint }

func (c Membership) begun(out, in int) Membership {
	return Membership{c.Epoch + 1, c.Voters, in, out, in == Nobody, c.sideline}
}
func (c Membership) cancelled() Membership {
	return Membership{c.Epoch + 1, c.Voters, Nobody, Nobody, false, c.sideline}
}
func (c Membership) promoted() Membership {
	return Membership{c.Epoch + 1, c.Voters, c.In, c.Out, true, c.sideline}
}
func (c Membership) recalled() Membership { return c.sidelining(Nobody) }

func (c Membership) finished() Membership {
	if c.Sidelined() == c.Out {
		c.sideline = 0
	}
	return Membership{c.Epoch + 1, c.Goal(), Nobody, Nobody, false, c.sideline}
}

func (c Membership) sidelining(machine int) Membership {
	return Membership{c.Epoch + 1, c.Voters, c.In, c.Out, c.Joint, uint8(1 + slices.Index(c.Voters.List(), machine))}
}

// epochsInEra is more changes than a group makes in its life.
const epochsInEra = 1 << 20

// era is that of the term in which the epoch last leapt.
func (c Membership) era() uint32 { return c.Epoch / epochsInEra }

// renewed is the same membership, under an epoch that no history from before an override can have reached.
func (c Membership) renewed(era uint32) Membership {
	c.Epoch = max(c.Epoch, min(era, math.MaxUint32/epochsInEra)*epochsInEra)
	return c
}

// leadsTo reports whether next follows from c in one step.
func (c Membership) leadsTo(next Membership) bool {
	return next == c.renewed(next.era()) ||
		c.canMove(next.Out, next.In) && next == c.begun(next.Out, next.In) ||
		c.learning() && (next == c.cancelled() || next == c.promoted()) ||
		c.Joint && next == c.finished() ||
		!c.Joint && next.sideline != c.sideline && next == c.sidelining(next.Sidelined())
}

// agreed returns the highest number that a majority has reached: of the voters, and while they decide
// jointly, of the new ones too.
func (c *Membership) agreed(reached func(machine int) uint64) uint64 {
	if c.Joint {
		goal := c.Goal()
		return min(c.Voters.agreed(reached), goal.agreed(reached))
	}
	return c.Voters.agreed(reached)
}

// overlap is how many machines for which something holds every majority must include, of the old voters and of the new.
func (c Membership) overlap(holds func(machine int) bool) int {
	if c.Joint {
		return min(c.Voters.overlap(holds), c.Goal().overlap(holds))
	}
	return c.Voters.overlap(holds)
}

// majority reports whether something holds for enough machines to decide.
func (c Membership) majority(holds func(machine int) bool) bool {
	return c.agreed(func(machine int) uint64 {
		if holds(machine) {
			return 1
		}
		return 0
	}) == 1
}
