package core

import (
	"slices"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/cluster/replica/core/rejoin"
	"harborlane.example/spliced/internal/cluster/replica/core/terms"
)

// A replica whose rows are damaged still has a sound log. So it stays in Raft, where the group may need its vote, but runs no
// App, hands over any lead that it wins, and gives nobody its rows. Once every other member has all that it has, it discards
// the group, and comes back by the restart rule like an empty disk. See journal/scrubbing.md.

const (
	// A damaged replica takes no entries for freezeTicks while it asks the others how far they are, and tries again after thawTicks.
	freezeTicks, thawTicks = 20, 100
)

type repair struct {
	// frozenUntil is a tick.
	frozenUntil int
	// discarded keeps the replica empty until Refill.
	discarded bool
	// redundant says that the others had all its entries when it was discarded. It ends when the replica joins.
	redundant bool
}

// damaged reports whether the rows cannot be trusted. It is never true on a single machine, which stops instead.
func (r *replica) damaged() bool {
	return r.raft != nil && (r.data.Damaged() || r.data.Outvoted())
}

// unsound reports whether the rows may be wrong or incomplete. Such a replica votes, but runs no App and is not copied.
func (r *replica) unsound() bool { return r.damaged() || r.lacksHistory() }

func (s *raftGroup) frozen() bool { return s.ticks < s.repair.frozenUntil }

// condition is the machine's, and this replica's own.
func (s *raftGroup) condition() condition {
	c := s.core.fitness.condition()
	c.Unfit = c.Unfit || s.unsound()
	return c
}

// CanSpare reports whether a Discard is likely to succeed soon. It must be repeated, and costs the group nothing.
func (c *Core) CanSpare(id GroupID) bool {
	s := c.group(id).raft
	return s.empty() || s.steady() && s.othersReport(freezeTicks, func(*rejoin.Report) bool { return true })
}

// Discard empties a damaged replica as soon as its group can spare it. It must be repeated until it reports that that is durable.
func (c *Core) Discard(id GroupID) (done bool) {
	s := c.group(id).raft
	if s.replacing || s.erasing {
		return false
	}
	if s.repair.discarded {
		return true
	}
	if s.empty() {
		s.discard(s.repair.redundant)
	} else if s.redundant() {
		s.discard(true)
	}
	return false
}

func (s *raftGroup) empty() bool { return s.state == outside && s.log.lastIndex() == 0 }

// steady reports whether this replica follows a leader with which all the others are in step.
func (s *raftGroup) steady() bool {
	othersBehind := s.news.Term != s.leaderTerm || slices.ContainsFunc(s.news.Behind, func(machine int) bool { return machine != s.core.Self })
	return s.state == following && s.leader != Nobody && !othersBehind && !s.membership.Moving() && s.membership.Sidelined() == Nobody
}

// redundant reports whether every other member has said that it has all of this replica's entries. The replica takes no more
// from when it asks, or in a busy group every answer would be out of date.
func (s *raftGroup) redundant() bool {
	if !s.steady() {
		return false
	}
	if !s.frozen() {
		if until := s.repair.frozenUntil; until != 0 && s.ticks < until+thawTicks {
			return false
		}
		s.repair.frozenUntil = s.ticks + freezeTicks
	}
	frozenFor := s.ticks - (s.repair.frozenUntil - freezeTicks)
	return s.othersReport(frozenFor, func(r *rejoin.Report) bool { return r.Last.Compare(s.log.last()) >= 0 })
}

// othersReport reports whether every other member has said, in the last ticks, that it suffices and can carry the group. It asks them again.
func (s *raftGroup) othersReport(ticks int, suffices func(*rejoin.Report) bool) bool {
	all, self := true, s.core.Self
	for _, machine := range s.membership.Members() {
		if machine == self {
			continue
		}
		r := s.lastReport(machine, ticks)
		// The copy must come from a sound leader. Of two damaged followers, the one with the lower number goes first.
		if r == nil || !r.Joined || r.LacksHistory || !suffices(r) || saysUnsound(r) && (machine == s.leader || machine < self) {
			all = false
		}
		s.question(machine, 0)
	}
	return all
}

// saysUnsound takes any unfit replica for that in a format whose reports cannot tell.
func saysUnsound(r *rejoin.Report) bool {
	return r.Unsound || r.Condition.Unfit && !format.Has(format.UnsoundReports)
}

func (s *raftGroup) discard(redundant bool) {
	s.core.Log.Warn("discarding a damaged replica, to copy it again", "group", s.id)
	s.vacate()
	s.trusted, s.caughtUp, s.founding, s.repair = false, false, false, repair{discarded: true, redundant: redundant}
	nothing := s.data.Replace()
	s.core.background(func() error { return nothing.Write() }, func() {})
	s.replaceState(nothing, position{}, nil, func() {})
}

// Refill has a replica that was discarded copy its group. If the damage is still there, the replica at least votes again.
// It must be repeated until it reports true.
func (c *Core) Refill(id GroupID) (done bool) {
	s := c.group(id).raft
	if !s.repair.discarded || s.replacing {
		return !s.repair.discarded
	}
	s.repair = repair{redundant: s.repair.redundant}
	if !s.damaged() {
		c.Meter.Repairs.Add(1)
	}
	if s.start != nil && s.member() {
		s.poll()
	}
	return true
}

// withholds reports whether a piece rests on the rows of a replica that is unsound.
func (s *raftGroup) withholds(p *piece, f *fetch) bool {
	return s.unsound() && (p.Snapshot || terms.Era(s.log.at(s.applied).Term) > terms.Era(f.Applied.Term))
}
