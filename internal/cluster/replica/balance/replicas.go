package balance

import (
	"math"
	"slices"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

// moveReplica takes Nobody at either end, for a group that grows or shrinks.
func (p *planner) moveReplica(g core.Status, from, to int) {
	p.wish(g, core.Wish{Kind: core.MoveReplica, From: from, To: to})
	if from != core.Nobody {
		p.machines[from].replicas--
	}
	if to != core.Nobody {
		p.machines[to].replicas++
		p.machines[to].arrivals++
		p.machines[to].meet(g.Membership.Voters, from)
	}
}

func (m machine) meet(voters core.Voters, but int) {
	for _, voter := range voters.List() {
		if voter != but {
			m.mates[voter]++
		}
	}
}

// familiarity is how many groups a machine shares already with those that it would join.
func (m machine) familiarity(voters core.Voters, but int) (shared int) {
	for _, voter := range voters.List() {
		if voter != but {
			shared += m.mates[voter]
		}
	}
	return shared
}

// destination returns the best machine to take from's place in a group, or Nobody, and whether it can copy now.
func (p *planner) destination(g core.Status, from int) (to int, ok bool) {
	voters := g.Membership.Voters
	to = p.fittest(voters, from, len(p.machines), func(i int) (int, bool) { return p.machines[i].replicas, p.machines[i].Present() })
	if to == core.Nobody || !p.allows(voters, from, to) {
		return core.Nobody, false
	}
	return to, p.machines[to].arrivals < maxArrivals
}

// evacuate moves a dead replica before a live one, which the group still needs for its majority. If a dead one has nowhere to go,
// a group of more than three drops it, and so needs fewer of the others.
func (p *planner) evacuate(g core.Status) {
	voters := g.Membership.Voters
	for _, from := range slices.Concat(g.Behind, voters.List()) {
		if !voters.Has(from) || p.machines[from].Standing != Leaving {
			continue
		}
		switch to, ok := p.destination(g, from); {
		case ok:
			p.moveReplica(g, from, to)
		case to != core.Nobody: // It is busy with other copies.
		case slices.Contains(g.Behind, from) && voters.Len() > core.MinReplicas && p.allows(voters, from, core.Nobody):
			p.moveReplica(g, from, core.Nobody)
		default:
			continue
		}
		return
	}
}

// place takes a group one step toward the wanted number of replicas, and an even spread over the zones.
func (p *planner) place(g core.Status) {
	switch voters := g.Membership.Voters; {
	case voters.Len() > p.Wanted() && p.shrink(g):
	case len(g.Behind) > 0:
		p.regainMargin(g)
	case p.excess(voters) > 0 && p.tooLargeForZones(voters) && p.shrink(g):
	case voters.Len() < p.Wanted() && p.grow(g):
	default:
		p.spreadOut(g)
	}
}

// regainMargin has a group of six drop one of two lost voters. Three of the other four are then a majority, and so is the
// second lost one, if it comes back, with any two. Dropping both would give that up.
func (p *planner) regainMargin(g core.Status) {
	voters := g.Membership.Voters
	lost := slices.DeleteFunc(slices.Clone(g.Behind), func(i int) bool { return !voters.Has(i) || p.machines[i].Standing != Lost })
	if voters.Len() == core.MaxReplicas && len(lost) == 2 {
		g.Behind = lost
		p.shrink(g)
	}
}

func (p *planner) tooLargeForZones(voters core.Voters) bool {
	capacity := p.Capacity(len(p.machines), func(i int) bool { return p.machines[i].Standing == Leaving })
	return capacity > 0 && voters.Len() > capacity
}

// grow reports whether the group has a machine to grow onto, now or soon.
func (p *planner) grow(g core.Status) bool {
	to, ok := p.destination(g, core.Nobody)
	if ok {
		p.moveReplica(g, core.Nobody, to)
	}
	return to != core.Nobody
}

// shrink reports whether it has dropped a replica. It keeps those that work for as long as one does not.
func (p *planner) shrink(g core.Status) bool {
	voters := g.Membership.Voters
	best, bestGain := core.Nobody, gain{}
	for _, from := range voters.List() {
		if len(g.Behind) > 0 && !slices.Contains(g.Behind, from) || !p.allows(voters, from, core.Nobody) {
			continue
		}
		m := p.machines[from]
		worth := gain{1, oneIf(m.Standing == Leaving), -p.skew(voters.Replace(from, core.Nobody)), oneIf(from != g.Leader), m.replicas}
		if slices.Compare(worth[:], bestGain[:]) > 0 {
			best, bestGain = from, worth
		}
	}
	if best != core.Nobody {
		p.moveReplica(g, best, core.Nobody)
	}
	return best != core.Nobody
}

// spreadOut moves a replica from a zone that has too many of the group's to one that has too few.
func (p *planner) spreadOut(g core.Status) {
	voters := g.Membership.Voters
	var bestFrom, bestTo int
	var bestGain gain
	for _, from := range voters.List() {
		to, ok := p.destination(g, from)
		if !ok {
			continue
		}
		worth := gain{p.skew(voters) - p.skew(voters.Replace(from, to)), oneIf(from != g.Leader), p.machines[from].replicas}
		if worth[0] > 0 && slices.Compare(worth[:], bestGain[:]) > 0 {
			bestFrom, bestTo, bestGain = from, to, worth
		}
	}
	if bestGain != (gain{}) {
		p.moveReplica(g, bestFrom, bestTo)
	}
}

func oneIf(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// levelReplicas makes the move that closes the widest gap, and reports whether there was one. Of
// equal moves it takes the one that gives a machine new mates, so that its work has many heirs.
// No such move worsens a group's spread over the zones.
func (p *planner) levelReplicas() bool {
	var best core.Status
	var bestFrom, bestTo, bestScore, leastFamiliar int
	fewest := math.MaxInt32 // on a machine that can copy now
	for _, m := range p.machines {
		if m.Present() && m.arrivals < maxArrivals {
			fewest = min(fewest, m.replicas)
		}
	}
	for _, g := range p.groups {
		if len(g.Behind) > 0 {
			continue
		}
		voters := g.Membership.Voters
		for _, from := range voters.List() {
			if widest := p.machines[from].replicas - fewest; widest <= 1 || 2*widest+1 < bestScore {
				continue // This saves the search.
			}
			to, ok := p.destination(g, from)
			if !ok {
				continue
			}
			gap := p.machines[from].replicas - p.machines[to].replicas
			score := 2 * gap
			if from != g.Leader {
				score++ // A follower's replica moves without a break in service.
			} else if pinned(g) {
				continue
			}
			if !p.machines[from].Present() || gap <= 1 || score < bestScore || !p.keepsSpread(voters, from, to) {
				continue
			}
			if familiar := p.machines[to].familiarity(voters, from); score > bestScore || familiar < leastFamiliar {
				best, bestFrom, bestTo, bestScore, leastFamiliar = g, from, to, score, familiar
			}
		}
	}
	if bestScore > 0 {
		p.moveReplica(best, bestFrom, bestTo)
	}
	return bestScore > 0
}
