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
