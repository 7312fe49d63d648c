package core

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/cluster/replica/core/terms"
)

// WishKind is what a Wish asks for.
type WishKind uint8

// The kinds.
const (
	// MoveReplica moves the replica on From to To. Once it has begun, any leader carries it on.
	// If From is Nobody the group gains a replica, and if To is Nobody it loses one.
	MoveReplica WishKind = iota + 1
	// CancelMove calls a move off, unless the newcomer already votes.
	CancelMove
	// MoveLead has the leader hand over to To.
	MoveLead
)

// Wish is advice to a group's leader, who follows it if it is safe and the membership is still at Epoch.
// No wish can lose a record, however wrong, late or repeated.
type Wish struct {
	Group GroupID  `cbor:"1,keyasint"`
	Epoch uint32   `cbor:"2,keyasint"`
	Kind  WishKind `cbor:"3,keyasint"`
	From  int      `cbor:"4,keyasint"`
	To    int      `cbor:"5,keyasint"`
	// Slow says that a lead is to move because From is slower than the others.
	Slow bool `cbor:"6,keyasint"`
}

// Steer passes a wish to the group's leader. It may be lost.
func (c *Core) Steer(w Wish) {
	r := c.groups[w.Group]
	if r == nil || r.raft == nil || r.leader == Nobody {
		return
	}
	if r.leader == c.Self {
		r.whenBack(func() { r.raft.grant(&w) })
	} else {
		r.raft.tell(r.leader, wishPacket, &w)
	}
}

func (s *raftGroup) onWish(_ int, w *Wish) error {
	s.grant(w)
	return nil
}

func (s *raftGroup) grant(w *Wish) {
	if !s.settled() || w.Epoch != s.membership.Epoch {
		return
	}
	switch {
	case w.Kind == MoveReplica && s.membership.CanMove(w.From, w.To) && (w.To != Nobody || s.canDrop(w.From)):
		s.core.Log.Info("moving a replica", "group", s.id, "from", w.From, "to", w.To)
		s.change(s.membership.Begun(w.From, w.To))
	case w.Kind == CancelMove && s.membership.Learning():
		s.core.Log.Info("cancelling a move", "group", s.id, "to", s.membership.In)
		s.change(s.membership.Cancelled())
	case w.Kind == MoveLead && s.canInherit(w.To) && !s.conditionOf(w.To).Unfit:
		s.handOver(w.To)
		if w.Slow {
			s.core.Meter.SlowHandovers.Add(1)
		}
	}
}

// canDrop reports whether most of the other voters are full copies. A removal cannot be cancelled, and needs their majority from its first entry.
func (s *raftGroup) canDrop(machine int) bool {
	rest := s.membership.Voters.Replace(machine, Nobody)
	return len(slices.DeleteFunc(rest.List(), func(voter int) bool { return !s.isFullCopy(voter) })) >= rest.Majority()
}

// settled reports whether this replica leads, knows every change of membership that can have been
// committed, and is not handing over.
func (s *raftGroup) settled() bool {
	return s.leadership != nil && s.leadership.ready && s.leadership.change <= s.applied
}

func (s *raftGroup) change(next Membership) {
	s.leadership.proposed++
	s.leadership.change = s.leadership.proposed
	s.propose(entry{Membership: next.AppendTo(nil)})
}

// steer is the leader's part in a move, at each tick.
func (s *raftGroup) steer() {
	switch g, goal := s.leadership, s.membership.Goal(); {
	case g != nil && g.handover != nil:
		s.watchHandover()
	case !s.settled():
	case s.retiring || s.membership.Out == s.core.Self || s.unsound():
		s.handOver(s.bestHeir(s.canInherit))
	case s.core.fitness.ailing() && slices.ContainsFunc(goal.List(), s.relieves):
		s.handOver(s.bestHeir(s.relieves))
	case s.membership != s.membership.Renewed(terms.Era(s.term)):
		// A machine with no replica may remember a change that was lost, and would ignore the next.
		s.change(s.membership.Renewed(terms.Era(s.term)))
	case s.membership.Joint:
		s.core.Log.Info("moved a replica", "group", s.id, "from", s.membership.Out, "to", s.membership.In)
		s.change(s.membership.Finished())
	case s.membership.Moving() && goal.Len() > MinReplicas && s.membership.Sidelined() != Nobody:
		s.change(s.membership.Cancelled()) // A sideline holds only among three.
	case s.membership.Moving() && s.inStep(s.membership.In):
		s.change(s.membership.Promoted())
	}
	if s.settled() && !s.membership.Joint {
		s.mindSideline()
	}
}

// inStep reports whether a member answers this leader, and is less than about a second behind.
func (s *raftGroup) inStep(machine int) bool {
	return machine == s.core.Self || s.ticks < s.contact(machine).heardUntil && s.matched(machine) >= max(s.horizon[0], 1)
}

func (s *raftGroup) canInherit(machine int) bool {
	return machine != s.core.Self && s.membership.Votes(machine) && s.isFullCopy(machine)
}

// bestHeir draws among the fittest machines that stay, so that no one of them inherits every group.
func (s *raftGroup) bestHeir(suits func(machine int) bool) int {
	goal, best := s.membership.Goal().List(), Nobody
	first := int(s.core.rand.Uint64() % uint64(len(goal)))
	for i := range goal {
		machine := goal[(first+i)%len(goal)]
		if suits(machine) && (best == Nobody || compareConditions(s.conditionOf(machine), s.conditionOf(best)) < 0) {
			best = machine
		}
	}
	return best
}

// handover is a leader's wait to be replaced. Its App gets no Step meanwhile, so that all it has
// done passes the gate.
type handover struct {
	heir    int
	until   int // the tick at which it gives up
	offered bool
}

func (s *raftGroup) handOver(heir int) {
	if heir == Nobody {
		return
	}
	s.core.Log.Info("handing over", "group", s.id, "to", heir)
	s.core.Meter.Handovers.Add(1)
	s.leadership.ready, s.leadership.handover = false, &handover{heir: heir, until: s.handoverDeadline()}
	s.offerLead()
}

// handoverDeadline allows for a flush under way and the next, on the slowest disk that is needed for a majority.
// The round trip is not known, so the rest doubles with each handover that has run out of time.
func (s *raftGroup) handoverDeadline() int {
	wait := s.membership.Agreed(func(machine int) uint64 {
		switch {
		case machine == s.core.Self:
			return uint64(s.core.fitness.condition().DiskWait)
		case s.ticks < s.contact(machine).heardUntil:
			return uint64(s.conditionOf(machine).DiskWait)
		}
		return uint64(HungAfter)
	})
	return s.ticks + electionTicks<<min(s.leadership.overruns, mostDoublings) + int(2*min(time.Duration(wait), HungAfter)/tickEvery)
}

func (s *raftGroup) offerLead() {
	if g := s.leadership; g.handover != nil && !g.handover.offered && g.proposed == s.applied {
		g.handover.offered, g.handover.until, s.abdicated = true, s.handoverDeadline(), true
		s.invite(g.handover.heir)
	}
}

// invite has a member campaign, if it is the heir and has the whole log.
func (s *raftGroup) invite(machine int) {
	if h := s.leadership.handover; h != nil && h.offered && h.heir == machine && s.matched(machine) == s.log.lastIndex() {
		s.post(machine, raftMessage{Kind: invitation, Term: s.term})
	}
}

func (s *raftGroup) watchHandover() {
	if g := s.leadership; s.ticks >= g.handover.until {
		g.ready, g.handover = true, nil
		g.overruns++
		s.schedule()
	}
}

// Retire has this machine give up the lead of a group, and refuse it until the group is added
// again. It reports whether there is nothing more to wait for.
func (c *Core) Retire(id GroupID) (done bool) {
	r := c.groups[id]
	if r == nil || r.raft == nil || r.raft.state == outside {
		return true
	}
	s := r.raft
	if !s.retiring {
		s.retiring, s.abdicated = true, false
	}
	if s.leadership == nil {
		return !s.abdicated || s.leader != Nobody // The heir may still need this machine's vote.
	}
	s.steer()
	return s.settled()
}
