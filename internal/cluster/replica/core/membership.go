package core

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
)

const (
	// Replicas is how many machines hold a group.
	Replicas = 3
	// MaxMachines bounds the machines' numbers.
	MaxMachines = 1024
)

// Membership is the machines that hold a group. A replica moves in three committed entries: the newcomer
// learns, then the old and the new voters decide jointly, then the new ones alone.
type Membership struct {
	// Epoch counts the committed changes, so it names one membership for all time. It leaps after an override.
	Epoch  uint32
	Voters [Replicas]int
	// In is to replace Out. Both are Nobody unless a move is under way.
	In, Out int
	// Joint says that In has caught up, and votes.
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
	case Replicas:
		return 0
	case Replicas + 1:
		seats = []int{0, 2, 1} // The second after is also the second before.
	}
	return seats[id.place()/uint64(machines)%uint64(len(seats))]
}

// Home returns the voter that is first in line to lead a group, in a cluster that began with so many machines.
func (c Membership) Home(id GroupID, machines int) int { return c.Voters[homeSeat(id, machines)] }

// Rank is a founding machine's place in line for a group. The first three hold it when the cluster
// is new, and the first leads it.
func Rank(id GroupID, machine, machines int) int {
	rank := (machine - int(id.place()%uint64(machines)) + machines) % machines
	if rank < Replicas {
		return (rank - homeSeat(id, machines) + Replicas) % Replicas
	}
	return rank
}

// FirstMembership is the one that a group has in a new cluster. It is not stored, so it must never change.
func FirstMembership(id GroupID, machines int) Membership {
	c := Membership{In: Nobody, Out: Nobody}
	for i := range c.Voters {
		c.Voters[i] = int((id.place() + uint64(i)) % uint64(machines))
	}
	return c
}

// Moving reports whether a replica is on its way to another machine.
func (c Membership) Moving() bool { return c.In != Nobody }

// Has reports whether a machine holds the group, or is learning it.
func (c Membership) Has(machine int) bool {
	return machine == c.In || slices.Contains(c.Voters[:], machine)
}

func (c Membership) votes(machine int) bool { return c.Has(machine) && (c.Joint || machine != c.In) }

// Sidelined returns the machine that has no say because it fell silent, or Nobody.
func (c Membership) Sidelined() int {
	if c.sideline == 0 {
		return Nobody
	}
	return c.Voters[c.sideline-1]
}

// Members returns the voters, and then the newcomer.
func (c Membership) Members() []int {
	if c.Moving() {
		return append(c.Voters[:], c.In)
	}
	return c.Voters[:]
}

// Goal returns the voters as they will be once the move is done.
func (c Membership) Goal() [Replicas]int {
	if c.Moving() {
		c.Voters[slices.Index(c.Voters[:], c.Out)] = c.In
	}
	return c.Voters
}

func (c Membership) canMove(out, in int) bool {
	return !c.Moving() && 0 <= in && in < MaxMachines && !c.Has(in) && slices.Contains(c.Voters[:], out)
}

func (c Membership) learning() bool { return c.Moving() && !c.Joint }

func (c Membership) begun(out, in int) Membership {
	return Membership{c.Epoch + 1, c.Voters, in, out, false, c.sideline}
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
	return Membership{c.Epoch + 1, c.Voters, c.In, c.Out, c.Joint, uint8(1 + slices.Index(c.Voters[:], machine))}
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
func (c Membership) agreed(reached func(machine int) uint64) uint64 {
	median := func(voters [Replicas]int) uint64 {
		a, b, c := reached(voters[0]), reached(voters[1]), reached(voters[2])
		return max(min(a, b), min(max(a, b), c))
	}
	if c.Joint {
		return min(median(c.Voters), median(c.Goal()))
	}
	return median(c.Voters)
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

const membershipBytes = 4 + 2*(Replicas+2) + 1

func (c Membership) appendTo(data []byte) []byte {
	data = binary.BigEndian.AppendUint32(data, c.Epoch)
	for _, machine := range [...]int{c.Voters[0], c.Voters[1], c.Voters[2], c.In, c.Out} {
		data = binary.BigEndian.AppendUint16(data, uint16(machine))
	}
	flags := c.sideline << 1
	if c.Joint {
		flags |= 1
	}
	return append(data, flags)
}

var errBadMembership = errors.New("malformed list of a group's machines")

func decodeMembership(data []byte) (Membership, error) {
	if len(data) != membershipBytes {
		return Membership{}, errBadMembership
	}
	at := func(i int) int { return int(int16(binary.BigEndian.Uint16(data[4+2*i:]))) }
	flags := data[membershipBytes-1]
	c := Membership{binary.BigEndian.Uint32(data), [Replicas]int{at(0), at(1), at(2)}, at(3), at(4), flags&1 != 0, flags >> 1}
	for i, machine := range c.Voters {
		if machine < 0 || machine >= MaxMachines || slices.Index(c.Voters[:], machine) != i {
			return c, errBadMembership
		}
	}
	if c.sideline > Replicas || c.Moving() && !c.cancelled().canMove(c.Out, c.In) || !c.Moving() && (c.Out != Nobody || c.Joint) {
		return c, errBadMembership
	}
	return c, nil
}
