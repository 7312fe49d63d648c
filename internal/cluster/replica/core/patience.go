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
