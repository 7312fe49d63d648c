package quorum

import "slices"

// A group has from MinReplicas to MaxReplicas voters.
const (
	MinReplicas = 3
	MaxReplicas = 6
)

// Voters is an ordered list of machines. It is a value, so it can be compared, and copied without allocating.
type Voters struct {
	count int
	seats [MaxReplicas]int
}

// VotersOf takes at most MaxReplicas machines.
func VotersOf(machines ...int) Voters {
	v := Voters{count: len(machines)}
	copy(v.seats[:v.count], machines)
	return v
}

// Len counts the machines.
func (v Voters) Len() int { return v.count }

// List returns a copy of the machines.
func (v Voters) List() []int { return v.seats[:v.count] }

// Has reports whether a machine is listed.
func (v Voters) Has(machine int) bool { return slices.Contains(v.List(), machine) }

// Replace gives out's seat to in. If out is Nobody the list grows, and if in is Nobody it shrinks.
func (v Voters) Replace(out, in int) Voters {
	switch seat := slices.Index(v.List(), out); {
	case seat < 0 && in != Nobody:
		return VotersOf(append(v.List(), in)...)
	case seat >= 0 && in == Nobody:
		return VotersOf(slices.Delete(v.List(), seat, seat+1)...)
	case seat >= 0:
		v.seats[seat] = in
	}
	return v
}

// Majority is how many of them it takes to commit or elect.
func (v Voters) Majority() int { return v.count/2 + 1 }

// agreed returns the highest number that a majority has reached.
func (v *Voters) agreed(reached func(machine int) uint64) uint64 {
	var descending [MaxReplicas]uint64
	for i, machine := range v.seats[:v.count] {
		n := reached(machine)
		for ; i > 0 && descending[i-1] < n; i-- {
			descending[i] = descending[i-1]
		}
		descending[i] = n
	}
	return descending[v.count/2]
}

// overlap is how many machines for which something holds every majority must include.
func (v Voters) overlap(holds func(machine int) bool) int {
	return v.Majority() - len(slices.DeleteFunc(v.List(), holds))
}

// Third returns the first voter that is neither of two. There must be one.
func (v Voters) Third(a, b int) int {
	return v.seats[slices.IndexFunc(v.List(), func(machine int) bool { return machine != a && machine != b })]
}
