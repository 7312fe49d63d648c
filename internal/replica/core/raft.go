package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	tickEvery      = 50 * time.Millisecond
	heartbeatTicks = 2
	noticeTicks    = 4
	// A follower stands by a silent leader for leaseTicks. It campaigns after electionTicks and up to
	// jitterTicks more. A leader that hears from nobody for electionTicks steps down.
	leaseTicks    = 16
	electionTicks = 18
	jitterTicks   = 8
	// A pre-vote disturbs nobody, so one that found no majority is repeated soon.
	preVoteTicks = 3
	// A leader takes a member for absent once it has missed a few heartbeats.
	absentTicks = 8
	// A member is sent a window of each group's records ahead of its acknowledgements. All groups catch up at
	// once, and the pulse and the mail wait behind what they send.
	windowBytes = 1 << 20
)

func raftID(machine int) uint64 { return uint64(machine + 1) }

func machineOf(id uint64) int { return int(id) - 1 }

// raftGroup is a replica's part in its Raft group. At most one of node, polling and copying is set, and
// none on a machine that is not in the membership.
type raftGroup struct {
	*replica
	node    *raft.RawNode
	polling *polling
	copying *copying
	// trusted says that the restart rule has been met since this process started.
	trusted bool
	// replacing says that a snapshot is not durable yet, so that no Change may build on it.
	replacing bool
	erasing   bool
	// turn changes whenever the replica leaves what it was doing, and voids the callbacks from before.
	turn    int
	ticks   int
	waited  int // ticks outside Raft
	stirred bool

	membership, newest Membership
	storedEpoch        uint32 // of the membership that is in the log
	// proposed is proposedMembership, for as long as the replica is in Raft.
	proposed Membership
	// waived says that the operator has given the sidelined machine its say again.
	waived bool

	soft     raft.SoftState
	timeout  int // the silence at which it campaigns
	vacancy  vacancy
	contacts []contact
	sources  map[int]*source // by machine

	// retiring says that this machine is about to stop, and abdicated that it has offered the lead.
	retiring, abdicated bool
	// invited says that the last campaign was at a leader's request.
	invited bool

	news    notice    // the leader's last
	horizon [2]uint64 // what was applied at the last two marks, the older first
	written int       // bytes applied since the last tick
	load    int       // bytes a second
}

// contact is what a replica keeps about another machine, beside Raft.
type contact struct {
	probe bool
	// appended and acknowledged say what has passed since a heartbeat was last due.
	appended, acknowledged bool
	heardUntil             int // the tick from which it counts as absent
	// missedFrom is missTicks after its last packet of any kind, and reported the tick of its last report.
	missedFrom, reported int
	report               *report
	// predatesSideline says that it runs a release which could not read a membership that has one.
	predatesSideline bool
}

func (s *raftGroup) contact(machine int) *contact {
	for len(s.contacts) <= machine {
		s.contacts = append(s.contacts, contact{})
	}
	return &s.contacts[machine]
}

// lastReport returns a machine's, unless that is older than some ticks.
func (s *raftGroup) lastReport(machine, ticks int) *report {
	if c := s.contact(machine); s.ticks-c.reported < ticks {
		return c.report
	}
	return nil
}

// join enters Raft, once the log and the term are durable. An eager replica campaigns at once.
func (s *raftGroup) join(eager bool) {
	s.leave()
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        raftID(s.core.Self),
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   storage{s},
		Applied:                   s.applied,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             windowBytes / 4,
		MaxCommittedSizePerReady:  maxBacklogBytes,
		MaxInflightMsgs:           2 * maxBacklogSteps,
		MaxInflightBytes:          windowBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		Logger:                    quiet,
	})
	if err != nil {
		s.core.fail(s.id, err)
		return
	}
	s.node, s.trusted, s.soft, s.waited = node, true, raft.SoftState{}, 0
	s.proposed = s.proposedMembership()
	s.rewind(electionTicks)
	if eager && s.mayLead() {
		s.campaign()
	}
}

// leave stops taking part in Raft, polling or copying.
func (s *raftGroup) leave() {
	s.turn++
	s.node, s.polling, s.copying = nil, nil, nil
	s.depose()
	s.follow(Nobody, 0)
}

func (s *raftGroup) vacate() {
	s.leave()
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

// rewind restarts the election timer.
func (s *raftGroup) rewind(ticks int) {
	s.silence, s.timeout = 0, ticks+int(s.core.rand.Uint64()%jitterTicks)
}

func (s *raftGroup) hearLeader() { s.silence, s.timeout = 0, max(s.timeout, electionTicks) }

func (s *raftGroup) mayLead() bool {
	return s.membership.votes(s.core.Self) && !s.sidelines(s.core.Self)
}

func (s *raftGroup) campaign() {
	s.invited = false
	s.check(s.node.Campaign())
	s.rewind(preVoteTicks)
}

// check takes the result of a call into Raft that cannot fail unless this code is wrong.
func (s *raftGroup) check(err error) {
	if err != nil {
		s.core.fail(s.id, err)
	}
	s.stir()
}

func (s *raftGroup) stir() {
	if !s.stirred {
		s.stirred = true
		s.core.stirred = append(s.core.stirred, s)
	}
}

// tick never passes time to a follower's Raft, whose election jitter no seed controls. The timer
// here stands in for it.
func (s *raftGroup) tick() {
	s.ticks++
	s.measure()
	s.expireSources()
	s.advance()
	s.confess()
	switch {
	case s.node == nil:
		s.tickOutside()
	case s.soft.RaftState == raft.StateLeader:
		s.silence = 0
		s.node.Tick()
		s.stir()
		if s.ticks%noticeTicks == 0 {
			s.announce()
		}
		s.advance()
		s.steer()
	case s.silence >= s.timeout+s.core.fitness.reluctance() && s.mayLead():
		s.campaign()
	case s.silence >= leaseTicks:
		s.check(s.node.ForgetLeader())
	}
}

// propose relies on Raft to copy data.
func (s *raftGroup) propose(data []byte) { s.check(s.node.Propose(data)) }

func (s *raftGroup) onRaft(from int, body []byte) error {
	if s.node == nil {
		return nil
	}
	m, err := unpackRaft(body)
	if err != nil {
		return err
	}
	kind := m.GetType()
	if kind == raftpb.MsgTimeoutNow || kind == raftpb.MsgPreVote {
		s.advance() // The append before it may sideline this machine, or lengthen its log.
	}
	s.invited = s.invited || kind == raftpb.MsgTimeoutNow
	if s.node == nil || s.sidelines(from) && raft.IsResponseMsg(kind) {
		return nil
	}
	if (kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat) && m.GetTerm() >= s.term {
		s.hearLeader()
	}
	if kind == raftpb.MsgHeartbeatResp || kind == raftpb.MsgAppResp {
		s.contact(from).heardUntil = s.ticks + absentTicks
	}
	switch {
	case kind == raftpb.MsgTimeoutNow && (s.retiring || s.sidelines(s.core.Self)):
		return nil
	case kind == raftpb.MsgPreVote && s.precedes(m):
		return nil
	case kind == raftpb.MsgApp && m.GetTerm() >= s.term && s.contradicts(m):
		s.core.fail(s.id, errDiverged)
		return nil
	case kind == raftpb.MsgApp && s.core.unflushed >= maxUnflushed:
		return nil // The leader will send it again.
	case kind == raftpb.MsgHeartbeat && m.GetTerm() >= s.term && m.GetCommit() > s.log.lastIndex():
		// The leader remembers an acknowledgement that this disk does not. Only an override lets such
		// a replica in.
		s.advance()
		s.copyFrom(from, position{})
		return nil
	case kind == raftpb.MsgHeartbeatResp || m.GetReject():
		s.contact(from).probe = true
	case kind == raftpb.MsgAppResp:
		s.contact(from).acknowledged = true
	}
	s.stir()
	return s.node.Step(m)
}

// advance carries out all that Raft has ready.
func (s *raftGroup) advance() {
	for s.node != nil && s.core.err == nil && s.node.HasReady() {
		ready := s.node.Ready()
		before := s.term
		if ready.HardState != nil {
			s.term = ready.GetTerm()
		}
		// First of all, or another leader's entries could open this one's gate.
		if ready.SoftState != nil || s.term != before {
			s.changeRole(ready.SoftState)
		}
		for _, m := range ready.Messages {
			switch m.GetType() {
			case raftpb.MsgStorageAppend:
				s.store(m, s.term != before)
			case raftpb.MsgStorageApply:
				s.applyTo(m.Entries[len(m.Entries)-1].GetIndex())
				s.check(s.node.Step(m.Responses[0]))
			default:
				s.transmit(m)
			}
		}
		s.adopt()
		if s.leadership != nil {
			s.leadership.release()
			s.offerLead()
		}
	}
	s.stirred = false
}

func (s *raftGroup) changeRole(soft *raft.SoftState) {
	if soft != nil {
		s.soft = *soft
	}
	if s.soft.Lead != raft.None || s.term != s.leaderTerm && s.soft.RaftState != raft.StatePreCandidate {
		s.rewind(electionTicks)
	}
	leading := s.soft.RaftState == raft.StateLeader
	if s.leadership != nil && (!leading || s.leadership.term != s.term) {
		s.core.Log.Info("no longer leading", "group", s.id, "term", s.term)
		s.depose()
	}
	if !leading {
		s.follow(machineOf(s.soft.Lead), s.term)
	} else if s.leadership == nil {
		s.core.Log.Info("leading", "group", s.id, "term", s.term)
		s.lead()
		s.announce()
	}
}

// store writes what Raft wants stored, and holds every vote and acknowledgement until the flush.
//
// Raft itself is told at once that the entries are in storage. That lets a leader apply what both
// followers have flushed while its own disk is still busy.
func (s *raftGroup) store(m *raftpb.Message, newTerm bool) {
	if len(m.Entries) > 0 {
		s.append(m.Entries[0].GetIndex()-1, m.Entries, s.applied)
		if s.proposed.Epoch > s.membership.Epoch || slices.ContainsFunc(m.Entries, changesMembership) {
			s.proposed = s.proposedMembership()
		}
	} else if newTerm {
		s.append(s.log.lastIndex(), nil, s.applied)
	}
	for _, response := range m.Responses {
		to := machineOf(response.GetTo())
		switch {
		case response.GetType() == raftpb.MsgStorageAppendResp:
			s.check(s.node.Step(response))
		case to == s.core.Self:
			s.whenFlushed(s.still(func() { s.check(s.node.Step(response)) }))
		case s.writing > 0:
			s.post(&s.core.nextWrite().packets, response)
		default:
			s.post(&s.core.outbox, response)
		}
	}
}

func (s *raftGroup) transmit(m *raftpb.Message) {
	to := machineOf(m.GetTo())
	switch m.GetType() {
	case raftpb.MsgSnap:
		// The follower pulls the state at its own pace. Until it has, Raft just keeps probing.
		s.tell(to, behindPacket, &behind{Term: m.GetTerm(), Base: s.log.base})
		s.node.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
		return
	case raftpb.MsgApp:
		// Raft announces every commit with an empty append, which doubles the traffic. No follower
		// is in a hurry to know, so only those that probe for a lost message are sent.
		c := s.contact(to)
		if len(m.Entries) == 0 && !c.probe {
			return
		}
		// Raft repeats a probe at every heartbeat, for as long as the member's disk keeps it from answering.
		if c.probe && len(m.Entries) > 1 && s.progress(to).State == tracker.StateProbe {
			m.Entries = m.Entries[:1]
		}
		c.probe, c.appended = false, c.appended || len(m.Entries) > 0
	case raftpb.MsgHeartbeat:
		// Records and their acknowledgements have told both ends all that this would.
		c := s.contact(to)
		needless := c.appended && c.acknowledged
		c.appended, c.acknowledged = false, false
		if needless {
			return
		}
	}
	s.post(&s.core.outbox, m)
}
