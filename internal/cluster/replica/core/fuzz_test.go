package core_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/cluster/replica/core"
)

// A leader and a follower each get the packet. Neither may stop, and the group must go on.
func FuzzPacketBody(f *testing.F) {
	for _, packet := range core.SamplePackets(codec.Pack(&read{})) {
		f.Add(packet)
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		if _, ok := core.PacketGroup(packet); ok && (core.UnpackRaft(packet) != nil || core.ChangesMembership(packet)) {
			t.Skip("A well-formed message of Raft or Membership is believed, since machines do not lie")
		}
		w := running(t, 1, 1)
		for _, m := range w.machines[:2] {
			m.life.core.Log = slog.New(slog.DiscardHandler) // The world allows no errors in the log.
			w.deliver(2, m.number, packet)
		}
		w.run(100*time.Millisecond, nil)
		require.True(t, w.run(10*time.Second, w.call(w.machines[1], w.groups[0], &write{1})))
	})
}
