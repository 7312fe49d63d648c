package core

import "slices"

// A restored backup carries its label in its term: see Restore. A term spreads to every member, and freezes their channels.
// So the label counts only where the group needs that backup.

// labelled reports whether the sender has a backup's rows, and has yet to join with them.
func (r *report) labelled() bool {
	return !r.Joined && r.Last.Index > 0 && r.Term == r.Last.Term+rollbackLeap
}

// needless reports whether a member is labelled, and a majority with sound disks has all its records. It then only catches up.
func (s *raftGroup) needless(backup *report) bool {
	if !backup.labelled() {
		return false
	}
	p, floor := s.polling, s.polling.floor()
	sound := func(r *report) bool {
		return !r.doubtful(floor) && rollbacks(r.Term) < rollbacks(backup.Term) && !r.labelled()
	}
	return s.membership.majority(p.whose(sound)) &&
		slices.ContainsFunc(s.votersWhose(sound), func(machine int) bool { return p.reports[machine].Last.compare(backup.Last) >= 0 })
}

// termOf is the term that a report binds the group to. A label is no term that anybody has voted in.
func (s *raftGroup) termOf(r *report) uint64 {
	if s.needless(r) {
		return r.Last.Term
	}
	return r.Term
}
