package core

import (
	"encoding/binary"
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// Replicas is how many machines hold a group.
	Replicas = 3
	// MaxMachines bounds the machines' numbers.
	MaxMachines = 1024
)

// Crew is the machines that hold a group. A seat moves in three committed entries: the newcomer
// learns, then the old and the new seats decide jointly, then the new ones alone.
type Crew struct {
	// Epoch counts the committed changes, so it names one Crew for all time.
	Epoch uint32
	Seats [Replicas]int
	// In is to take the seat of Out. Both are Nobody unless a move is under way.
	In, Out int
	// Joint says that In has caught up, and votes.
	Joint bool
	// sideline is one more than the place of the seat that is sidelined, or zero.
	sideline uint8
}

// Rank is a founding machine's place in line for a group. The first three hold it when the cluster
// is new, and the first leads it.
func Rank(id GroupID, machine, machines int) int {
	first := int((uint64(id.Node) + uint64(id.Index)) % uint64(machines))
	return (machine - first + machines) % machines
}

// FirstCrew is the one that a group has in a new cluster.
func FirstCrew(id GroupID, machines int) Crew {
	c := Crew{In: Nobody, Out: Nobody}
	for i := range c.Seats {
		c.Seats[i] = (machines - Rank(id, 0, machines) + i) % machines
	}
	return c
}

// Moving reports whether a seat is changing hands.
func (c Crew) Moving() bool { return c.In != Nobody }

// Has reports whether a machine holds the group, or is learning it.
func (c Crew) Has(machine int) bool { return machine == c.In || slices.Contains(c.Seats[:], machine) }

func (c Crew) votes(machine int) bool { return c.Has(machine) && (c.Joint || machine != c.In) }

// Sidelined returns the machine that has no say because it fell silent, or Nobody.
func (c Crew) Sidelined() int {
	if c.sideline == 0 {
		return Nobody
	}
	return c.Seats[c.sideline-1]
}

// Members returns the seats, and then the newcomer.
func (c Crew) Members() []int {
	if c.Moving() {
		return append(c.Seats[:], c.In)
	}
	return c.Seats[:]
}

// Goal returns the seats as they will be once the move is done.
func (c Crew) Goal() [Replicas]int {
	if c.Moving() {
		c.Seats[slices.Index(c.Seats[:], c.Out)] = c.In
	}
	return c.Seats
}

func (c Crew) canMove(out, in int) bool {
	return !c.Moving() && 0 <= in && in < MaxMachines && !c.Has(in) && slices.Contains(c.Seats[:], out)
}

func (c Crew) learning() bool { return c.Moving() && !c.Joint }

func (c Crew) begun(out, in int) Crew { return Crew{c.Epoch + 1, c.Seats, in, out, false, c.sideline} }
func (c Crew) cancelled() Crew        { return Crew{c.Epoch + 1, c.Seats, Nobody, Nobody, false, c.sideline} }
func (c Crew) promoted() Crew         { return Crew{c.Epoch + 1, c.Seats, c.In, c.Out, true, c.sideline} }
func (c Crew) recalled() Crew         { return c.sidelining(Nobody) }

func (c Crew) finished() Crew {
	if c.Sidelined() == c.Out {
		c.sideline = 0
	}
	return Crew{c.Epoch + 1, c.Goal(), Nobody, Nobody, false, c.sideline}
}

func (c Crew) sidelining(machine int) Crew {
	return Crew{c.Epoch + 1, c.Seats, c.In, c.Out, c.Joint, uint8(1 + slices.Index(c.Seats[:], machine))}
}

// stepTo says in Raft's terms how next follows from c. It returns nil if that is not one step.
func (c Crew) stepTo(next Crew) *raftpb.ConfChangeV2 {
	step := new(raftpb.ConfChangeV2)
	do := func(kind raftpb.ConfChangeType, machine int) {
		step.Changes = append(step.Changes, &raftpb.ConfChangeSingle{Type: &kind, NodeId: new(raftID(machine))})
	}
	switch {
	case c.canMove(next.Out, next.In) && next == c.begun(next.Out, next.In):
		do(raftpb.ConfChangeAddLearnerNode, next.In)
	case c.learning() && next == c.cancelled():
		do(raftpb.ConfChangeRemoveNode, c.In)
	case c.learning() && next == c.promoted():
		step.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
		do(raftpb.ConfChangeAddNode, c.In)
		do(raftpb.ConfChangeRemoveNode, c.Out)
	case c.Joint && next == c.finished():
	case !c.Joint && next.sideline != c.sideline && next == c.sidelining(next.Sidelined()):
		do(raftpb.ConfChangeUpdateNode, c.Seats[0]) // Raft's voters stay as they are.
	default:
		return nil
	}
	return step
}

func (c Crew) confState() *raftpb.ConfState {
	ids := func(seats [Replicas]int) (all []uint64) {
		for _, machine := range seats {
			all = append(all, raftID(machine))
		}
		return all
	}
	state := raftpb.EnsureConfState(nil)
	state.Voters = ids(c.Seats)
	if c.Joint {
		state.Voters, state.VotersOutgoing = ids(c.Goal()), state.Voters
	} else if c.Moving() {
		state.Learners = []uint64{raftID(c.In)}
	}
	return state
}

const crewBytes = 4 + 2*(Replicas+2) + 1

func (c Crew) appendTo(data []byte) []byte {
	data = binary.BigEndian.AppendUint32(data, c.Epoch)
	for _, machine := range [...]int{c.Seats[0], c.Seats[1], c.Seats[2], c.In, c.Out} {
		data = binary.BigEndian.AppendUint16(data, uint16(machine))
	}
	flags := c.sideline << 1
	if c.Joint {
		flags |= 1
	}
	return append(data, flags)
}

var errBadCrew = errors.New("malformed list of a group's machines")

func decodeCrew(data []byte) (Crew, error) {
	if len(data) != crewBytes {
		return Crew{}, errBadCrew
	}
	at := func(i int) int { return int(int16(binary.BigEndian.Uint16(data[4+2*i:]))) }
	flags := data[crewBytes-1]
	c := Crew{binary.BigEndian.Uint32(data), [Replicas]int{at(0), at(1), at(2)}, at(3), at(4), flags&1 != 0, flags >> 1}
	for i, machine := range c.Seats {
		if machine < 0 || machine >= MaxMachines || slices.Index(c.Seats[:], machine) != i {
			return c, errBadCrew
		}
	}
	if c.sideline > Replicas || c.Moving() && !c.cancelled().canMove(c.Out, c.In) || !c.Moving() && (c.Out != Nobody || c.Joint) {
		return c, errBadCrew
	}
	return c, nil
}
