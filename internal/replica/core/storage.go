package core

import (
	"io"
	"log"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// quiet silences Raft, except for its panics. The replica reports changes of role in its own words.
var quiet = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// storage shows a replica's log to Raft.
type storage struct{ s *raftGroup }

// InitialState spends this term's vote on the replica itself, since it may have been cast before.
func (st storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	s := st.s
	return &raftpb.HardState{Term: new(s.term), Vote: new(raftID(s.core.Self)), Commit: new(s.applied)}, s.membership.confState(), nil
}

func (st storage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if _, err := st.Term(low - 1); err != nil {
		return nil, err
	}
	entries := st.s.log.after(low - 1)[:high-low]
	return slices.Clone(entries[:leading(entries, maxSize)]), nil
}

func (st storage) Term(index uint64) (uint64, error) {
	switch l := &st.s.log; {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index > l.lastIndex():
		return 0, raft.ErrUnavailable
	default:
		return l.at(index).Term, nil
	}
}

func (st storage) FirstIndex() (uint64, error) { return st.s.log.base.Index + 1, nil }

func (st storage) LastIndex() (uint64, error) { return st.s.log.lastIndex(), nil }

// Snapshot holds no data, and is never sent: see raftGroup.transmit.
func (st storage) Snapshot() (*raftpb.Snapshot, error) {
	at := st.s.log.at(st.s.applied)
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{ConfState: st.s.membership.confState(), Index: &at.Index, Term: &at.Term}}, nil
}
