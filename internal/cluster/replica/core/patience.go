package core

// A lead that ends cuts off all the shard's peers, and their return is what fills a network. So silence ends no lead
// that nobody could take over, and ends one late if lost packets may explain it. Raft's safety rests on no timer.

const (
	// lossyTicks is how much longer a machine may be silent if packets from it have lately been lost. TCP repeats
	// a packet five times in a second at best, and through a full network even ten tries can fail.
	lossyTicks = 8 * electionTicks
	// lonelyTicks is how long a leader that nobody can replace waits for its majority. It then steps down all the same,
	// so that callers are refused, and the machine begins to watch the channels of a group with no leader.
	lonelyTicks = 12 * electionTicks
)

// SetLossy says whether packets to or from another machine have lately been lost.
func (c *Core) SetLossy(machine int, lossy bool) { c.lossy[machine] = lossy }

// allowance is how much longer than usual a machine may be silent.
func (s *raftGroup) allowance(machine int) int {
	if s.core.lossy[machine] && !s.core.stopped[machine] {
		return lossyTicks
	}
	return 0
}

// keepsLead counts who has answered since the last count.
func (s *raftGroup) keepsLead() bool {
	g := s.leadership
	answered := func(machine int) bool { return machine == s.core.Self || g.progressOf(machine).active }
	if s.membership.Majority(answered) {
		g.lonely = 0
		return true
	}
	g.lonely += electionTicks
	mayElect := func(machine int) bool {
		return !answered(machine) && !s.sidelines(machine) && g.lonely > s.allowance(machine)
	}
	return !s.membership.Majority(mayElect) && g.lonely <= lonelyTicks
}

// lonely reports whether this replica leads with no majority that answers.
func (s *raftGroup) lonely() bool { return s.leadership != nil && s.leadership.lonely > 0 }

// lapse is a term whose lead this replica has given up for want of a majority.
type lapse struct {
	term uint64
	// claimedUntil is a tick, from the first rival on.
	claimedUntil int
}

// reclaims reports whether to ignore a pre-vote, because the lead was this replica's until the others fell silent. The peers dial here
// first, and a machine that has stalled has its own leads still. It gives way after a moment, in case it cannot be heard.
func (s *raftGroup) reclaims(theirs position) bool {
	if s.lapse.term != s.term || s.state != preCandidate || s.core.fitness.reluctance() != 0 || s.unsound() || s.log.last().Compare(theirs) < 0 {
		return false
	}
	if s.lapse.claimedUntil == 0 {
		s.lapse.claimedUntil = s.ticks + electionTicks
	}
	return s.ticks < s.lapse.claimedUntil
}
