package balance

import (
	"slices"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

// spreadHeirs is for a cluster that is even and well. If all of a machine's leads have the same two
// followers, as they can once it has grown, those would inherit all its work. So one of the groups swaps
// a follower with another machine's, which leaves every count as it is.
func (p *planner) spreadHeirs() {
	ailing := func(m machine) bool { return m.Standing != Leaving && (m.Standing != Ready || m.Handicap > 0) }
	if p.Wanted() > core.MinReplicas || p.present() <= core.MinReplicas || slices.ContainsFunc(p.machines, ailing) {
		return
	}
	for _, g := range p.groups {
		if len(g.Behind) > 0 || !p.hasTwoHeirs(g) {
			continue
		}
		for _, other := range p.groups {
			if other.Leader != g.Leader && len(other.Behind) == 0 && p.swapFollowers(g, other) {
				return
			}
		}
	}
}

// swapFollowers makes no swap that would leave the other group's leader with only two heirs.
func (p *planner) swapFollowers(g, other core.Status) (swapped bool) {
	for _, ours := range g.Membership.Voters.List() {
		for _, theirs := range other.Membership.Voters.List() {
			if ours == g.Leader || theirs == other.Leader || other.Membership.Has(ours) || g.Membership.Has(theirs) {
				continue
			}
			after := other
			after.Membership.Voters = other.Membership.Voters.Replace(theirs, ours)
			if !p.hasTwoHeirs(after) && p.keepsSpread(g.Membership.Voters, ours, theirs) && p.keepsSpread(other.Membership.Voters, theirs, ours) {
				p.moveReplica(g, ours, theirs)
				p.moveReplica(other, theirs, ours)
				return true
			}
		}
	}
	return false
}

// hasTwoHeirs reports whether a group's leader has other groups, and all of them have the same members.
func (p *planner) hasTwoHeirs(g core.Status) bool {
	others := 0
	for _, other := range p.groups {
		if other.Leader != g.Leader || other.ID == g.ID {
			continue
		}
		others++
		if slices.ContainsFunc(other.Membership.Voters.List(), func(voter int) bool { return !g.Membership.Has(voter) }) {
			return false
		}
	}
	return others > 0
}
