package balance

import (
	"slices"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

// A lead that is not at home runs on a worker that otherwise only follows. It makes small batches there, and holds up
// that worker's acknowledgements. So leads go home whenever that would leave the cluster even.

// warmRatio is far enough under hotRatio that noise in the load does not move a lead to and fro.
const warmRatio = 1.5

// warm reports whether a machine's load is anywhere near making it hot beside another.
func (m machine) warm(other machine) bool {
	return m.load >= hotLoad/2 && float64(m.load) >= warmRatio*float64(other.load)
}

// evenAtHome reports whether all machines are there, and their work would be even if each lead were at home.
func (p *planner) evenAtHome(groups []core.Status) bool {
	homes := make([]machine, len(p.machines))
	for _, g := range groups {
		switch {
		case g.Leader == core.Nobody || !g.Membership.Voters.Has(g.Home):
			return false
		case pinned(g):
			homes[g.Leader].lead(g, 1)
		default:
			homes[g.Home].lead(g, 1)
		}
	}
	for i, m := range homes {
		is := p.machines[i]
		if is.Standing != Ready || is.Full() || (Crowd{p.peers(m.slots + m.slots/10), is.Most}).Full() ||
			slices.ContainsFunc(homes, func(other machine) bool { return m.outnumbers(other) || m.warm(other) }) {
			return false
		}
	}
	return true
}

// detour reports whether a lead would go astray for the sake of the count, where leads that go home would even that out too.
func (p *planner) detour(g core.Status, to int) bool {
	from := p.machines[g.Leader]
	if !p.homely || to == g.Home || from.Handicap > 0 && !from.Wary {
		return false
	}
	return p.machines[to].away > 0 || g.Leader == g.Home && from.strays > 0
}

// sendHome hands one stray lead back, if its home has time for its peers' handshakes. It reports whether there was one.
func (p *planner) sendHome() bool {
	unsettled := func(m machine) bool { return m.Verdict != Verdict{} || m.Shaken || m.catchingUp || m.Loading }
	if !p.homely || slices.ContainsFunc(p.machines, unsettled) {
		return false
	}
	for _, from := range p.byLeads() {
		best, ok := p.bestMove(from, func(g core.Status, to int) gain {
			home := p.machines[to]
			home.lead(g, 1)
			left := p.machines[from]
			left.lead(g, -1)
			if pinned(g) || to != g.Home || !home.HasRoom() || home.hot(left) {
				return gain{}
			}
			return gain{1, -home.leads, -g.Load}
		})
		if ok {
			p.moveLead(best)
			return true
		}
	}
	return false
}
