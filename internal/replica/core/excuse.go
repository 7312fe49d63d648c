package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Excuse returns the packet that says, for a Core in a long Run, that its replica of a group is busy
// and not dead. It moves only timers, on which no answer rests.
func Excuse(id GroupID) []byte { return appendHead(nil, excusePacket, id) }

func (s *seat) onExcuse(from int) {
	switch s.advance(); {
	case s.node == nil || s.sidelines(from):
	case s.soft.RaftState == raft.StateLeader:
		// Raft refuses this from a machine that is not in the group, which needs no excuse.
		_ = s.node.Step(&raftpb.Message{
			Type: raftpb.MsgHeartbeatResp.Enum(), From: new(raftID(from)), To: new(raftID(s.core.Self)), Term: new(s.term),
		})
		s.stir()
	case s.soft.Lead == raftID(from):
		s.hearLeader()
	}
}
