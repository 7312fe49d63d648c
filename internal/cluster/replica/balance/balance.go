// Package balance decides which replicas and leaders should move, from what any machine can see.
//
// Each machine's Judge says how fast it is. Plan keeps nothing between rounds, and its wishes are only
// advice to each group's leader. So any machine can run it, and two that do at once cost time at worst.
package balance

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/cluster/replica/core"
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
	// Lost is one that has been Absent for longer than a restart takes.
	Lost
)

// Present reports whether a machine takes replicas.
func (s Standing) Present() bool { return s == Ready || s == Unfit }

// maxArrivals is how many groups a machine copies at once.
const maxArrivals = 4

// Condition is what a machine says of itself.
type Condition struct {
	Crowd
	Verdict
	// Busy, Use, Wait and Loading are as in its Vitals.
	Busy, Use float64
	Wait      time.Duration
	Loading   bool
	// Shaken is the adviser's own finding, that the machine's peers have just lost their links.
	Shaken bool
	// Awaited is its finding too: so many of the hub's peers were connected lately and are not now, so they may be on their way back.
	Awaited int
	// Congested is its finding too. A move then only adds to the queues, so the cluster is not evened out.
	Congested bool
}

// HasRoom reports whether the machine could take more work.
func (c Condition) HasRoom() bool { return c.Slow == "" && !c.loaded() }

func (c Condition) queued() bool { return c.Wait > queuedWait }

// loaded asks both figures, because Busy includes the time for which Steps give way to other work. A zero Use is unknown.
func (c Condition) loaded() bool { return c.Busy >= roomyBusy && (c.Use == 0 || c.Use >= roomyUse) }

// Adviser returns the machine that should run Plan: the first that is present, and not slow if any is not.
func Adviser(standings []Standing, conditions []Condition) int {
	for machine, standing := range standings {
		if standing.Present() && conditions[machine].Slow == "" {
			return machine
		}
	}
	return slices.IndexFunc(standings, Standing.Present)
}

type machine struct {
	Standing
	Condition
	// replicas counts moves under way as done.
	replicas, arrivals int
	leads, load        int
	shards, slots      int // among its leads
	// strays counts the shards that it leads for other homes, and away those of its own that others lead.
	strays, away int
	// expected is the connections that its leads will bring it.
	expected int
	// gained counts the leads that it has been wished in this round.
	gained int
	// catchingUp says that some group's leader finds it behind.
	catchingUp bool
	// mates counts the groups that it shares, or has been wished to, by machine.
	mates map[int]int
}

type planner struct {
	Placement
	machines []machine
	// groups has those that can still take a wish in this round.
	groups []core.Status
	wishes []core.Wish
	// perSlot is the connections that go with each slot of a shard. A hash spreads peers evenly over those.
	perSlot float64
	// homely says that the cluster would be even with every lead at home.
	homely bool
	// batch is how many leads move where one of usualShards would, so that peers move at the same pace
	// however small the shards are.
	batch int
}

const usualShards = 48

// Plan returns the next moves, which are none once the cluster is even. The groups are as one
// machine sees them, and standings and any conditions have the machines by number.
func (p Placement) Plan(standings []Standing, groups []core.Status, conditions ...Condition) []core.Wish {
	return (&planner{Placement: p, machines: make([]machine, len(standings)), batch: max(1, len(groups)/usualShards)}).plan(standings, groups, conditions)
}

func (p *planner) plan(standings []Standing, groups []core.Status, conditions []Condition) []core.Wish {
	for i, standing := range standings {
		p.machines[i] = machine{Standing: standing, mates: map[int]int{}}
	}
	for _, g := range groups {
		if max(slices.Max(g.Membership.Members()), g.Leader) >= len(standings) {
			return nil // This machine's list is out of date.
		}
		p.count(g)
	}
	p.countPeers(conditions)
	p.homely = p.evenAtHome(groups)
	for _, g := range slices.Clone(p.groups) {
		p.evacuate(g)
	}
	for _, g := range slices.Clone(p.groups) {
		p.place(g)
	}
	congested := slices.ContainsFunc(conditions, func(c Condition) bool { return c.Congested })
	for !congested && p.levelReplicas() {
	}
	for _, from := range p.slowest() {
		p.relieve(from)
	}
	for _, from := range p.byLeads() {
		if !congested {
			p.spare(from)
		}
	}
	for _, from := range p.byLeads() {
		for i := 0; i < (reliefs-1)*p.batch && !congested && p.machines[from].short(); i++ {
			p.shedLead(from)
		}
	}
	for range p.batch {
		for _, from := range p.byLeads() {
			if m := p.machines[from]; !congested || m.Standing != Ready || m.Full() {
				p.shedLead(from)
			}
		}
	}
	if len(p.wishes) == 0 && len(p.groups) == len(groups) && !p.makeRoom() && !congested && !p.sendHome() {
		p.spreadHeirs()
	}
	return p.wishes
}

func (p *planner) count(g core.Status) {
	for _, voter := range g.Membership.Goal().List() {
		p.machines[voter].replicas++
		p.machines[voter].meet(g.Membership.Goal(), voter)
	}
	if g.Membership.In != core.Nobody {
		p.machines[g.Membership.In].arrivals++
	}
	if g.Leader == core.Nobody {
		return
	}
	if !slices.Contains(g.Behind, g.Leader) { // Otherwise nothing is known.
		for _, behind := range g.Behind {
			p.machines[behind].catchingUp = p.machines[behind].catchingUp || g.Membership.Voters.Has(behind)
		}
	}
	p.seat(g, g.Leader, 1)
	if !g.Membership.Moving() {
		p.groups = append(p.groups, g)
	} else if !g.Membership.Joint && !p.machines[g.Membership.In].Present() {
		p.wish(g, core.Wish{Kind: core.CancelMove, From: g.Membership.Out, To: g.Membership.In})
	}
}

// seat counts a group as led by a machine, or with a sign of -1 takes that back.
func (p *planner) seat(g core.Status, leader, sign int) {
	p.machines[leader].lead(g, sign)
	if slots(g) > 0 && leader != g.Home && g.Membership.Voters.Has(g.Home) {
		p.machines[leader].strays += sign
		p.machines[g.Home].away += sign
	}
}

func (m *machine) lead(g core.Status, sign int) {
	m.leads += sign * oneIf(!g.Empty)
	m.shards += sign * oneIf(slots(g) > 0)
	m.slots += sign * slots(g)
	m.load += sign * g.Load
}

// slots takes all shards for the same size until their map is known.
func slots(g core.Status) int {
	if pinned(g) || g.Empty {
		return 0
	}
	return max(g.Slots, 1)
}

// byLeads lists the machines, those with the most leads first.
func (p *planner) byLeads() (all []int) {
	for i := range p.machines {
		all = append(all, i)
	}
	slices.SortStableFunc(all, func(a, b int) int { return p.machines[b].leads - p.machines[a].leads })
	return all
}

func (p *planner) present() (n int) {
	for _, m := range p.machines {
		if m.Present() {
			n++
		}
	}
	return n
}

func (p *planner) wish(g core.Status, w core.Wish) {
	w.Group, w.Epoch = g.ID, g.Membership.Epoch
	p.wishes = append(p.wishes, w)
	p.groups = slices.DeleteFunc(p.groups, func(other core.Status) bool { return other.ID == g.ID })
}
