package core

import "harborlane.example/spliced/internal/cluster/replica/core/rejoin"

// The two ends of the fence, which package rejoin describes.

func (s *raftGroup) considerFence() {
	if s.rule().BeginFence() {
		s.core.Log.Info("fencing off earlier terms, to rejoin without every machine", "group", s.id, "term", s.polling.Fence)
		s.ask()
	}
}

// onFence answers the second round, once this replica can no longer act in an earlier term.
func (s *raftGroup) onFence(from int, q *rejoin.Question) {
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
