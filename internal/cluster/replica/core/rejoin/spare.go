package rejoin

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/cluster/replica/core/quorum"
)

// A group of three can do without one member's report, on the word of another: if that member is sidelined, or if this
// replica's disk is intact. Package core keeps that word, and its sideline.go, intact.go and touch.go say why it can be trusted.

const (
	// SidelineAfter is how long a member may be silent. It is long, because one that is only cut off could
	// have come back to make a majority.
	SidelineAfter = 10 * time.Second
	// GraceTicks is how long two that have both restarted still listen for the sidelined one, who
	// may know that both their disks are old. They wait for one that answers.
	GraceTicks = 60
	// SpareTicks is how long an intact replica waits for the third, if that is not known to be gone.
	SpareTicks = int(SidelineAfter / Tick)
)

// dispensable returns the member whose report the restart rule can do without, or Nobody.
func (s *Rule) dispensable() int {
	sidelined, joined := s.Membership.Sidelined(), false
	if sidelined == quorum.Nobody {
		return s.spared()
	}
	for machine, r := range s.Poll.reports {
		if machine == sidelined {
			continue
		}
		if r.DoubtsSideline {
			return quorum.Nobody
		}
		joined = joined || r.Joined && slices.Contains(s.Membership.Voters.List(), machine)
	}
	mayReport := s.Poll.Ticks < GraceTicks || s.Reach[sidelined] == Answering
	switch {
	case sidelined == s.Self:
		return quorum.Nobody
	case s.vouched(), s.Poll.whose(func(r *Report) bool { return !r.bad(s.Poll.floor()) })(sidelined): // A bad disk shows no override.
	case len(s.doubtful()) > 0: // That disk may have been the only one of the two to know of an override.
		return quorum.Nobody
	case !joined && mayReport:
		return quorum.Nobody
	}
	return sidelined
}

// spared returns a silent member whose report an intact replica can do without, or Nobody.
func (s *Rule) spared() int {
	m, p := s.Membership, s.Poll
	if !s.Intact || m.Voters.Len() > quorum.MinReplicas || m.Moving() || !m.Has(s.Self) {
		return quorum.Nobody
	}
	for _, machine := range m.Voters.List() {
		if r := p.reports[machine]; r != nil && machine != s.Self && r.Joined && r.Vouches {
			if third := m.Voters.Third(s.Self, machine); p.reports[third] == nil && (s.Reach[third] == Gone || p.Ticks >= SpareTicks) {
				return third
			}
		}
	}
	return quorum.Nobody
}

// inheritsTouch reports whether this replica is intact, and was in touch too lately to have been passed over since.
func (s *Rule) inheritsTouch() bool {
	return s.Intact && s.InTouch && s.Membership.Sidelined() != quorum.Nobody && !slices.Contains(s.doubtful(), s.Self)
}

// vouched reports whether a voter other than the sidelined one has all that it ever flushed, and cannot have been passed over.
func (s *Rule) vouched() bool {
	return s.inheritsTouch() || slices.ContainsFunc(s.Membership.Voters.List(), func(machine int) bool {
		r := s.Poll.reports[machine]
		return r != nil && machine != s.Membership.Sidelined() && r.Joined && r.Vouches
	})
}
