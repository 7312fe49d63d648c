package core

import "time"

// The fence lets a replica of a group with four or more voters restart while some are silent. If the replicas that report
// share two members with every majority, one of the two has a sound disk. Counting is not enough, though: a silent leader or
// candidate may still hold an acknowledgement or a vote that this disk has forgotten, and complete its majority later. So:
//
//  1. If every member reports, no fence is needed.
//  2. Otherwise the replica waits a moment for enough reports, and takes their highest term T.
//  3. It asks again with the fence T+1. Each member, in Raft or not, flushes at least that term, with its vote spent,
//     before it answers. No earlier term can then commit anything that the second reports do not show.
//  4. It copies the best log of those, and joins at T+1 or later, with its vote spent.
//  5. Nobody stands for a term until a majority has flushed the one before, so no forgotten vote is past T+1: see grantPreVote.
//
// No step relies on a clock. The price is one election. See journal/replicas-and-the-fence.md.

const (
	// fenceTicks is how long a replica waits for all members, so that an ordinary restart deposes no leader.
	fenceTicks = int(time.Second / tickEvery)
	// lateReportTicks takes its place while the machine of a silent member is known to be running.
	lateReportTicks = 3 * fenceTicks
)

// suffice reports whether the reports that pass a test are enough for the fence.
func (s *raftGroup) suffice(counts func(*report) bool) bool {
	m, p := s.membership, s.polling
	if m.Voters.Len() == MinReplicas && !m.Joint || !m.votes(s.core.Self) {
		return false
	}
	if floor := p.floor(); len(s.doubtful()) > 1 {
		return m.majority(p.whose(func(r *report) bool { return counts(r) && !r.doubtful(floor) }))
	}
	return m.overlap(p.whose(counts)) >= 2
}

// canFence reports whether enough members have reported for the first round.
func (s *raftGroup) canFence() bool { return s.suffice(func(*report) bool { return true }) }

// fenced reports whether enough have for the second. This replica is bound by the term at which it joins.
func (s *raftGroup) fenced() bool {
	p := s.polling
	return p.fence != 0 && s.suffice(func(r *report) bool { return r.Fence == p.fence || r == p.reports[s.core.Self] })
}

// considerFence begins the second round, if the first has been enough for that and for nothing more.
func (s *raftGroup) considerFence() {
	p := s.polling
	if p.fence != 0 || p.ticks < s.fencePatience() || s.obstacle() == "" || !s.canFence() {
		return
	}
	for _, r := range p.reports {
		p.fence = max(p.fence, s.termOf(r)+1)
	}
	s.core.Log.Info("fencing off earlier terms, to rejoin without every machine", "group", s.id, "term", p.fence)
	s.ask()
}

func (s *raftGroup) fencePatience() int {
	for _, machine := range s.membership.Members() {
		if s.polling.reports[machine] == nil && s.core.reach[machine] == Answering {
			return lateReportTicks
		}
	}
	return fenceTicks
}

// onFence answers the second round, once this replica can no longer act in an earlier term.
func (s *raftGroup) onFence(from int, q *question) {
	if s.replacing {
		return // No Change may be logged yet. The question is repeated.
	}
	s.raiseTerm(q.Fence)
	s.whenFlushed(func() {
		r := s.report(q.Nonce)
		r.Fence = q.Fence
		s.tell(from, reportPacket, r)
	})
}

// raiseTerm moves to at least a term, in which this replica then casts no vote.
func (s *raftGroup) raiseTerm(term uint64) {
	switch ambitious := s.state > following; {
	case term <= s.term:
	case s.state == outside:
		s.term = term
		s.append(s.log.lastIndex(), nil, s.applied)
	default:
		s.fruitless = 0 // No election has failed, so none needs more time.
		s.become(following, term, Nobody)
		s.fruitless = 0
		if ambitious && s.mayLead() && !s.retiring {
			s.campaign()
		}
	}
	if s.term == term && s.vote == Nobody {
		s.vote = s.core.Self
	}
}
