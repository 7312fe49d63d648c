package core

import (
	"maps"
	"slices"
)

// A copy that 0.6.0 made can lack a run of the rows before the penalty history, and so can every copy of that. Those must not outvote
// the replica that has the rows, however many they are.

// digests has a comparison's, by machine.
type digests map[int]*digestAt

// vouchedFor reports whether a replica that was never copied has the same rows as a machine's.
func (all digests) vouchedFor(machine int) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(all)), func(d *digestAt) bool { return !d.Copied && d.Sum == all[machine].Sum })
}

// lacksRowsOf reports whether a machine's replica has a hole that another's has not.
func (all digests) lacksRowsOf(machine, other int) bool {
	return all[machine] != nil && all[other] != nil && all[machine].EarlyRows < all[other].EarlyRows && !all.vouchedFor(machine)
}

// verdict is what a replica makes of a comparison.
type verdict uint8

const (
	undecided verdict = iota
	agreed
	holed
	outvoted
	noMajority
)

// weighDigests decides as soon as a majority agrees with this replica or against it, or every member has spoken. A replica
// with a hole counts for those that have the rows.
func (s *raftGroup) weighDigests() verdict {
	all, self, members := s.comparison.digests, s.core.Self, s.membership.Members()
	if all[self] == nil {
		return undecided
	}
	hasHole := func(machine int) bool {
		return slices.ContainsFunc(members, func(other int) bool { return all.lacksRowsOf(machine, other) })
	}
	hasMajority := func(machine int) bool {
		return all[machine] != nil && !hasHole(machine) && s.membership.Majority(func(other int) bool {
			return all[other] != nil && all[other].Sum == all[machine].Sum || all.lacksRowsOf(other, machine)
		})
	}
	allSpoke := !slices.ContainsFunc(members, func(machine int) bool { return all[machine] == nil })
	switch {
	case hasHole(self):
		return holed
	case hasMajority(self) && (allSpoke || !s.data.Outvoted() || all.vouchedFor(self)): // The silent one may have the rows that it lacks.
		return agreed
	case !hasMajority(self) && slices.ContainsFunc(members, hasMajority):
		return outvoted
	case allSpoke:
		return noMajority
	}
	return undecided
}

// judgeDigests acts on each new verdict, since a late digest can show a hole.
func (s *raftGroup) judgeDigests() {
	c, found := &s.comparison, s.weighDigests()
	if found == c.verdict || found == undecided {
		return
	}
	c.verdict = found
	if found == agreed {
		s.core.Meter.Comparisons.Add(1)
		s.setOutvoted(false)
		return
	}
	s.core.Meter.Divergences.Add(1)
	s.core.Log.Error(divergences[found], "group", s.id, "entry", c.at.Index)
	if found != noMajority {
		s.setOutvoted(true)
	}
}

var divergences = map[verdict]string{
	holed:      "this replica is a copy that lacks rows which another has, so it will not lead",
	outvoted:   "this replica's rows differ from those of a majority, so it will not lead",
	noMajority: "no majority of this group's replicas has the same rows",
}
