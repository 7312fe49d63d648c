package rejoin

import (
	"time"

	"harborlane.example/spliced/internal/cluster/replica/core/quorum"
)

// The fence lets a replica of a group with four or more voters restart while some are silent. If the replicas that report
// share two members with every majority, one of the two has a sound disk. Counting is not enough, though: a silent leader or
// candidate may still hold an acknowledgement or a vote that this disk has forgotten, and complete its majority later. So:
//
//  1. If every member reports, no fence is needed.
//  2. Otherwise the replica waits a moment for enough reports, and takes their highest term T.
//  3. It asks again with the fence T+1. Each member, in Raft or not, flushes at least that term, with its vote spent,
//     before it answers. No earlier term can then commit anything that the second reports do not show.
//  4. It copies the best log of those, and joins at T+1 or later, with its vote spent.
//  5. Nobody stands for a term until a majority has flushed the one before, so no forgotten vote is past T+1, which Raft sees to.
//
// No step relies on a clock. The price is one election. See journal/replicas-and-the-fence.md.

const (
	// FenceTicks is how long a replica waits for all members, so that an ordinary restart deposes no leader.
	FenceTicks = int(time.Second / Tick)
	// lateReportTicks takes its place while the machine of a silent member is known to be running.
	lateReportTicks = 3 * FenceTicks
)

// suffice reports whether the reports that pass a test are enough for the fence.
func (s *Rule) suffice(counts func(*Report) bool) bool {
	m, p := s.Membership, s.Poll
	if m.Voters.Len() == quorum.MinReplicas && !m.Joint || !m.Votes(s.Self) {
		return false
	}
	if floor := p.floor(); len(s.doubtful()) > 1 {
		return m.Majority(p.whose(func(r *Report) bool { return counts(r) && !r.doubtful(floor) }))
	}
	return m.Overlap(p.whose(counts)) >= 2
}

// canFence reports whether enough members have reported for the first round.
func (s *Rule) canFence() bool { return s.suffice(func(*Report) bool { return true }) }

// fenced reports whether enough have for the second. This replica is bound by the term at which it joins.
func (s *Rule) fenced() bool {
	p := s.Poll
	return p.Fence != 0 && s.suffice(func(r *Report) bool { return r.Fence == p.Fence || r == p.reports[s.Self] })
}

func (s *Rule) fencePatience() int {
	for _, machine := range s.Membership.Members() {
		if s.Poll.reports[machine] == nil && s.Reach[machine] == Answering {
			return lateReportTicks
		}
	}
	return FenceTicks
}

// BeginFence begins the second round, and reports so, if the first has been enough for that and for nothing more.
func (s *Rule) BeginFence() bool {
	p := s.Poll
	if p.Fence != 0 || p.Ticks < s.fencePatience() || s.obstacle() == "" || !s.canFence() {
		return false
	}
	for _, r := range p.reports {
		p.Fence = max(p.Fence, s.termOf(r)+1)
	}
	return true
}
