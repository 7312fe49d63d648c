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

// SamplePackets returns a packet of each kind for the first group. The Raft one is cut short.
func SamplePackets(body []byte) [][]byte {
	var id GroupID
	return [][]byte{
		append(head(raftPacket, id, 1), 0x08),
		pack(messagePacket, id, &letter{Body: body}),
		pack(callPacket, id, &exchange{Life: 1, Term: 2, ID: 1, Body: body}),
		pack(answerPacket, id, &exchange{ID: 1, Body: body}),
		pack(noticePacket, id, &notice{Term: 2, Floor: 1}),
		pack(behindPacket, id, &behind{Term: 2, Base: position{Term: 2, Index: 9}}),
		pack(pollPacket, id, &question{1}),
		pack(reportPacket, id, &report{Nonce: 1, Term: 2}),
		pack(fetchPacket, id, &fetch{Nonce: 1, Last: position{Term: 2, Index: 1}}),
		pack(piecePacket, id, &piece{Nonce: 1, Entries: []entry{{Term: 2}}, Final: true}),
	}
}
