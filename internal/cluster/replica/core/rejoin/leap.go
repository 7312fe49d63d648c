package rejoin

import (
	"slices"
	"sync/atomic"

	"harborlane.example/spliced/internal/cluster/replica/core/quorum"
	"harborlane.example/spliced/internal/cluster/replica/core/terms"
)

// leapFrom is what a polling replica adds to the highest term if the group may have lost records. One start leaps once, since
// groups with different counts cannot merge. But if another had leapt before this replica began to poll, it may have served
// in that era with a silent member, and have forgotten.
func (s *Rule) leapFrom(term uint64, best terms.Position) uint64 {
	leap := s.leap()
	silent := slices.ContainsFunc(s.Membership.Members(), func(machine int) bool { return s.Poll.reports[machine] == nil })
	if term/leap > best.Term/leap && (!silent || term/leap > s.Poll.outset/leap) {
		return 0
	}
	return leap
}

// leap tells a rollback from an override. A stale disk proves a loss unless a sound one makes up for it,
// or copied ones that the logs or the operator vouch for.
func (s *Rule) leap() uint64 {
	if s.soundCover() || s.undecided() {
		return terms.OverrideLeap
	}
	return terms.RollbackLeap
}

func (s *Rule) stale() []int { return s.votersWhose(func(r *Report) bool { return r.Stale }) }

// covered reports whether each stale disk has some voter that makes up for it. lead compares their logs.
func (s *Rule) covered(by func(r *Report, lead int) bool) bool {
	return !slices.ContainsFunc(s.stale(), func(machine int) bool {
		last := s.Poll.reports[machine].Last
		return len(s.votersWhose(func(r *Report) bool { return by(r, r.Last.Compare(last)) })) == 0
	})
}

// soundCover reports whether sound disks make up for the stale ones. Beside two bad disks the sound one may have lagged,
// so there it must be ahead in some group, unless every majority includes a sound one.
func (s *Rule) soundCover() bool {
	floor := s.Poll.floor()
	bad := s.votersWhose(func(r *Report) bool { return r.bad(floor) })
	complete := len(bad) < 2 || s.staleIsEarlier() || s.Membership.Overlap(s.Poll.whose(func(r *Report) bool { return !r.doubtful(floor) })) > 0
	return s.covered(func(r *Report, lead int) bool { return !r.doubtful(floor) && (lead > 0 || lead == 0 && complete) })
}

// undecided reports whether a few disks are stale, and only copied ones could make up for them. That is a move with one
// old disk, or a restore that one machine knows of. A guess would freeze every channel, or hide the restore, so the logs or the operator must say.
func (s *Rule) undecided() bool {
	floor := s.Poll.floor()
	unproved := func(r *Report) bool { return !r.bad(floor) }
	leapt := s.votersWhose(func(r *Report) bool { return terms.Rollbacks(r.Term) > terms.Rollbacks(r.Last.Term) })
	return len(leapt) == 0 && !s.soundCover() && s.Membership.Majority(s.Poll.whose(unproved)) &&
		s.covered(func(r *Report, lead int) bool { return unproved(r) && lead >= 0 })
}

// Earlier has the machines whose stale disks are known to be from an earlier moment than the others'. A machine's Cores share one.
type Earlier [quorum.MaxMachines]atomic.Bool

// noteEarlier looks for stale disks that lack an entry which a sound disk has, or which the others know them to have flushed.
// An idle group cannot show that, so what any group shows holds for all.
func (s *Rule) noteEarlier() {
	floor := s.Poll.floor()
	for _, machine := range s.stale() {
		last := s.Poll.reports[machine].Last
		if last.Index < floor || len(s.votersWhose(func(r *Report) bool { return !r.doubtful(floor) && r.Last.Compare(last) > 0 })) > 0 {
			s.Earlier[machine].Store(true)
		}
	}
}

// staleIsEarlier reports whether the other disks are known to have run on after the stale ones were copied. Those then prove no more than empty ones.
func (s *Rule) staleIsEarlier() bool {
	return !slices.ContainsFunc(s.stale(), func(machine int) bool { return !s.Earlier[machine].Load() })
}

// A restored backup carries its label in its term. A term spreads to every member, and freezes their channels.
// So the label counts only where the group needs that backup.

// needless reports whether a member is labelled, and a majority with sound disks has all its records. It then only catches up.
func (s *Rule) needless(backup *Report) bool {
	if !backup.labelled() {
		return false
	}
	p, floor := s.Poll, s.Poll.floor()
	sound := func(r *Report) bool {
		return !r.doubtful(floor) && terms.Rollbacks(r.Term) < terms.Rollbacks(backup.Term) && !r.labelled()
	}
	return s.Membership.Majority(p.whose(sound)) &&
		slices.ContainsFunc(s.votersWhose(sound), func(machine int) bool { return p.reports[machine].Last.Compare(backup.Last) >= 0 })
}

// termOf is the term that a report binds the group to. A label is no term that anybody has voted in.
func (s *Rule) termOf(r *Report) uint64 {
	if s.needless(r) {
		return r.Last.Term
	}
	return r.Term
}
