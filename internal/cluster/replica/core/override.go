package core

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/keyspace"
)

// An override lets a replica that waits on the restart rule go on from the best log that can be had. It excuses
// bad disks, and machines that are gone. It never passes over a disk that can be reached, however late its report.

// overrideLeap puts an overridden group's term past any that the absent replica can have seen.
// Otherwise a term could be used twice, and Raft would take two different logs for the same.
const overrideLeap = 1 << 32

// rollbackLeap takes its place if the records were proved stale. The term thus carries that to every replica and every later leader.
const rollbackLeap = 1 << 44

// overrulingLeap is added to either if it took the operator's word. Elections use only the bits below it.
const overrulingLeap = 1 << 24

func overruled(leap uint64) uint64 {
	if leap == 0 {
		return 0
	}
	return leap + overrulingLeap
}

func overrulings(term uint64) uint32 { return uint32(term % overrideLeap / overrulingLeap) }

// era names the stretch of terms between two leaps.
func era(term uint64) uint32 { return uint32(term / overrideLeap) }

// rollbacks counts the leaps over stale disks that came before a term, and overrides those of both kinds.
func rollbacks(term uint64) uint32 { return uint32(term / rollbackLeap) }
func overrides(term uint64) uint32 { return rollbacks(term) + era(term%rollbackLeap) }

// leapFrom is what a polling replica adds to the highest term if the group may have lost records. One start leaps once, since
// groups with different counts cannot merge. But if another had leapt before this replica began to poll, it may have served
// in that era with a silent member, and have forgotten.
func (s *raftGroup) leapFrom(term uint64, best position) uint64 {
	leap := s.leap()
	silent := slices.ContainsFunc(s.membership.Members(), func(machine int) bool { return s.polling.reports[machine] == nil })
	if term/leap > best.Term/leap && (!silent || term/leap > s.polling.outset/leap) {
		return 0
	}
	return leap
}

// leap tells a rollback from an override. A stale disk proves a loss unless a sound one makes up for it,
// or copied ones that the logs or the operator vouch for.
func (s *raftGroup) leap() uint64 {
	if s.soundCover() || s.undecided() {
		return overrideLeap
	}
	return rollbackLeap
}

func (s *raftGroup) stale() []int { return s.votersWhose(func(r *report) bool { return r.Stale }) }

// covered reports whether each stale disk has some voter that makes up for it. lead compares their logs.
func (s *raftGroup) covered(by func(r *report, lead int) bool) bool {
	return !slices.ContainsFunc(s.stale(), func(machine int) bool {
		last := s.polling.reports[machine].Last
		return len(s.votersWhose(func(r *report) bool { return by(r, r.Last.compare(last)) })) == 0
	})
}

// soundCover reports whether sound disks make up for the stale ones. Beside two bad disks the sound one may have lagged,
// so there it must be ahead in some group, unless every majority includes a sound one.
func (s *raftGroup) soundCover() bool {
	floor := s.polling.floor()
	bad := s.votersWhose(func(r *report) bool { return r.bad(floor) })
	complete := len(bad) < 2 || s.staleIsEarlier() || s.membership.overlap(s.polling.whose(func(r *report) bool { return !r.doubtful(floor) })) > 0
	return s.covered(func(r *report, lead int) bool { return !r.doubtful(floor) && (lead > 0 || lead == 0 && complete) })
}

// undecided reports whether a few disks are stale, and only copied ones could make up for them. That is a move with one
// old disk, or a restore that one machine knows of. A guess would freeze every channel, or hide the restore, so the logs or the operator must say.
func (s *raftGroup) undecided() bool {
	floor := s.polling.floor()
	unproved := func(r *report) bool { return !r.bad(floor) }
	leapt := s.votersWhose(func(r *report) bool { return rollbacks(r.Term) > rollbacks(r.Last.Term) })
	return len(leapt) == 0 && !s.soundCover() && s.membership.majority(s.polling.whose(unproved)) &&
		s.covered(func(r *report, lead int) bool { return unproved(r) && lead >= 0 })
}

// Earlier has the machines whose stale disks are known to be from an earlier moment than the others'. A machine's Cores share one.
type Earlier [MaxMachines]atomic.Bool

// noteEarlier looks for stale disks that lack an entry which a sound disk has, or which the others know them to have flushed.
// An idle group cannot show that, so what any group shows holds for all.
func (s *raftGroup) noteEarlier() {
	floor := s.polling.floor()
	for _, machine := range s.stale() {
		last := s.polling.reports[machine].Last
		if last.Index < floor || len(s.votersWhose(func(r *report) bool { return !r.doubtful(floor) && r.Last.compare(last) > 0 })) > 0 {
			s.core.Earlier[machine].Store(true)
		}
	}
}

// staleIsEarlier reports whether the other disks are known to have run on after the stale ones were copied. Those then prove no more than empty ones.
func (s *raftGroup) staleIsEarlier() bool {
	return !slices.ContainsFunc(s.stale(), func(machine int) bool { return !s.core.Earlier[machine].Load() })
}

// override lasts until the replica joins.
type override struct {
	// excused has the members that were silent when it was given, and have not reported since.
	excused []int
}

// Override lets a group that waits on the restart rule, or for want of a sidelined machine's say, go on with the replicas that can be
// reached. It reports whether the group was waiting. If their disks are old, confirmed records can be lost.
func (c *Core) Override(id GroupID) bool {
	r := c.groups[id]
	if r == nil || r.raft == nil || !r.raft.membership.votes(c.Self) {
		return false
	}
	s := r.raft
	needsSidelined := s.state != outside && s.withoutSay() != Nobody && (s.leader == Nobody || s.stalled())
	if s.polling == nil && !needsSidelined {
		return false
	}
	c.Log.Warn("the operator has overridden the restart rule", "group", id, "reason", r.status().Reason)
	if s.polling == nil {
		if s.waiver == noWaiver {
			s.waiver, s.ordered = waiverOrdered, s.ticks
		}
		s.ripenWaiver()
		return true
	}
	s.override = new(override)
	for _, machine := range s.membership.Members() {
		if reach := c.reach[machine]; machine != c.Self && (reach == Gone || reach == Doubtful && s.polling.reports[machine] == nil) {
			delete(s.polling.reports, machine)
			s.override.excused = append(s.override.excused, machine)
		}
	}
	return true
}

func (o *override) reported(machine int) {
	if o != nil {
		o.excused = slices.DeleteFunc(o.excused, func(m int) bool { return m == machine })
	}
}

// hindrance says what keeps a polling replica out, if anything does: the rule's obstacle, or after an override what is left of it.
func (s *raftGroup) hindrance() string {
	obstacle := s.obstacle()
	if obstacle == "" {
		return s.hesitation()
	}
	if s.override == nil || !s.membership.votes(s.core.Self) || s.canFence() {
		return obstacle
	}
	var silent, awaited, lost []int
	var records bool
	for _, machine := range s.membership.Members() {
		if r := s.polling.reports[machine]; r != nil {
			records = records || r.Last.Index > 0
			continue
		}
		silent = append(silent, machine)
		if s.core.reach[machine] != Gone {
			awaited = append(awaited, machine)
		} else if !slices.Contains(s.override.excused, machine) {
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
	case !s.membership.majority(func(machine int) bool { return !slices.Contains(silent, machine) }):
		// The new era would be stored for nothing, and would spread to sound disks that came back.
		return fmt.Sprintf("an override needs a majority; start more of machines %v, on empty disks if theirs are lost", silent)
	case len(s.holdouts(silent)) > 0:
		return fmt.Sprintf("an override needs a majority; override on machines %v too", s.holdouts(silent))
	}
	return ""
}

func reportsOverrides() bool { return format.Active() >= 8 }

// holdouts lists the voters that would go on waiting, for a silent one or because two have bad disks, and so leave this replica alone in its new era.
// In a larger group they might join behind a fence.
func (s *raftGroup) holdouts(silent []int) []int {
	m := s.membership
	needed := slices.ContainsFunc(silent, func(machine int) bool { return machine != m.Sidelined() }) || s.othersStayBad()
	willing := func(r *report) bool { return r.Joined || r.Overridden }
	if !needed || !reportsOverrides() || m.Voters.Len() > MinReplicas || m.majority(s.polling.whose(willing)) {
		return nil
	}
	return s.votersWhose(func(r *report) bool { return !willing(r) })
}

// othersStayBad reports whether two other disks would go on barring each other. Stale ones follow a leap that calls the group restored.
func (s *raftGroup) othersStayBad() bool {
	floor := s.polling.floor()
	bad, short := s.votersWhose(func(r *report) bool { return r.bad(floor) }), s.votersWhose(func(r *report) bool { return r.short(floor) })
	return !slices.Contains(bad, s.core.Self) && (len(short) > 1 || len(bad) > 1 && s.leap() != rollbackLeap)
}

// A fork is the last entry of an era that the group went on from. The next era's first entry stores it, since a
// machine that was left out may return when no log reaches back that far.
func forkKey(era uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte(keyspace.RaftForks), era)
}

// firstRecord is what a new leader's first entry writes.
func (s *raftGroup) firstRecord() []byte {
	last := s.log.last()
	if era(last.Term) == era(s.term) {
		return nil
	}
	d := store.NewDraft(s.data)
	d.Put(forkKey(era(last.Term)), codec.Marshal(last))
	return bytes.Clone(d.Seal())
}

// forkAfter returns the last entry that this replica's history has of a term's era and those before, or nil if it is in that era itself.
func (s *raftGroup) forkAfter(term uint64) *position {
	if era(s.log.at(s.applied).Term) <= era(term) {
		return nil
	}
	for e := era(term); ; e-- {
		if stored := s.data.Get(forkKey(e)); stored != nil {
			return codec.Stored[position](stored)
		} else if e == 0 {
			return nil
		}
	}
}

var errDiverged = errors.New("this machine has confirmed records that the others went on without, after an override or two lost disks. " +
	`Its data directory may be their only copy, so keep it, and see "A machine that was overruled" in the operations manual`)

// contradicts reports whether a leader has a later term's entry in the place of one that is applied
// here. Raft takes that to be impossible, and would acknowledge it.
func (s *raftGroup) contradicts(m *raftMessage) bool {
	if m.At.Index > s.applied {
		return false
	}
	term := m.At.Term
	if n := min(uint64(len(m.Entries)), s.applied-m.At.Index); n > 0 {
		term = m.Entries[n-1].Term
	}
	return term > s.log.at(s.applied).Term
}

// forgo comes before the entries after an index give way to those of a term. Only an override can have passed over
// confirmed ones, and a replica learns too late of its last ones that they were.
func (s *raftGroup) forgo(after, term uint64) {
	if last := s.log.last(); after < last.Index && era(last.Term) < era(term) {
		s.core.Log.Warn("dropping the last records of a log that the others went on without; they may have been confirmed",
			"group", s.id, "records", last.Index-after)
	}
}
