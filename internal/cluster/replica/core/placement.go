package core

import "harborlane.example/spliced/internal/cluster/replica/core/quorum"

// These are part of a Core's interface: see package quorum.
type (
	// Membership is the machines that hold a group.
	Membership = quorum.Membership
	// Voters is an ordered list of machines.
	Voters = quorum.Voters
)

// As in package quorum.
const (
	Nobody      = quorum.Nobody
	MinReplicas = quorum.MinReplicas
	MaxReplicas = quorum.MaxReplicas
	MaxMachines = quorum.MaxMachines
)

// VotersOf takes at most MaxReplicas machines.
func VotersOf(machines ...int) Voters { return quorum.VotersOf(machines...) }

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
func Home(c Membership, id GroupID, machines int) int { return c.Voters.List()[homeSeat(id, machines)] }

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
	var seats [MinReplicas]int
	for i := range seats {
		seats[i] = int((id.place() + uint64(i)) % uint64(machines))
	}
	return Membership{Voters: VotersOf(seats[:]...), In: Nobody, Out: Nobody}
}
