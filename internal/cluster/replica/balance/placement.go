package balance

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

// Placement is where the operator wants each group's replicas. Its one hard rule is that no move gives a zone a majority
// of a group, or more of one. A group is left with fewer replicas rather than break that.
type Placement struct {
	// Replicas is how many each group should have. Zero means core.MinReplicas.
	Replicas int
	// Zones has each machine's, by number. A machine without one counts as a zone of its own.
	Zones []string
}

// Wanted is how many replicas each group should have.
func (p Placement) Wanted() int { return max(p.Replicas, core.MinReplicas) }

// neighbours counts those of some machines that are in one machine's zone.
func (p Placement) neighbours(machine int, among []int) (count int) {
	for _, other := range among {
		if other == machine || core.SameZone(p.Zones, machine, other) {
			count++
		}
	}
	return count
}

// spread returns the most voters that one zone holds, and the sum of the squares of all zones' counts. That skew is least
// when the voters are spread evenly.
func (p Placement) spread(voters core.Voters) (largest, skew int) {
	all := voters.List()
	for _, machine := range all {
		neighbours := p.neighbours(machine, all)
		largest, skew = max(largest, neighbours), skew+neighbours
	}
	return largest, skew
}

func (p Placement) skew(voters core.Voters) int {
	_, skew := p.spread(voters)
	return skew
}

// excess is how many voters one zone holds beyond half of them.
func (p Placement) excess(voters core.Voters) int {
	largest, _ := p.spread(voters)
	return max(0, largest-voters.Len()/2)
}

// allows applies the hard rule. Both the old and the new voters keep it, and so does their joint majority.
func (p Placement) allows(voters core.Voters, out, in int) bool {
	after := p.excess(voters.Replace(out, in))
	return after == 0 || out != core.Nobody && after <= p.excess(voters)
}

// keepsSpread is the stricter rule for a move that only evens out the machines' work.
func (p Placement) keepsSpread(voters core.Voters, out, in int) bool {
	largest, skew := p.spread(voters)
	largestAfter, skewAfter := p.spread(voters.Replace(out, in))
	return largestAfter <= largest && skewAfter <= skew
}

// Choose returns the first voters of a new group: as many present machines as are wanted and the zones allow, spread over those,
// and otherwise the ones that hold the fewest groups. It reports false if no three would keep the hard rule.
func (p Placement) Choose(standings []Standing, groups []core.Status) (chosen core.Voters, ok bool) {
	held := make([]int, core.MaxMachines)
	for _, g := range groups {
		for _, machine := range g.Membership.Goal().List() {
			held[machine]++
		}
	}
	var voters core.Voters
	for range p.Wanted() {
		in := p.fittest(voters, core.Nobody, len(standings), func(machine int) (int, bool) { return held[machine], standings[machine].Present() })
		voters = voters.Replace(core.Nobody, in)
		if voters.Len() >= core.MinReplicas && p.excess(voters) == 0 {
			chosen, ok = voters, true
		}
	}
	return chosen, ok
}

// Capacity returns the most replicas that a group can have under the hard rule, up to the wanted number, or zero if no three
// machines keep it. It leaves out the machines that are gone.
func (p Placement) Capacity(machines int, gone func(machine int) bool) int {
	standings := make([]Standing, machines)
	for machine := range standings {
		if !gone(machine) {
			standings[machine] = Ready
		}
	}
	voters, _ := p.Choose(standings, nil)
	return voters.Len()
}

// Needs reports whether the hard rule keeps some group's replica on a machine for good, because the zones cannot hold the wanted
// number and the group has more. It leaves out the machines that are gone.
func (p Placement) Needs(machine int, groups []core.Status, machines int, gone func(machine int) bool) bool {
	return p.Capacity(machines, gone) == 0 && slices.ContainsFunc(groups, func(g core.Status) bool {
		voters := g.Membership.Goal()
		if !voters.Has(machine) || voters.Len() <= p.Wanted() || p.allows(voters, machine, core.Nobody) {
			return false
		}
		to := p.fittest(voters, machine, machines, func(i int) (int, bool) { return 0, !gone(i) })
		return to == core.Nobody || !p.allows(voters, machine, to)
	})
}

// fittest returns the eligible machine that would spread the voters best in out's place, and of those the one with the least
// cost. It returns Nobody if none is eligible.
func (p Placement) fittest(voters core.Voters, out, machines int, price func(machine int) (cost int, eligible bool)) int {
	staying := voters.Replace(out, core.Nobody).List()
	best, fewestNeighbours, leastCost := core.Nobody, core.MaxReplicas, 0
	for machine := range machines {
		cost, eligible := price(machine)
		if !eligible || fewestNeighbours == 0 && cost >= leastCost || voters.Has(machine) {
			continue
		}
		if neighbours := p.neighbours(machine, staying); cmp.Or(neighbours-fewestNeighbours, cost-leastCost) < 0 {
			best, fewestNeighbours, leastCost = machine, neighbours, cost
		}
	}
	return best
}

// Shortfall counts the groups that are not placed as they should be.
type Shortfall struct {
	// UnderReplicated groups have fewer voters than are wanted.
	UnderReplicated int
	// ZoneMajority groups have a majority in one zone, so they can lose confirmed records with it.
	ZoneMajority int
	// ZoneDependent groups have half or more of their voters in one zone, so they stop without it.
	ZoneDependent int
}

// Judge compares the groups with the placement.
func (p Placement) Judge(groups []core.Status) (s Shortfall) {
	for _, g := range groups {
		voters := g.Membership.Voters
		if voters.Len() == 0 { // The node has one machine.
			continue
		}
		largest, _ := p.spread(voters)
		if voters.Len() < p.Wanted() {
			s.UnderReplicated++
		}
		if largest >= voters.Majority() {
			s.ZoneMajority++
		}
		if voters.Len()-largest < voters.Majority() {
			s.ZoneDependent++
		}
	}
	return s
}
