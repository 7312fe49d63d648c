package core

// The follower's half of replication.

func (s *raftGroup) onAppend(from int, m *raftMessage) {
	end := m.At.Index + uint64(len(m.Entries))
	reply := raftMessage{Kind: appendReply, Term: s.term, At: position{Index: end}}
	switch {
	case m.At.Index < s.applied:
		// Every leader has what is applied here, except after an override. So the leader may skip ahead,
		// but must still send an entry of its own term, for contradicts to judge.
		reply.At.Index = min(s.applied, max(end+1, m.Commit)-1)
		s.promise(from, reply)
	case !s.log.holds(m.At):
		reply.Refused, reply.At.Index, reply.Hint = true, m.At.Index, s.log.seek(m.At)
		s.promise(from, reply)
	default:
		// A late message must not cut off what came after it, which may have been acknowledged.
		after, fresh := m.At.Index, m.Entries
		for len(fresh) > 0 && s.log.holds(position{Term: fresh[0].Term, Index: after + 1}) {
			after, fresh = after+1, fresh[1:]
		}
		if len(fresh) > 0 {
			s.forgo(after, m.Term)
			s.store(after, fresh)
		}
		s.promise(from, reply)
		s.commit(min(m.Commit, end))
	}
}

func (s *raftGroup) onHeartbeat(from int, m *raftMessage) {
	if m.Commit > s.log.lastIndex() {
		// The leader remembers an acknowledgement that this disk does not. Only an override lets such
		// a replica in.
		s.copyFrom(from, goal{source: from})
		return
	}
	s.post(from, raftMessage{Kind: heartbeatReply, Term: s.term})
	s.commit(m.Commit)
}
