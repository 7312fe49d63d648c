// Package rejoin has the restart rule, which says when a replica that has started may take part in Raft. It takes values and
// returns decisions.
//
// Raft assumes that a disk never goes back in time, and a replica cannot tell
// whether its own has. But whatever it once acknowledged or voted for, it did to another member of
// the membership, who still knows. So it stays out of Raft until all have reported, takes the best log and
// the highest term, and counts that term's vote as spent. If a report shows a newer membership, it asks
// that one instead. It need not wait for a member that is sidelined, nor for one that is silent if it is intact: see spare.go.
// With four or more voters, most of them are enough: see fence.go.
//
// A newcomer cannot wait for all, since it may be there to replace a dead machine. It need only be
// sure that it has not had a vote yet, which a settled leader with a majority behind it can say.
package rejoin

import (
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/cluster/replica/core/quorum"
	"harborlane.example/spliced/internal/cluster/replica/core/terms"
)

// Tick is the unit of a Poll's age.
const Tick = 50 * time.Millisecond

// Reach is what the Host knows of another machine as a whole.
type Reach uint8

// The kinds.
const (
	// Doubtful is a machine that gives signs of life, or lately did, and does not answer.
	Doubtful Reach = iota
	// Answering is one that runs its groups, and has lately shown that it hears this one.
	Answering
	// Gone is one that has long given no sign of life, and to which there is no way.
	Gone
)

// Rule is what a polling replica knows at one moment.
type Rule struct {
	Poll       *Poll
	Self       int
	Membership quorum.Membership
	// Own is this replica's answer to its own poll.
	Own *Report
	// Override is nil unless the operator has given one.
	Override *Override
	Reach    map[int]Reach
	Earlier  *Earlier
	// Known is how many machines the replica knows the node to have had, and Remembered how many its host does.
	Known, Remembered int
	// Drained says that the host knows this machine to have been drained.
	Drained bool
	// CaughtUp says that the replica has met the rule before, in this process.
	CaughtUp bool
	// Intact says that the disk has all that the machine ever flushed, and InTouch that no override can have passed it over since.
	Intact, InTouch bool
}

// Decision says how a replica enters Raft.
type Decision struct {
	// Term is the one at which it joins, with its vote spent.
	Term uint64
	// Source has the log to take, which reaches Best. It may be this machine.
	Source int
	Best   terms.Position
	// RowsFrom is the member to copy first. It is Source unless that is unsound, and may then lack the last entries.
	RowsFrom int
	// Led says that some member knows a leader.
	Led bool
	// Without is a silent member that the rule has done without, or Nobody.
	Without int
	// Overruled says that only the operator's word lets it in. Otherwise Doubtful lists the disks through which the
	// group may have lost records, if it may.
	Overruled bool
	Doubtful  []int
	// Unlabels says that the replica's own term is a backup's label, which goes with the backup's rows.
	Unlabels bool
}

// Decide returns false while there is a Hindrance.
func (s *Rule) Decide() (d Decision, ok bool) {
	if s.Hindrance() != "" {
		return d, false
	}
	p := s.Poll
	d = Decision{Term: 1, Source: s.Self, Best: s.Own.Last, Without: quorum.Nobody, Unlabels: s.needless(s.Own)}
	if dispensable := s.dispensable(); p.reports[dispensable] == nil {
		d.Without = dispensable
	}
	for _, machine := range s.Membership.Members() {
		if r := p.reports[machine]; r != nil {
			d.Term, d.Led = max(d.Term, s.termOf(r)), d.Led || r.Led
			if r.Last.Compare(d.Best) > 0 {
				d.Best, d.Source = r.Last, machine
			}
		}
	}
	for _, machine := range s.Membership.Members() {
		// A leader's log is soon ahead of any other, and only a leader keeps what follows the copy.
		if r := p.reports[machine]; r != nil && r.Settled && r.Term == d.Term && d.Source != s.Self {
			d.Source = machine
		}
	}
	d.RowsFrom = RowsFrom(d.Source, s.Own.Last, s.Membership.Members(), func(machine int) *Report { return p.reports[machine] })
	if s.obstacle() != "" {
		d.Overruled, d.Term = true, d.Term+terms.Overruled(s.leapFrom(d.Term, d.Best))
	} else if s.mayHaveLost() {
		d.Doubtful, d.Term = s.doubtful(), d.Term+s.leapFrom(d.Term, d.Best)
	}
	return d, true
}

// RowsFrom returns the source of a log, unless that is unsound and a sound member is ahead of our own. It then returns the best of those.
func RowsFrom(source int, own terms.Position, members []int, reportOf func(machine int) *Report) int {
	if r := reportOf(source); r == nil || !r.Unsound {
		return source
	}
	for _, machine := range members {
		if r := reportOf(machine); r != nil && !r.Unsound && r.Last.Compare(own) > 0 {
			source, own = machine, r.Last
		}
	}
	return source
}

// obstacle says why the rule cannot be met yet, if it cannot.
func (s *Rule) obstacle() string {
	p := s.Poll
	p.reports[s.Self] = s.Own
	if !s.Membership.Votes(s.Self) {
		return s.newcomersObstacle()
	}
	s.noteEarlier()
	floor := p.floor()
	var silent, bad []int
	var short int
	dispensable := s.dispensable()
	for _, machine := range s.Membership.Members() {
		if machine == dispensable {
			continue
		}
		if r := p.reports[machine]; r == nil {
			silent = append(silent, machine)
		} else if s.Membership.Votes(machine) && r.bad(floor) && !s.lostNothing(machine) {
			bad = append(bad, machine)
			if r.short(floor) {
				short++
			}
		}
	}
	switch {
	case s.fenced():
	case s.canFence() && (len(silent) > 0 || len(s.doubtful()) > 1):
		return "this machine has just started, and waits for most of the group's machines to begin a new term"
	case len(silent) > 1 && s.Membership.Voters.Len() > quorum.MinReplicas:
		return fmt.Sprintf("this machine has just started, and cannot tell whether its disk is current until more of machines %v answer", silent)
	case len(silent) > 0:
		return fmt.Sprintf("this machine has just started, and cannot tell whether its disk is current until machines %v answer", silent)
	case s.ranAlone(), s.allStale():
	case short > 1 || len(bad) > 1 && !s.restored():
		return fmt.Sprintf("machines %v started with old or empty disks, so records may have been lost", bad)
	case s.undecided() && !s.staleIsEarlier():
		return fmt.Sprintf("machines %v started on stale disks, and the others on copied ones; override if those are current, "+
			"or stop them and run spliced recover --declare-stale if they are backups too", s.stale())
	}
	return ""
}

// lostNothing reports whether a member of a group of three was emptied for a repair, and another that is in Raft still has what it had.
// Whatever was committed since took both of the others. One that has only started may have lost entries that it had yet to flush.
func (s *Rule) lostNothing(machine int) bool {
	m, r := s.Membership, s.Poll.reports[machine]
	if r == nil || !r.Discarded || m.Voters.Len() != quorum.MinReplicas || m.Moving() || m.Sidelined() != quorum.Nobody {
		return false
	}
	return len(s.votersWhose(func(r *Report) bool { return r.Joined && !r.bad(s.Poll.floor()) })) > 0
}

// doubtful lists the voters whose disks may lack their last records. Where nothing proves that, the group cannot wait: the disks
// may only have been moved. If they are a majority it goes on as after an override, so that its App doubts what it has.
func (s *Rule) doubtful() []int {
	floor := s.Poll.floor()
	return s.votersWhose(func(r *Report) bool { return r.doubtful(floor) })
}

// mayHaveLost reports whether several disks are doubtful, and the sound ones are too few to make up for them.
func (s *Rule) mayHaveLost() bool {
	doubtful := slices.DeleteFunc(s.doubtful(), s.lostNothing)
	if dispensable := s.dispensable(); s.vouched() {
		doubtful = slices.DeleteFunc(doubtful, func(machine int) bool { return machine == dispensable })
	}
	return len(doubtful) > 1 && s.Membership.Votes(s.Self) && !s.fenced()
}

// hesitation keeps doubtful disks from a new era for a moment. The group may since have moved to machines that none of them knows
// of, and which that era would overrule. Any packet from those corrects the membership. If the host remembers such machines, it
// waits until some machine has named them.
func (s *Rule) hesitation() string {
	if (s.Known < s.Remembered || s.Drained) && s.Override == nil && !s.Poll.anyJoined() && !s.CaughtUp {
		s.Poll.forgetful = s.Poll.Ticks
		if s.Drained {
			return "this machine was drained, and its directory has been restored since; it waits to hear of the others, " +
				"or it could run as a second hub. Destroy it, and override only if the others are lost for good"
		}
		return fmt.Sprintf("this directory knows %d machines, and the hub that last ran on this host had %d; it waits to hear of the others, "+
			"or it could run as a second hub. Destroy it if this machine was drained, and override only if the others are lost for good", s.Known, s.Remembered)
	}
	if s.mayHaveLost() && s.Poll.Ticks-s.Poll.forgetful < GraceTicks {
		return fmt.Sprintf("machines %v started on copied disks, and listen for a machine that has newer records", s.doubtful())
	}
	return ""
}

func (s *Rule) newcomersObstacle() string {
	var heard int
	var highest, led uint64
	for _, machine := range s.Membership.Voters.List() {
		if r := s.Poll.reports[machine]; r != nil {
			heard, highest = heard+1, max(highest, r.Term)
			if r.Settled {
				led = max(led, r.Term)
			}
		}
	}
	if heard < s.Membership.Voters.Majority() || led == 0 || led < highest {
		return fmt.Sprintf("this machine is new to the group, and waits for its leader and a majority of machines %v", s.Membership.Voters.List())
	}
	return ""
}

// votersWhose lists the voters that have reported something.
func (s *Rule) votersWhose(is func(*Report) bool) (machines []int) {
	for _, machine := range s.Membership.Members() {
		if r := s.Poll.reports[machine]; r != nil && s.Membership.Votes(machine) && is(r) {
			machines = append(machines, machine)
		}
	}
	return machines
}

// restored reports whether the whole group has been restored from one backup. No better disk is left to wait for, and a group
// that waits does not watch the chain. So it goes on, and its App is told that its records are stale.
func (s *Rule) restored() bool {
	floor := s.Poll.floor()
	return s.allGoneBack(func(r *Report) bool { return r.doubtful(floor) })
}

// allStale reports the same of backups from any moments. It takes proof of each, since a disk that is short may be an empty one.
func (s *Rule) allStale() bool { return s.allGoneBack(func(r *Report) bool { return r.Stale }) }

// allGoneBack reports whether every voter shows a sign, or has gone first and made the leap.
func (s *Rule) allGoneBack(shows func(*Report) bool) bool {
	gone := s.Poll.whose(func(r *Report) bool { return shows(r) || terms.Rollbacks(r.Term) > terms.Rollbacks(r.Last.Term) })
	return !slices.ContainsFunc(s.Membership.Members(), func(machine int) bool { return s.Membership.Votes(machine) && !gone(machine) })
}

// ranAlone reports whether the group's only records are those of a single machine that has just become a cluster. Such entries
// have no term. The other disks are then empty by right. The group still goes on as after an override, since nothing can vouch
// for the one disk, and a cluster's App would otherwise trust it more than the single machine did.
func (s *Rule) ranAlone() bool {
	replicated := s.votersWhose(func(r *Report) bool { return r.Last.Term > 0 })
	return len(replicated) == 0 && len(s.votersWhose(func(r *Report) bool { return r.Last.Index > 0 })) > 0
}
