package core

import (
	"go.etcd.io/raft/v3/raftpb"

	"harborlane.example/spliced/internal/codec"
)

// raftMessage is what travels of one of Raft's. Protobuf would allocate each number, and copy each entry
// out of its packet.
type raftMessage struct {
	Type                                               raftpb.MessageType
	To, From, Term, LogTerm, Index, Commit, RejectHint uint64
	Reject                                             bool
	Context                                            []byte
	// Entries follow Index.
	Entries []entry
}

// Walk implements codec.Flat.
func (m *raftMessage) Walk(w *codec.Walker) {
	codec.Number(w, &m.Type)
	for _, field := range [...]*uint64{&m.To, &m.From, &m.Term, &m.LogTerm, &m.Index, &m.Commit, &m.RejectHint} {
		codec.Number(w, field)
	}
	w.Flags(&m.Reject)
	codec.Bytes(w, &m.Context)
	codec.List(w, &m.Entries, (*entry).walk)
}

// appendPacket fills in f, which is only a place to work, and appends the packet that carries m.
func (f *raftMessage) appendPacket(data []byte, id GroupID, membership Membership, m *raftpb.Message) []byte {
	*f = raftMessage{
		Type: m.GetType(), To: m.GetTo(), From: m.GetFrom(), Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(),
		Commit: m.GetCommit(), RejectHint: m.GetRejectHint(), Reject: m.GetReject(), Context: m.Context,
		Entries: appendPlain(f.Entries[:0], m.Entries),
	}
	data = membership.appendTo(codec.Append(appendHead(data, raftPacket, id), f))
	clear(f.Entries)
	return data
}

func (s *raftGroup) post(o *outbox, m *raftpb.Message) {
	o.to(machineOf(m.GetTo())).add(func(data []byte) []byte { return s.core.raftMessage.appendPacket(data, s.id, s.membership, m) })
}

// unpackRaft leaves the entries' data in body, which must never change.
func unpackRaft(body []byte) (*raftpb.Message, error) {
	both := new(struct {
		fields  raftMessage
		message raftpb.Message
	})
	f, m := &both.fields, &both.message
	if err := codec.Borrow(body, f); err != nil {
		return nil, err
	}
	m.Type, m.To, m.From, m.Term, m.LogTerm, m.Index = &f.Type, &f.To, &f.From, &f.Term, &f.LogTerm, &f.Index
	m.Commit, m.RejectHint, m.Reject, m.Context = &f.Commit, &f.RejectHint, &f.Reject, f.Context
	m.Entries = numbered(f.Index, f.Entries)
	return m, nil
}
