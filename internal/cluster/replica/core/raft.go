package core

import (
	"slices"

	"harborlane.example/spliced/internal/cluster/replica/core/rejoin"
)

const (
	tickEvery      = rejoin.Tick
	heartbeatTicks = 2
	noticeTicks    = 4
	// A follower stands by a silent leader for leaseTicks. It campaigns after electionTicks and up to
	// jitterTicks more. A leader that hears from nobody for electionTicks steps down.
	leaseTicks    = 16
	electionTicks = 18
	jitterTicks   = 8
	// Each term that ends with no leader doubles that time, up to mostDoublings times, since a vote waits for a flush.
	mostDoublings = 4
	// A pre-vote disturbs nobody, so one that found no majority is repeated soon.
	preVoteTicks = 3
	// A leader takes a member for absent once it has missed a few heartbeats.
	absentTicks = 8
)

// raftState is a replica's place in Raft.
type raftState uint8

const (
	outside raftState = iota
	following
	preCandidate
	candidate
	leading
)

// raftGroup is a replica's part in its Raft group. It is in Raft, polling or copying, or none of these, as
// on a machine that is not in the membership.
//
// Each input takes effect at once, and an entry is applied as soon as it is known to be committed. Only
// what speaks for the disk waits: see promise and onFlushed.
type raftGroup struct {
	*replica
	state   raftState
	polling *rejoin.Poll
	copying *copying
	// interrupted is a copy whose source fell silent. The next goes on from it, if it can.
	interrupted *copying
	override    *rejoin.Override
	// trusted says that the restart rule has been met since this process started.
	trusted bool
	// caughtUp is like trusted, but lasts through a later poll.
	caughtUp bool
	// addedLater and founding are set by AddLater and Found.
	addedLater, founding bool
	// replacing says that a snapshot is not durable yet, so that no Change may build on it.
	replacing bool
	erasing   bool
	// turn changes whenever the replica leaves what it was doing, and voids the callbacks from before.
	turn   int
	waited int // ticks outside Raft

	membership, newest Membership
	storedEpoch        uint32 // of the membership that is in the log
	// unfinished is the joint membership of a move whose end only this replica may know of.
	unfinished *Membership
	// proposed is proposedMembership, for as long as the replica is in Raft.
	proposed Membership
	waiver   waiver
	ordered  int // the tick at which the waiver was
	inTouch  touch
	// benchedUntil is a tick: see abandon.go.
	benchedUntil int
	repair       repair
	comparison   comparison
	backfill     backfill

	vote       int   // in this term
	supporters []int // of its campaign
	timeout    int   // the silence at which it campaigns
	stood      int   // the tick at which it last did
	fruitless  int   // the terms that have begun since it knew a leader
	vacancy    vacancy
	lapse      lapse
	contacts   []contact
	sources    map[int]*source // by machine

	// retiring says that this machine is about to stop, and abdicated that it has offered the lead.
	retiring, abdicated bool
	// invited says that the last campaign was at a leader's request.
	invited bool

	news       notice    // the leader's last
	lastNotice notice    // from any machine
	horizon    [2]uint64 // what was applied at the last two marks, the older first
	written    int       // bytes applied since the last tick
	load       int       // bytes a second
}

// contact is what a replica keeps about another machine, beside Raft.
type contact struct {
	heardUntil int // the tick from which it counts as absent
	// missedFrom is missTicks after its last packet that counts, and reported the tick of its last report.
	missedFrom, reported int
	report               *rejoin.Report
	witness              witness
}

func (s *raftGroup) contact(machine int) *contact {
	for len(s.contacts) <= machine {
		s.contacts = append(s.contacts, contact{})
	}
	return &s.contacts[machine]
}

// lastReport returns a machine's, unless that is older than some ticks.
func (s *raftGroup) lastReport(machine, ticks int) *rejoin.Report {
	if c := s.contact(machine); s.ticks-c.reported < ticks {
		return c.report
	}
	return nil
}

// join enters Raft, once the log and the term are durable. An eager replica campaigns at once.
func (s *raftGroup) join(eager bool) {
	s.leave()
	if s.core.Joining != nil {
		s.core.Joining()
	}
	// This term's vote may have been cast before, so it counts as spent.
	s.state, s.vote, s.trusted, s.waited = following, s.core.Self, true, 0
	s.proposed, s.override, s.fruitless = s.proposedMembership(), nil, 0
	s.caughtUp, s.repair.redundant = true, false
	s.rewind(electionTicks)
	s.noteIntact()
	if s.lacksHistory() { // The leader must know that before it takes this replica to be in step.
		s.reportToAll()
	}
	if eager && s.mayLead() {
		s.campaign()
	}
}

// leave stops taking part in Raft, polling or copying.
func (s *raftGroup) leave() {
	s.turn++
	s.state, s.polling = outside, nil
	s.endCopy()
	s.depose()
	s.follow(Nobody, 0)
}

func (s *raftGroup) vacate() {
	s.leave()
	s.interrupted, s.override = nil, nil
	for machine := range s.sources {
		s.closeSource(machine)
	}
}

// still wraps a callback, so that it runs only if the replica has not moved on.
func (s *raftGroup) still(then func()) func() {
	turn := s.turn
	return func() {
		if s.turn == turn {
			then()
		}
	}
}

func (s *raftGroup) tick() {
	s.ticks++
	s.measure()
	s.tickSources()
	s.tickBackfill()
	s.tickVerdict()
	s.reportHealth()
	if s.state != outside {
		s.seekProof()
		s.storeTouch()
		s.activateWaiver()
	}
	switch {
	case s.state == outside:
		s.tickOutside()
	case s.state == leading:
		s.tickLeader()
	case s.silence < s.allowance(s.leader):
	case s.silence >= s.timeout+s.core.fitness.reluctance() && s.mayLead():
		s.campaign()
	case s.state == candidate && s.silence%electionTicks == 0:
		s.askVoters(voteRequest, s.term) // The wait is a long one, and a request may have been lost.
	case s.silence >= leaseTicks:
		s.forgetLeader()
	}
}

// become moves to a state in this term or a later one. A leadership never outlasts that.
func (s *raftGroup) become(state raftState, term uint64, leader int) {
	if state == s.state && term == s.term && leader == s.leader {
		return
	}
	if s.leadership != nil {
		s.core.Log.Info("no longer leading", "group", s.id, "term", term)
		s.depose()
	}
	if leader != Nobody {
		s.fruitless = 0
		s.rewind(electionTicks)
	} else if term != s.term {
		s.awaitElection()
	}
	if term != s.term {
		s.term, s.vote = term, Nobody
		s.append(s.log.lastIndex(), nil, s.applied)
	}
	s.state = state
	s.follow(leader, term)
}

func (s *raftGroup) onRaft(from int, body []byte) error {
	if s.state == outside {
		return nil
	}
	m := &s.core.received
	if err := m.unpack(body); err != nil {
		return err
	}
	if m.Kind.isReply() || m.Kind.fromLeader() {
		s.noteHeard(from)
	}
	s.useWaiver(from)
	if s.heeds(from, m) && s.reconcileTerm(from, m) {
		s.step(from, m)
	}
	return nil
}

// heeds reports whether a message is to be acted on at all.
func (s *raftGroup) heeds(from int, m *raftMessage) bool {
	switch {
	case m.Kind.isReply():
		return !s.sidelines(from)
	case m.Kind == preVoteRequest && (s.precedes(m.At) || s.reclaims(m.At) || m.Term == s.term+1 && s.outranks(from, m.At)):
		return false
	case m.Kind == preVoteRequest || m.Kind == voteRequest:
		return m.Term <= s.term || s.leader == Nobody || m.Invited
	}
	return true
}

// reconcileTerm follows a message into a later term, or tells a sender that is behind. It reports whether
// the message still counts.
func (s *raftGroup) reconcileTerm(from int, m *raftMessage) bool {
	switch {
	case m.Kind == preVoteRequest || m.Kind == preVoteReply && !m.Refused: // Their term has not begun.
	case m.Term < s.term:
		if m.Kind.fromLeader() {
			s.post(from, raftMessage{Kind: heartbeatReply, Term: s.term})
		}
		return false
	case m.Kind.fromLeader():
		s.become(following, m.Term, from)
		s.hearLeader()
	case m.Term > s.term:
		s.become(following, m.Term, Nobody)
	}
	return true
}

func (s *raftGroup) step(from int, m *raftMessage) {
	switch m.Kind {
	case appendRequest:
		if s.contradicts(m) {
			s.core.fail(s.id, errDiverged)
		} else if !s.core.overloaded() && !s.frozen() { // Otherwise the leader will send it again.
			s.onAppend(from, m)
		}
	case heartbeat:
		s.onHeartbeat(from, m)
	case appendReply, heartbeatReply:
		s.contact(from).heardUntil = s.ticks + absentTicks
		if p := s.hearFollower(from); p != nil && m.Kind == appendReply {
			s.onAppendReply(p, m)
		} else if p != nil {
			s.onHeartbeatReply(p)
		}
	case preVoteRequest:
		s.onVoteRequest(from, m, preVoteReply)
	case voteRequest:
		s.onVoteRequest(from, m, voteReply)
	case preVoteReply:
		if !m.Refused {
			s.countVote(from, preCandidate, m.Term)
		}
	case voteReply:
		if !m.Refused {
			s.countVote(from, candidate, m.Term)
		}
	case invitation:
		s.onInvitation()
	}
}

// hearFollower counts a member as alive, and returns its progress if this replica leads.
func (s *raftGroup) hearFollower(machine int) *progress {
	if s.leadership == nil {
		return nil
	}
	p := s.leadership.progressOf(machine)
	if p != nil {
		p.active, p.answered = true, true
	}
	return p
}

// store puts entries in place of all that follow an index.
func (s *raftGroup) store(after uint64, entries []entry) {
	s.append(after, entries, s.applied)
	if s.proposed.Epoch > s.membership.Epoch || slices.ContainsFunc(entries, entry.changesMembership) {
		s.proposed = s.proposedMembership()
	}
}

// commit acts on the entries up to an index. One of them may end this replica's part in the group.
func (s *raftGroup) commit(index uint64) {
	if index <= s.applied {
		return
	}
	if s.waiver != waiverUsed {
		s.waiver = noWaiver // The group can do without it.
	}
	s.applyTo(index)
	s.adopt()
	if s.leadership != nil {
		s.leadership.release()
		s.offerLead()
	}
}
