package core

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzPacketGroup(f *testing.F) {
	f.Add(pack(noticePacket, GroupID{7, 3}, &notice{Term: 1, Floor: 2}))
	f.Fuzz(func(t *testing.T, packet []byte) {
		if id, ok := PacketGroup(packet); ok {
			require.Equal(t, packet[:packetHead], appendHead(nil, packetKind(packet[0]), id))
		}
	})
}

func TestOnlyRecordsAndCopiesWaitOnAFullLink(t *testing.T) {
	for kind := appendRequest; kind <= invitation; kind++ {
		packet := (&raftMessage{Kind: kind}).appendPacket(nil, GroupID{}, FirstMembership(GroupID{}, 3))
		require.Equal(t, kind != appendRequest, Prompt(packet), "kind %d", kind)
		require.False(t, Bulk(packet))
	}
	copied := pack(piecePacket, GroupID{}, new(piece))
	require.True(t, Bulk(copied) && !Prompt(copied))
	require.True(t, Prompt(Keepalive(GroupID{})))
	require.False(t, Prompt(nil) || Bulk(nil) || Prompt(appendHead(nil, raftPacket, GroupID{})))
}
