package rejoin

import (
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/cluster/replica/core/quorum"
	"harborlane.example/spliced/internal/cluster/replica/core/terms"
)

// An override lets a replica that waits on the restart rule go on from the best log that can be had. It excuses
// bad disks, and machines that are gone. It never passes over a disk that can be reached, however late its report.

// Override lasts until the replica joins.
type Override struct {
	// excused has the members that were silent when it was given, and have not reported since.
	excused []int
}

// Reported ends a machine's excuse. The Override may be nil.
func (o *Override) Reported(machine int) {
	if o != nil {
		o.excused = slices.DeleteFunc(o.excused, func(m int) bool { return m == machine })
	}
}

// Hindrance says what keeps a polling replica out, if anything does: the rule's obstacle, or after an override what is left of it.
func (s *Rule) Hindrance() string {
	obstacle := s.obstacle()
	if obstacle == "" {
		return s.hesitation()
	}
	if s.Override == nil || !s.Membership.Votes(s.Self) || s.canFence() {
		return obstacle
	}
	var silent, awaited, lost []int
	var records bool
	for _, machine := range s.Membership.Members() {
		if r := s.Poll.reports[machine]; r != nil {
			records = records || r.Last.Index > 0
			continue
		}
		silent = append(silent, machine)
		if s.Reach[machine] != Gone {
			awaited = append(awaited, machine)
		} else if !slices.Contains(s.Override.excused, machine) {
			lost = append(lost, machine)
		}
	}
	switch {
	case len(silent) > 0 && !records:
		return fmt.Sprintf("only machines %v can have the group's records, so no override goes on without them; start them, on empty disks if theirs are lost too", silent)
	case len(awaited) > 0:
		return fmt.Sprintf("the override waits until machines %v answer, or have been stopped for 10 s", awaited)
	case len(lost) > 0:
		return fmt.Sprintf("machines %v have fallen silent since the override, and may have the best log; bring them back, or override again", lost)
	case !s.Membership.Majority(func(machine int) bool { return !slices.Contains(silent, machine) }):
		// The new era would be stored for nothing, and would spread to sound disks that came back.
		return fmt.Sprintf("an override needs a majority; start more of machines %v, on empty disks if theirs are lost", silent)
	case len(s.holdouts(silent)) > 0:
		return fmt.Sprintf("an override needs a majority; override on machines %v too", s.holdouts(silent))
	}
	return ""
}

// holdouts lists the voters that would go on waiting, for a silent one or because two have bad disks, and so leave this replica alone in its new era.
// In a larger group they might join behind a fence.
func (s *Rule) holdouts(silent []int) []int {
	m := s.Membership
	needed := slices.ContainsFunc(silent, func(machine int) bool { return machine != m.Sidelined() }) || s.othersStayBad()
	willing := func(r *Report) bool { return r.Joined || r.Overridden }
	if !needed || m.Voters.Len() > quorum.MinReplicas || m.Majority(s.Poll.whose(willing)) {
		return nil
	}
	return s.votersWhose(func(r *Report) bool { return !willing(r) })
}

// othersStayBad reports whether two other disks would go on barring each other. Stale ones follow a leap that calls the group restored.
func (s *Rule) othersStayBad() bool {
	floor := s.Poll.floor()
	bad, short := s.votersWhose(func(r *Report) bool { return r.bad(floor) }), s.votersWhose(func(r *Report) bool { return r.short(floor) })
	return !slices.Contains(bad, s.Self) && (len(short) > 1 || len(bad) > 1 && s.leap() != terms.RollbackLeap)
}

// Excuse makes an Override for the members that are silent now, and forgets what those have reported.
func (s *Rule) Excuse() *Override {
	o := new(Override)
	for _, machine := range s.Membership.Members() {
		if reach := s.Reach[machine]; machine != s.Self && (reach == Gone || reach == Doubtful && s.Poll.reports[machine] == nil) {
			delete(s.Poll.reports, machine)
			o.excused = append(o.excused, machine)
		}
	}
	return o
}
