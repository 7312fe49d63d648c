package core

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

var PackRaft = packRaft

// UnpackRaft returns nil for any other kind of packet.
func UnpackRaft(packet []byte) *raftpb.Message {
	m := new(raftpb.Message)
	if packetKind(packet[0]) != raftPacket || proto.Unmarshal(packet[packetHead:], m) != nil {
		return nil
	}
	return m
}

func IsCall(packet []byte) bool { return packetKind(packet[0]) == callPacket }
