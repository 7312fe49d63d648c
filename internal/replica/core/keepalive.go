package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Keepalive returns the packet that says, for a Core in a long Run, that its replica of a group is busy
// and not dead. It moves only timers, on which no answer rests.
func Keepalive(id GroupID) []byte { return appendHead(nil, keepalivePacket, id) }

func (s *raftGroup) onKeepalive(from int) {
	s.advance()
	switch {
	case s.node == nil || s.sidelines(from):
	case s.soft.RaftState == raft.StateLeader:
		// Raft refuses this from a machine that is not in the group, which need not be kept alive.
		_ = s.node.Step(&raftpb.Message{
			Type: raftpb.MsgHeartbeatResp.Enum(), From: new(raftID(from)), To: new(raftID(s.core.Self)), Term: new(s.term),
		})
		s.stir()
	case s.soft.Lead == raftID(from):
		s.hearLeader()
	}
}
