package core

import "slices"

// Elections are Raft's, with pre-votes. A replica that has a leader answers no candidate, unless that
// leader has invited it. A vote is not stored, only its term: see join.

func (s *raftGroup) mayLead() bool {
	return s.membership.Votes(s.core.Self) && !s.sidelines(s.core.Self) && !s.benched()
}

// rewind restarts the election timer.
func (s *raftGroup) rewind(ticks int) {
	s.silence, s.timeout = 0, ticks+int(s.core.rand.Uint64()%jitterTicks)
}

// awaitElection restarts the timer for a term that has no leader yet.
func (s *raftGroup) awaitElection() {
	s.rewind(electionTicks)
	s.timeout <<= min(s.fruitless, mostDoublings)
	s.fruitless++
}

func (s *raftGroup) hearLeader() { s.silence, s.timeout = 0, max(s.timeout, electionTicks) }

// forgetLeader frees a follower to vote for another.
func (s *raftGroup) forgetLeader() {
	if s.state == following {
		s.become(following, s.term, Nobody)
	}
}

// campaign asks whether this replica would be elected, which changes no term.
func (s *raftGroup) campaign() {
	s.invited = false
	s.rewind(preVoteTicks)
	s.become(preCandidate, s.term, Nobody)
	s.requestVotes(preVoteRequest, s.term+1)
}

func (s *raftGroup) stand() {
	s.become(candidate, s.term+1, Nobody)
	s.vote, s.stood = s.core.Self, s.ticks
	s.requestVotes(voteRequest, s.term)
}

func (s *raftGroup) onInvitation() {
	if s.state == following && s.mayLead() && !s.retiring && !s.unsound() {
		s.invited = true
		s.stand()
	}
}

func (s *raftGroup) requestVotes(kind messageKind, term uint64) {
	s.supporters = s.supporters[:0]
	s.askVoters(kind, term)
	state := s.state
	s.whenFlushed(s.still(func() { s.countVote(s.core.Self, state, term) }))
}

// askVoters asks for a vote only once the term is on this disk. A voter whose disk goes back learns it from there.
func (s *raftGroup) askVoters(kind messageKind, term uint64) {
	send := s.post
	if kind == voteRequest {
		send = s.promise
	}
	for _, machine := range s.membership.Members() {
		if machine != s.core.Self && s.membership.Votes(machine) {
			send(machine, raftMessage{Kind: kind, Term: term, At: s.log.last(), Invited: s.invited})
		}
	}
}

// outranks reports whether to ignore a rival's pre-vote after a term without a leader. Two that are far apart would
// otherwise each grant the other's, and split the vote again. Where the two are no majority, only the rival may be able to win.
func (s *raftGroup) outranks(rival int, theirs position) bool {
	twoSuffice := s.membership.Voters.Len() == MinReplicas && !s.membership.Joint
	return s.fruitless > 0 && s.state == preCandidate && twoSuffice && s.core.Self < rival && s.log.last().Compare(theirs) >= 0
}

// onVoteRequest answers for a vote or a pre-vote.
func (s *raftGroup) onVoteRequest(from int, m *raftMessage, reply messageKind) {
	free := m.Term > s.term || m.Term == s.term && (s.vote == from || s.vote == Nobody && s.leader == Nobody)
	if !free || m.At.Compare(s.log.last()) < 0 {
		s.promise(from, raftMessage{Kind: reply, Term: s.term, Refused: true})
		return
	}
	if reply == voteReply {
		s.vote = from
	} else {
		s.grantPreVote(from, m)
	}
	s.promise(from, raftMessage{Kind: reply, Term: m.Term})
}

func (s *raftGroup) grantPreVote(rival int, m *raftMessage) {
	if s.term+1 < m.Term {
		// The fence relies on this: no term begins until a majority has flushed the one before.
		s.become(following, m.Term-1, Nobody)
	}
	if s.membership.Voters.Len() == MinReplicas {
		return
	}
	// Where many votes are needed, two candidates at once usually both fail. So the rival gets a moment to itself.
	s.timeout = max(s.timeout, s.silence+preVoteTicks)
	if s.state == preCandidate && (rival < s.core.Self || m.At.Compare(s.log.last()) > 0) {
		s.become(following, s.term, Nobody)
	}
}

// countVote takes a machine's support for a term, if this replica is still in the state that asked for it.
func (s *raftGroup) countVote(from int, state raftState, term uint64) {
	sought := s.term
	if state == preCandidate {
		sought++
	}
	if s.state != state || term != sought || slices.Contains(s.supporters, from) {
		return
	}
	s.supporters = append(s.supporters, from)
	if !s.membership.Majority(func(machine int) bool { return slices.Contains(s.supporters, machine) }) {
		return
	}
	if state == preCandidate {
		s.stand()
		return
	}
	s.state, s.fruitless = leading, 0
	s.rewind(electionTicks)
	s.core.Log.Info("leading", "group", s.id, "term", s.term)
	s.lead()
	s.leadership.countAt = s.ticks + electionTicks + s.ticks - s.stood // The first answers may take as long as the votes did.
	s.listFollowers()
	s.announce()
	s.propose(entry{Data: s.firstRecord()}) // Its commit is that of all earlier leaders' entries.
}
