package core

import (
	"fmt"

	"harborlane.example/spliced/internal/base/codec"
)

type messageKind uint8

const (
	// appendRequest has the entries that follow At, and the leader's Commit.
	appendRequest messageKind = iota + 1
	// appendReply says that the sender has flushed the leader's log up to At.Index. If it is Refused, the
	// sender lacks the entry at that index, and the logs can agree up to Hint at most.
	appendReply
	// heartbeat has a Commit that the leader knows the follower to hold.
	heartbeat
	heartbeatReply
	// A request for a vote has the end of the candidate's log in At. The Term of a pre-vote, and of its
	// grant, is one that has not begun.
	preVoteRequest
	preVoteReply
	voteRequest
	voteReply
	// invitation asks a follower to take over.
	invitation
)

func (k messageKind) isReply() bool {
	return k == appendReply || k == heartbeatReply || k == preVoteReply || k == voteReply
}

func (k messageKind) fromLeader() bool { return k == appendRequest || k == heartbeat }

// raftMessage is what the replicas of a group say to each other in Raft.
type raftMessage struct {
	Kind         messageKind
	Term, Commit uint64
	At, Hint     position
	Refused      bool
	// Invited says that the leader has asked for this election, so that nobody need stand by it.
	Invited bool
	Entries []entry
}

// Walk implements codec.Flat. It reads the entries into the room that Entries has.
func (m *raftMessage) Walk(w *codec.Walker) {
	codec.Number(w, &m.Kind)
	for _, field := range [...]*uint64{&m.Term, &m.Commit, &m.At.Term, &m.At.Index} {
		codec.Number(w, field)
	}
	w.Flags(&m.Refused, &m.Invited)
	if m.Refused {
		codec.Number(w, &m.Hint.Term)
		codec.Number(w, &m.Hint.Index)
	}
	for i := 0; w.More(i < len(m.Entries)); i++ {
		if w.Reading() {
			m.Entries = append(m.Entries, entry{})
		}
		m.Entries[i].walk(w)
	}
}

func (m *raftMessage) appendPacket(data []byte, id GroupID, membership Membership) []byte {
	return membership.AppendTo(codec.Append(appendHead(data, raftPacket, id), m))
}

// unpack leaves the entries' data in body.
func (m *raftMessage) unpack(body []byte) error {
	clear(m.Entries)
	*m = raftMessage{Entries: m.Entries[:0]}
	if err := codec.Borrow(body, m); err != nil {
		return err
	}
	if m.Kind < appendRequest || m.Kind > invitation {
		return fmt.Errorf("unknown kind of message %d", m.Kind)
	}
	return nil
}

func (s *raftGroup) postTo(o *outbox, machine int, m raftMessage) {
	sent := &s.core.sent
	*sent = m
	o.to(machine).add(func(data []byte) []byte { return sent.appendPacket(data, s.id, s.membership) })
	sent.Entries = nil
}

// post sends a message that promises nothing about this disk.
func (s *raftGroup) post(machine int, m raftMessage) { s.postTo(&s.core.outbox, machine, m) }

// promise sends a vote or an acknowledgement, once all that this replica has logged is durable.
func (s *raftGroup) promise(machine int, m raftMessage) {
	if s.writing > 0 {
		s.postTo(&s.core.nextWrite().packets, machine, m)
	} else {
		s.post(machine, m)
	}
}
