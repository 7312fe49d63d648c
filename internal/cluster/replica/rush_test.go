package replica

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/balance"
	"harborlane.example/spliced/internal/cluster/store"
)

func TestARushOutlastsALull(t *testing.T) {
	var r rush
	now := time.Unix(1e9, 0)
	require.False(t, r.observe(now, balance.Vitals{Use: 0.8}))
	require.True(t, r.observe(now, balance.Vitals{Use: 0.9}))
	require.True(t, r.observe(now.Add(rushMemory/2), balance.Vitals{}))
	require.False(t, r.observe(now.Add(rushMemory), balance.Vitals{}))
	require.True(t, r.observe(now.Add(time.Hour), balance.Vitals{Use: 0.5, Lateness: fullLateness}), "others have the cores")
}

// sizedHost has a cluster's default sizes and a large disk, and does not run.
func sizedHost(t *testing.T) *Host {
	h := &Host{cfg: Config{Dir: "data", Machines: make([]string, 3)}}
	require.NoError(t, h.cfg.complete())
	var err error
	h.db, err = store.Open(vfs.NewMem(), "state", 1<<20)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, h.db.Close()) })
	h.space.Store(&Space{Free: 1 << 40})
	return h
}

func TestARushPutsACheckpointOffWithinItsBounds(t *testing.T) {
	h := sizedHost(t)
	for _, c := range []struct {
		rushed                 bool
		unsaved, free, segment int64 // MiB
	}{
		{false, 384, 6144, 1024}, {false, 385, 6144, 256}, {false, 0, 3071, 256},
		{true, 512, 6144, 2048}, {true, 513, 6144, 256}, {true, 0, 6143, 1024}, {true, 385, 6143, 256},
	} {
		h.setRushed(c.rushed)
		h.meter.UnsavedBytes.Store(c.unsaved << 20)
		h.space.Store(&Space{Free: c.free << 20})
		require.Equal(t, c.segment, h.segmentBytes()>>20, c)
	}
}

func TestACheckpointThatMetARushKeepsItsLaterDeadline(t *testing.T) {
	h := sizedHost(t)
	h.saving.Store(&saving{length: h.segmentBytes()})
	h.setRushed(true)
	h.setRushed(false)
	require.Equal(t, h.cfg.RushSegmentBytes, h.saving.Load().length)
	require.Equal(t, h.cfg.RushSegmentBytes, h.segmentBytes())
	h.saving.Store(nil)
	require.Equal(t, h.cfg.LongSegmentBytes, h.segmentBytes())
}
