package core

import (
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/cluster/replica/core/rejoin"
)

// A replica that has started polls the other members, until package rejoin lets it into Raft.

const (
	pollTicks = 2
	// A wait is logged when it has lasted this long, and again at every multiple.
	complainTicks = 200
)

func (s *raftGroup) poll() {
	s.leave()
	s.trusted, s.polling = false, rejoin.NewPoll(s.core.rand.Uint64(), s.term)
	s.ask()
}

func (s *raftGroup) ask() {
	for _, machine := range s.membership.Members() {
		if machine != s.core.Self {
			s.tell(machine, pollPacket, &rejoin.Question{Nonce: s.polling.Nonce, Lineage: s.core.lineage(), Fence: s.polling.Fence})
		}
	}
}

func (s *raftGroup) question(machine int, nonce uint64) {
	s.tell(machine, pollPacket, &rejoin.Question{Nonce: nonce, Lineage: s.core.lineage()})
}

func (s *raftGroup) questionOthers() {
	for _, machine := range s.membership.Members() {
		if machine != s.core.Self {
			s.question(machine, 0)
		}
	}
}

func (s *raftGroup) report(nonce uint64) *rejoin.Report {
	return &rejoin.Report{
		Nonce: nonce, Term: s.term, Last: s.log.last(), Blank: s.blank(),
		Copied: s.core.Copied && !s.fresh(), Stale: s.core.Stale && !s.caughtUp && !s.fresh(),
		Floor: s.floor, Joined: s.trusted, Led: s.leader != Nobody, Settled: s.settled(), Condition: s.condition(),
		Retiring: s.retiring, Heard: s.heard(), DoubtsSideline: s.doubtsSideline(), Lineage: s.core.lineage(),
		Overridden: s.override != nil, LacksHistory: s.lacksHistory(), Unsound: s.unsound() && format.Has(format.UnsoundReports),
		Discarded: s.repair.redundant && format.Has(format.DiscardReports),
	}
}

// blank reports whether the disk was found empty, and has not been filled. A fence gives it a term, and nothing else.
func (s *raftGroup) blank() bool { return !s.founder() && !s.caughtUp && s.log.lastIndex() == 0 }

func (s *raftGroup) onQuestion(from int, q *rejoin.Question) error {
	s.contact(from).witness.meet(q.Lineage)
	if q.Fence != 0 && s.member() && s.membership.Has(from) {
		s.onFence(from, q)
		return nil
	}
	s.core.questions = append(s.core.questions, func() { s.whenBack(func() { s.answer(from, q) }) })
	return nil
}

func (s *raftGroup) answer(asker int, q *rejoin.Question) {
	s.checkTouch()
	r, w := s.report(q.Nonce), s.contact(asker).witness
	if r.Vouches = w.proved && w.lineage == q.Lineage; s.membership.Sidelined() != Nobody {
		r.Vouches = s.inTouch.kept
	}
	s.tell(asker, reportPacket, r)
}

func (s *raftGroup) onReport(from int, r *rejoin.Report) error {
	c := s.contact(from)
	c.report, c.reported = r, s.ticks
	s.witnessReport(from, r)
	if s.polling != nil && s.polling.Take(from, r) {
		s.override.Reported(from)
		s.decide()
	}
	return nil
}

// rule is for a replica that is polling.
func (s *raftGroup) rule() *rejoin.Rule {
	c := s.core
	rule := &rejoin.Rule{
		Poll: s.polling, Self: c.Self, Membership: s.membership, Own: s.report(s.polling.Nonce), Override: s.override,
		Reach: c.reach, Earlier: c.Earlier, Known: c.known, Remembered: c.Remembered, Drained: c.Drained, CaughtUp: s.caughtUp,
	}
	if w := c.lastWord; w != nil && w.Intact(s.id.Index) {
		rule.Intact, rule.InTouch = true, w.OutOfTouch(s.id.Index, c.now) < aloneAfter
	}
	return rule
}

// decide ends the poll, if the rule allows.
func (s *raftGroup) decide() {
	if s.replacing || s.repair.discarded {
		return
	}
	d, ok := s.rule().Decide()
	if !ok {
		return
	}
	s.logDecision(d)
	s.inTouch.kept = true
	if d.Overruled {
		s.waive()
	}
	if d.Source != s.core.Self {
		s.copyFrom(d.RowsFrom, goal{source: d.Source, atLeast: d.Best, term: d.Term, eager: s.eager(d.Led), unlabels: d.Unlabels})
		return
	}
	s.leave()
	s.term = d.Term
	s.append(s.log.lastIndex(), nil, s.applied)
	s.whenFlushed(s.still(func() { s.join(s.eager(d.Led)) }))
}

func (s *raftGroup) logDecision(d rejoin.Decision) {
	switch d.Without {
	case Nobody:
	case s.membership.Sidelined():
		s.core.Log.Info("going on without a sidelined machine", "group", s.id, "machine", d.Without)
	default:
		s.core.Log.Info("going on without a silent machine, on an intact disk", "group", s.id, "machine", d.Without)
	}
	if d.Doubtful != nil {
		s.core.Log.Warn("several machines have started on copied or empty disks, or on files that an upgrade cannot tell from a copy; if those are old, confirmed records are lost",
			"group", s.id, "machines", d.Doubtful)
	}
}

// eager spreads the leaders when a cluster starts, and leaves a running group alone.
func (s *raftGroup) eager(led bool) bool {
	return !led && Home(s.membership, s.id, s.core.Machines) == s.core.Self && !s.core.fitness.ailing()
}

func (s *raftGroup) tickOutside() {
	if s.silence > 2*electionTicks {
		s.follow(Nobody, 0)
	}
	if !s.member() {
		return
	}
	s.waited++
	if s.waited%complainTicks == 0 && !s.mayNeverBegin() {
		s.core.Log.Warn("a group is waiting", "group", s.id, "reason", s.waiting())
	}
	if p := s.polling; p != nil {
		p.Ticks++
		if p.Ticks%pollTicks == 0 {
			s.ask()
		}
		s.considerFence()
		s.decide()
	} else if s.copying != nil {
		s.tickCopy()
	}
}
