package replica_test

import (
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
)

// fillable is a disk that says it has 1 MB left while it is low.
type fillable struct {
	vfs.FS
	low *atomic.Bool
}

func (f fillable) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if f.low.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}, nil
}

func TestALowDiskLosesItsLeadsAndASecondStopsNewPayments(t *testing.T) {
	t.Parallel()
	var low [3]atomic.Bool
	c := newCluster(t, 3, 6, func(cfg *replica.Config) { cfg.FS = fillable{vfs.Default, &low[cfg.Self]} })
	c.allSettled()
	short := func(want [3]bool) func() bool {
		return func() bool {
			return want == [3]bool{c.hosts[0].ShortOfSpace(), c.hosts[1].ShortOfSpace(), c.hosts[2].ShortOfSpace()}
		}
	}
	require.True(t, short([3]bool{})())

	low[0].Store(true)
	eventually(t, "the others lead", func() bool {
		for g := range 6 {
			if leader, ok := c.hosts[1].Leader(shard(g)); !ok || leader == 0 {
				return false
			}
		}
		return c.hosts[1].Unfit(0) == "its disk is nearly full"
	})
	require.True(t, short([3]bool{true, false, false})())

	low[1].Store(true)
	eventually(t, "all refuse", short([3]bool{true, true, true}))
	low[1].Store(false)
	eventually(t, "two go on", short([3]bool{true, false, false}))
	c.stop(2)
	eventually(t, "the last sound machine refuses", c.hosts[1].ShortOfSpace)
}

func TestTheLogOfALowDiskEndsItsSegmentsEarly(t *testing.T) {
	t.Parallel()
	var low atomic.Bool
	low.Store(true)
	c := newCluster(t, 1, 1, func(cfg *replica.Config) { cfg.FS, cfg.SegmentBytes = fillable{vfs.Default, &low}, 256<<20 })
	c.allSettled()
	c.fill(0, 0, 1000)
	eventually(t, "the log has under half of the 2 MB that were written", func() bool {
		var bytes int64
		paths, _ := filepath.Glob(filepath.Join(c.configs[0].Dir, "log", "*.log"))
		for _, path := range paths {
			if info, err := vfs.Default.Stat(path); err == nil {
				bytes += info.Size()
			}
		}
		return bytes > 0 && bytes < 1<<20
	})
}
