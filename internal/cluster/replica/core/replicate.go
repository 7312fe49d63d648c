package core

import "slices"

// The leader's half of replication. It allocates nothing.

// progress is what a leader knows of another member's log.
type progress struct {
	machine int
	// match is the last entry that the member is known to have flushed, and next the first to send it.
	match, next uint64
	// probing says that it is not known where the two logs part. The member then gets one message at a
	// time, and paused says that this is not answered yet.
	probing, paused bool
	window          window
	// active says that it has answered since the leader last counted its majority.
	active bool
	// appended and acknowledged say what has passed since a heartbeat was last due.
	appended, acknowledged bool
	// sent is the tick of the last message to it, and answered says that it has spoken since.
	sent     int
	answered bool
}

// maySend reports whether a member may be sent more entries.
func (s *raftGroup) maySend(p *progress) bool {
	return !p.paused && p.window.older+p.window.newer < s.core.windowLimit()
}

// window bounds the bytes that a member has not acknowledged. It counts them in two lots, so that it
// needs no list.
type window struct {
	older, newer int
	olderEnd     uint64 // the last entry of the older lot
}

func (w *window) acknowledge(match, sent uint64) {
	if match == sent {
		*w = window{}
	} else if match >= w.olderEnd {
		*w = window{older: w.newer, olderEnd: sent}
	}
}

// progressOf returns nil for this machine, and for one that is no member.
func (g *leadership) progressOf(machine int) *progress {
	for i := range g.followers {
		if p := &g.followers[i]; p.machine == machine {
			return p
		}
	}
	return nil
}

// listFollowers makes the leader's list fit the membership. Nothing is remembered of one that has left.
func (s *raftGroup) listFollowers() {
	g := s.leadership
	g.followers = slices.DeleteFunc(g.followers, func(p progress) bool { return !s.membership.Has(p.machine) })
	for _, machine := range s.membership.Members() {
		if machine != s.core.Self && g.progressOf(machine) == nil {
			g.followers = append(g.followers, progress{machine: machine, next: s.log.lastIndex() + 1, probing: true})
		}
	}
}

// matched is the last entry that a member has flushed, as far as this leader knows.
func (s *raftGroup) matched(machine int) uint64 {
	if machine == s.core.Self {
		return s.leadership.flushed
	}
	if p := s.leadership.progressOf(machine); p != nil {
		return p.match
	}
	return 0
}

// propose adds the leader's next entry. It is sent at once, so that all three disks flush it together.
func (s *raftGroup) propose(e entry) {
	e.Term = s.term
	s.store(s.log.lastIndex(), []entry{e})
	for i := range s.leadership.followers {
		s.replicate(&s.leadership.followers[i])
	}
}

// replicate sends a member as much of what it lacks as it may have.
func (s *raftGroup) replicate(p *progress) {
	for p.next <= s.log.lastIndex() && s.maySend(p) {
		s.sendAppend(p)
	}
}

// sendAppend sends one message. Even without entries, its answer shows whether any were lost.
func (s *raftGroup) sendAppend(p *progress) {
	if !s.log.covers(p.next - 1) {
		// The follower pulls the state at its own pace. Until it has, it is only probed.
		s.tell(p.machine, behindPacket, &behind{Term: s.term, Base: s.log.base})
		p.probeFrom(s.applied + 1)
		p.paused = true
		return
	}
	m := raftMessage{Kind: appendRequest, Term: s.term, At: s.log.at(p.next - 1), Commit: s.applied}
	size := 0
	if s.maySend(p) {
		m.Entries, size = firstEntries(s.log.after(p.next-1), maxAppendBytes)
	}
	s.post(p.machine, m)
	p.appended, p.sent, p.answered = p.appended || size > 0, s.ticks, false
	if p.probing {
		p.paused = true
	} else {
		p.next += uint64(len(m.Entries))
		p.window.newer += size
	}
}

func (p *progress) probeFrom(next uint64) {
	p.next, p.probing, p.paused, p.window = max(next, p.match+1), true, false, window{}
}

func (s *raftGroup) onAppendReply(p *progress, m *raftMessage) {
	index := m.At.Index
	if m.Refused {
		if index > p.match && (!p.probing || index == p.next-1) { // Others answer what has been dealt with.
			p.probeFrom(min(index, s.log.seek(m.Hint).Index+1))
			s.sendAppend(p)
		}
		return
	}
	p.acknowledged = true
	if index < p.match || index == p.match && !p.probing {
		return
	}
	if p.probing || p.next <= index {
		p.next = index + 1
	}
	p.match, p.probing, p.paused = index, false, false
	p.window.acknowledge(index, p.next-1)
	s.replicate(p)
	s.invite(p.machine)
	s.countCommit()
}

func (s *raftGroup) onHeartbeatReply(p *progress) {
	if p.match < s.log.lastIndex() || p.probing {
		s.sendAppend(p)
	}
}

// countCommit commits what a majority has flushed. The leader's own disk need not be among them.
func (s *raftGroup) countCommit() {
	// An earlier leader's entry can still be overwritten, however many hold it.
	if index := s.membership.Agreed(s.matched); index > s.applied && s.log.at(index).Term == s.term {
		s.commit(index)
	}
}

// tickLeader steps down if it may have been replaced, and otherwise sends the heartbeats that are due.
func (s *raftGroup) tickLeader() {
	g := s.leadership
	s.silence = 0
	if s.ticks >= g.countAt {
		g.countAt = s.ticks + electionTicks
		if !s.keepsLead() {
			s.lapse = lapse{term: s.term}
			s.become(following, s.term, Nobody)
			return
		}
		for i := range g.followers {
			g.followers[i].active = false
		}
	}
	if s.ticks%heartbeatTicks == 0 {
		for i := range g.followers {
			s.beat(&g.followers[i])
		}
	}
	if s.ticks%noticeTicks == 0 {
		s.announce()
	}
	s.steer()
}

func (s *raftGroup) beat(p *progress) {
	// Records and their acknowledgements tell both ends all that a heartbeat would. And one that lacks nothing
	// can do with every other, for as long as it answers them.
	busy := p.appended && p.acknowledged
	idle := p.match == s.log.lastIndex() && p.answered && s.ticks-p.sent <= heartbeatTicks
	if !busy && !idle {
		s.post(p.machine, raftMessage{Kind: heartbeat, Term: s.term, Commit: min(p.match, s.applied)})
		p.sent, p.answered = s.ticks, false
	}
	p.appended, p.acknowledged = false, false
}
