package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// WishKind is what a Wish asks for.
type WishKind uint8

// The kinds.
const (
	// MoveSeat gives the seat of From to To. Once it has begun, any leader carries it on.
	MoveSeat WishKind = iota + 1
	// CancelMove calls a move off, unless the newcomer already votes.
	CancelMove
	// MoveLead has the leader hand over to To.
	MoveLead
)

// Wish is advice to a group's leader, who follows it if it is safe and the Crew is still at Epoch.
// No wish can lose a record, however wrong, late or repeated.
type Wish struct {
	Group    GroupID
	Epoch    uint32
	Kind     WishKind
	From, To int
}

// Steer passes a wish to the group's leader. It may be lost.
func (c *Core) Steer(w Wish) {
	r := c.groups[w.Group]
	if r == nil || r.seat == nil || r.leader == Nobody {
		return
	}
	if r.leader == c.Self {
		r.seat.grant(&w)
	} else {
		r.seat.tell(r.leader, wishPacket, &w)
	}
}

func (s *seat) onWish(_ int, w *Wish) error {
	s.grant(w)
	return nil
}

func (s *seat) grant(w *Wish) {
	if s.advance(); !s.settled() || w.Epoch != s.crew.Epoch {
		return
	}
	switch {
	case w.Kind == MoveSeat && s.crew.canMove(w.From, w.To):
		s.core.Log.Info("moving a seat", "group", s.id, "from", w.From, "to", w.To)
		s.change(s.crew.begun(w.From, w.To))
	case w.Kind == CancelMove && s.crew.learning():
		s.core.Log.Info("cancelling a move", "group", s.id, "to", s.crew.In)
		s.change(s.crew.cancelled())
	case w.Kind == MoveLead && s.canInherit(w.To) && !s.conditionOf(w.To).Unfit:
		s.handOver(w.To)
	}
}

// settled reports whether this replica leads, knows every change of Crew that can have been
// committed, and is not handing over.
func (s *seat) settled() bool { return s.reign != nil && s.reign.ready && s.reign.change <= s.applied }

func (s *seat) change(next Crew) {
	step := s.crew.stepTo(next)
	step.Context = next.appendTo(nil)
	s.reign.proposed++
	s.reign.change = s.reign.proposed
	s.check(s.node.ProposeConfChange(step))
}

// steer is the leader's part in a move, at each tick.
func (s *seat) steer() {
	switch g, goal := s.reign, s.crew.Goal(); {
	case g != nil && g.handover != nil:
		s.watchHandover()
	case !s.settled():
	case s.retiring || s.crew.Out == s.core.Self:
		s.handOver(s.bestHeir(s.canInherit))
	case s.core.fitness.ailing() && slices.ContainsFunc(goal[:], s.relieves):
		s.handOver(s.bestHeir(s.relieves))
	case s.crew.Joint:
		s.core.Log.Info("moved a seat", "group", s.id, "from", s.crew.Out, "to", s.crew.In)
		s.change(s.crew.finished())
	case s.crew.Moving() && s.inStep(s.crew.In):
		s.change(s.crew.promoted())
	}
	if s.settled() && !s.crew.Joint {
		s.mindSideline()
	}
}

// matched is the last entry that a member has flushed, as far as this leader knows.
func (s *seat) matched(machine int) (index uint64) {
	s.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == raftID(machine) {
			index = p.Match
		}
	})
	return index
}

// inStep reports whether a member answers this leader, and is less than about a second behind.
func (s *seat) inStep(machine int) bool {
	return machine == s.core.Self || s.ticks < s.contact(machine).heardUntil && s.matched(machine) >= max(s.horizon[0], 1)
}

func (s *seat) canInherit(machine int) bool {
	return machine != s.core.Self && s.crew.votes(machine) && s.inStep(machine)
}

// bestHeir draws among the fittest machines that stay, so that no one of them inherits every group.
func (s *seat) bestHeir(suits func(machine int) bool) int {
	goal, best := s.crew.Goal(), Nobody
	first := int(s.core.rand.Uint64() % Replicas)
	for i := range goal {
		machine := goal[(first+i)%Replicas]
		if suits(machine) && (best == Nobody || s.conditionOf(machine).compare(s.conditionOf(best)) < 0) {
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

func (s *seat) handOver(heir int) {
	if heir == Nobody {
		return
	}
	s.core.Log.Info("handing over", "group", s.id, "to", heir)
	s.reign.ready, s.reign.handover = false, &handover{heir: heir, until: s.ticks + electionTicks}
	s.offerLead()
}

func (s *seat) offerLead() {
	if g := s.reign; g.handover != nil && !g.handover.offered && g.proposed == s.applied {
		g.handover.offered, s.abdicated = true, true
		s.node.TransferLeader(raftID(g.handover.heir))
		s.stir()
	}
}

func (s *seat) watchHandover() {
	if g := s.reign; s.ticks >= g.handover.until && s.node.BasicStatus().LeadTransferee == raft.None {
		g.ready, g.handover = true, nil
		s.schedule()
	}
}

// Retire has this machine give up the lead of a group, and refuse it until the group is added
// again. It reports whether there is nothing more to wait for.
func (c *Core) Retire(id GroupID) (done bool) {
	r := c.groups[id]
	if r == nil || r.seat == nil || r.seat.node == nil {
		return true
	}
	s := r.seat
	if !s.retiring {
		s.retiring, s.abdicated = true, false
	}
	if s.advance(); s.reign == nil {
		return !s.abdicated || s.leader != Nobody // The heir may still need this machine's vote.
	}
	s.steer()
	return s.settled()
}
