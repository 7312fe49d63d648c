// Package balance decides which replicas and leaders should move, from what any machine can see.
//
// It keeps nothing between rounds, and its wishes are only advice to each group's leader. So any
// machine can run it, and two that do at once cost time at worst.
package balance

import (
	"slices"

	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/replica/core"
)

// Standing is what a machine may be given.
type Standing uint8

// The standings.
const (
	// Absent is a machine that is down or only just back. It keeps its replicas, and gains nothing.
	Absent Standing = iota
	// Ready is one that takes its share.
	Ready
	// Leaving is one that is drained, or has been down for long. Its replicas go to others.
	Leaving
	// Unfit is one that takes its share of the replicas, and no leads. It gives up those that it has by itself.
	Unfit
)

// Present reports whether a machine takes replicas.
func (s Standing) Present() bool { return s == Ready || s == Unfit }

const (
	// maxArrivals is how many groups a machine copies at once.
	maxArrivals = 4
	// A machine is hot if it leads hotLoad bytes of records a second, and hotRatio times what another
	// does. A handover cuts the shard's connections, so a smaller difference is not worth one.
	hotLoad  = 2 << 20
	hotRatio = 2
)

// Crowd is a machine's connections, and the most that it can have. The zero Crowd has no limit.
type Crowd struct{ Open, Most int }

// Full allows for the few places that peers have just left.
func (c Crowd) Full() bool { return c.Most > 0 && c.Open >= c.Most-c.Most/100 }

type machine struct {
	Standing
	Crowd
	// replicas counts moves under way as done.
	replicas, arrivals int
	leads, load        int
	shards             int // among its leads
}

type planner struct {
	machines []machine
	// groups has those that can still take a wish in this round.
	groups []core.Status
	wishes []core.Wish
	// perShard is the connections that go with a shard's lead. A hash spreads peers evenly.
	perShard int
}

// Plan returns the next moves, which are none once the cluster is even. The groups are as one
// machine sees them, and standings and any crowds have the machines by number.
func Plan(standings []Standing, groups []core.Status, crowds ...Crowd) []core.Wish {
	p := &planner{machines: make([]machine, len(standings))}
	for i, standing := range standings {
		p.machines[i].Standing = standing
	}
	for _, g := range groups {
		if max(slices.Max(g.Membership.Members()), g.Leader) >= len(standings) {
			return nil // This machine's list is out of date.
		}
		p.count(g)
	}
	p.countPeers(crowds)
	for _, g := range slices.Clone(p.groups) {
		p.evacuate(g)
	}
	for p.levelReplicas() {
	}
	for from := range p.machines {
		p.shedLead(from)
	}
	return p.wishes
}

func (p *planner) count(g core.Status) {
	for _, voter := range g.Membership.Goal() {
		p.machines[voter].replicas++
	}
	if g.Membership.Moving() {
		p.machines[g.Membership.In].arrivals++
	}
	if g.Leader == core.Nobody {
		return
	}
	p.machines[g.Leader].leads++
	p.machines[g.Leader].load += g.Load
	if !pinned(g) {
		p.machines[g.Leader].shards++
	}
	if !g.Membership.Moving() {
		p.groups = append(p.groups, g)
	} else if !g.Membership.Joint && !p.machines[g.Membership.In].Present() {
		p.wish(g, core.CancelMove, g.Membership.Out, g.Membership.In)
	}
}

// countPeers counts those who have yet to follow their shard as if they had.
func (p *planner) countPeers(crowds []Crowd) {
	var open, shards int
	for i, c := range crowds {
		open, shards = open+c.Open, shards+p.machines[i].shards
	}
	p.perShard = open / max(shards, 1)
	for i, c := range crowds {
		p.machines[i].Crowd = Crowd{max(c.Open, p.machines[i].shards*p.perShard), c.Most}
	}
}

// hasRoom reports whether a machine can lead another shard and not be full.
func (p *planner) hasRoom(m machine) bool { return !Crowd{m.Open + p.perShard, m.Most}.Full() }

func (p *planner) wish(g core.Status, kind core.WishKind, from, to int) {
	p.wishes = append(p.wishes, core.Wish{Group: g.ID, Epoch: g.Membership.Epoch, Kind: kind, From: from, To: to})
	p.groups = slices.DeleteFunc(p.groups, func(other core.Status) bool { return other.ID == g.ID })
}

func (p *planner) moveReplica(g core.Status, from, to int) {
	p.wish(g, core.MoveReplica, from, to)
	p.machines[from].replicas--
	p.machines[to].replicas++
	p.machines[to].arrivals++
}

// emptiest returns the ready machine with the fewest replicas outside a group, if it can copy now.
func (p *planner) emptiest(g core.Status) (to int, ok bool) {
	to = core.Nobody
	for i, m := range p.machines {
		if m.Present() && !g.Membership.Has(i) && (to == core.Nobody || m.replicas < p.machines[to].replicas) {
			to = i
		}
	}
	return to, to != core.Nobody && p.machines[to].arrivals < maxArrivals
}

// evacuate moves a dead replica before a live one, which the group still needs for its majority.
func (p *planner) evacuate(g core.Status) {
	for _, from := range slices.Concat(g.Behind, g.Membership.Voters[:]) {
		if g.Membership.Has(from) && p.machines[from].Standing == Leaving {
			if to, ok := p.emptiest(g); ok {
				p.moveReplica(g, from, to)
			}
			return
		}
	}
}

// levelReplicas makes the move that closes the widest gap, and reports whether there was one.
func (p *planner) levelReplicas() bool {
	var best core.Status
	var bestFrom, bestTo, bestScore int
	for _, g := range p.groups {
		to, ok := p.emptiest(g)
		if !ok || len(g.Behind) > 0 {
			continue
		}
		for _, from := range g.Membership.Voters {
			gap := p.machines[from].replicas - p.machines[to].replicas
			score := 2 * gap
			if from != g.Leader {
				score++ // A follower's replica moves without a break in service.
			} else if pinned(g) {
				continue
			}
			if p.machines[from].Present() && gap > 1 && score > bestScore {
				best, bestFrom, bestTo, bestScore = g, from, to, score
			}
		}
	}
	if bestScore > 0 {
		p.moveReplica(best, bestFrom, bestTo)
	}
	return bestScore > 0
}

// pinned is for the control group, whose settlements have to regroup when its leader changes.
func pinned(g core.Status) bool { return g.ID.Index == group.Control }

// shedLead hands over one of a machine's groups, if another member should lead it.
func (p *planner) shedLead(from int) {
	var best core.Status
	var bestTo int
	var bestGain gain
	for _, g := range p.groups {
		if g.Leader != from || pinned(g) {
			continue
		}
		for _, to := range g.Membership.Voters {
			if p.machines[to].Standing != Ready || slices.Contains(g.Behind, to) || !p.hasRoom(p.machines[to]) {
				continue
			}
			if gain := leadGain(p.machines[from], p.machines[to], g.Load); slices.Compare(gain[:], bestGain[:]) > 0 {
				best, bestTo, bestGain = g, to, gain
			}
		}
	}
	if bestGain == (gain{}) {
		return
	}
	p.wish(best, core.MoveLead, from, bestTo)
	p.machines[from].leads--
	p.machines[from].load -= best.Load
	p.machines[bestTo].leads++
	p.machines[bestTo].load += best.Load
	p.machines[bestTo].Open += p.perShard
}

// gain ranks handovers: relief of a full machine first, then of a hot one, then evening out the count,
// then the lightest.
type gain [4]int

// leadGain is zero for a handover that is not worth making. Neither kind undoes the other: relief
// narrows a gap in load, and evening out never widens one that could matter.
func leadGain(from, to machine, load int) gain {
	gap := from.load - to.load
	switch {
	case from.Full():
		return gain{1, 0, from.leads - to.leads, -load}
	case from.load >= hotLoad && from.load >= hotRatio*to.load && load > from.load/1000 && load <= gap*3/4:
		return gain{0, min(load, gap-load)}
	case from.leads-to.leads > 1 && (load <= gap || to.load+load < hotLoad/2):
		return gain{0, 0, from.leads - to.leads, -load}
	}
	return gain{}
}
