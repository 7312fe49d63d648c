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

// Heirs returns the other voters than the leader. If it dies, the first takes over, by way of another if its log is the
// shorter. A founder's groups take turns, so that each of their followers inherits as many.
// Those in the leader's zone come last, since they may die with it. zones has each machine's, or is nil.
func Heirs(c Membership, id GroupID, leader, founders int, zones []string) []int {
	var far, near []int
	for _, machine := range c.Voters.List() {
		switch {
		case machine == leader:
		case SameZone(zones, machine, leader):
			near = append(near, machine)
		default:
			far = append(far, machine)
		}
	}
	turn := int(id.Index) / founders
	if c.Voters.Len() == MinReplicas {
		turn += turn / 2 // The turns go 0, 1, 1, 0, because every other group may have other followers.
	}
	first := turn % max(len(far), 1)
	return slices.Concat(far[first:], far[:first], near)
}

// SameZone reports whether two machines are known to share a zone.
func SameZone(zones []string, a, b int) bool {
	return max(a, b) < len(zones) && zones[a] != "" && zones[a] == zones[b]
}

// SetZones takes each machine's zone, by number. That affects only the order of the heirs.
func (c *Core) SetZones(zones []string) { c.zones = zones }

// placeInLine is this replica's among the heirs of the leader that it misses.
func (s *raftGroup) placeInLine() int {
	return slices.Index(Heirs(s.membership, s.id, s.vacancy.leader, s.core.Machines, s.core.zones), s.core.Self)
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
	return s.ticks-s.vacancy.since >= s.placeInLine()*successionTicks
}

// succeeds reports whether this replica is after the place of a leader that it misses.
func (s *raftGroup) succeeds() bool {
	return s.vacancy.term == s.term && s.leader == Nobody && s.mayLead() && s.core.fitness.reluctance() == 0
}

// passOn has a successor give the group to an earlier heir, before it loads. A machine that dies in mid-turn leaves one follower
// with the longest log of all its groups. That one would load them all, and redirect all their peers, who dial the first heir.
func (s *raftGroup) passOn() {
	if s.invited || s.vacancy.term+1 != s.term || s.vacancy.term == 0 || s.membership.Moving() {
		return
	}
	for _, heir := range Heirs(s.membership, s.id, s.vacancy.leader, s.core.Machines, s.core.zones) {
		if heir == s.core.Self {
			return
		} else if s.canInherit(heir) && compareConditions(s.conditionOf(heir), condition{}) == 0 {
			s.handOver(heir)
			return
		}
	}
}

// precedes reports whether to ignore a pre-vote, because this replica is first in line and its log is as
// good. If each heir granted the other's, they would split the vote. It gives way once Raft's own
// timer would have run out, in case it cannot be heard.
func (s *raftGroup) precedes(theirs position) bool {
	if !s.succeeds() || s.silentTicks(s.vacancy.leader) > electionTicks {
		return false
	}
	return s.placeInLine() == 0 && s.log.last().Compare(theirs) >= 0
}
