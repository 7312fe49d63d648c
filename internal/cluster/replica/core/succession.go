package core

import "slices"

// A leader's heartbeats come from its worker, which may be busy, so Raft's timers are long. A machine
// that has died as a whole is noticed much sooner, by its pulse. Its followers then ask each other for
// a pre-vote at once, which only one that misses the leader too will answer. The rest is an ordinary
// election, so a false alarm can cost time and nothing else.

// vacancy is a term whose leader's machine has fallen silent.
type vacancy struct {
	leader int
	term   uint64
	since  int // the tick at which it was noticed
}

// successionTicks is how long each heir of a group of more than three has before the next campaigns too. The first cannot
// keep the others from a majority by itself, so they would split the vote.
const successionTicks = 2

// Heirs returns the other voters than the leader. If it dies, the first takes over unless its log is the
// shorter. A founder's groups take turns, so that each of their followers inherits as many.
func (c Membership) Heirs(id GroupID, leader, founders int) []int {
	heirs := slices.DeleteFunc(c.Voters.List(), func(machine int) bool { return machine == leader })
	turn := int(id.Index) / founders
	if c.Voters.Len() == MinReplicas {
		turn += turn / 2 // The turns go 0, 1, 1, 0, because every other group may have other followers.
	}
	first := turn % len(heirs)
	return slices.Concat(heirs[first:], heirs[:first])
}

// Miss says that another machine has no pulse. It should be repeated every tick or so while that lasts.
func (c *Core) Miss(machine int) {
	for _, r := range c.ticking {
		if !r.isAway() { // It leads, and so misses no leader.
			r.raft.miss(machine)
		}
	}
}

func (s *raftGroup) miss(machine int) {
	if s.state == outside || machine == s.core.Self {
		return
	}
	if s.leader == machine {
		s.vacancy = vacancy{machine, s.term, s.ticks}
		s.forgetLeader()
	}
	if s.vacancy.leader == machine && s.succeeds() && s.hasTurn() {
		s.campaign()
	}
}

// hasTurn reports whether the heirs before this one have had their time.
func (s *raftGroup) hasTurn() bool {
	if s.membership.Voters.Len() == MinReplicas {
		return true
	}
	place := slices.Index(s.membership.Heirs(s.id, s.vacancy.leader, s.core.Machines), s.core.Self)
	return s.ticks-s.vacancy.since >= place*successionTicks
}

// succeeds reports whether this replica is after the place of a leader that it misses.
func (s *raftGroup) succeeds() bool {
	return s.vacancy.term == s.term && s.leader == Nobody && s.mayLead() && s.core.fitness.reluctance() == 0
}

// precedes reports whether to ignore a pre-vote, because this replica is first in line and its log is as
// good. If each heir granted the other's, they would split the vote. It gives way once Raft's own
// timer would have run out, in case it cannot be heard.
func (s *raftGroup) precedes(theirs position) bool {
	if !s.succeeds() || s.silentTicks(s.vacancy.leader) > electionTicks {
		return false
	}
	heirs := s.membership.Heirs(s.id, s.vacancy.leader, s.core.Machines)
	return heirs[0] == s.core.Self && s.log.last().compare(theirs) >= 0
}
