package replica_test

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/lab/disk"
	"harborlane.example/spliced/internal/lab/openbugs"
)

// missedSnapshots confirms a record that only two machines have, cuts their power, and restores their snapshots from just before it.
// It counts those that pass for current. Unless the marks have time to follow, their writes are held, so that the last second does not depend on the clock.
func missedSnapshots(t *testing.T, marksFollow bool) (missed int) {
	var held sync.RWMutex
	state := vfs.NewCrashableMem()
	stateFS := errorfs.Wrap(state, errorfs.InjectorFunc(func(errorfs.Op) error {
		held.RLock()
		defer held.RUnlock()
		return nil
	}))
	var disks []*disk.Disk
	c := newCluster(t, 3, 1, func(cfg *replica.Config) {
		d, err := disk.Mount(cfg.Dir)
		require.NoError(t, err)
		disks = append(disks, d)
		cfg.FS, cfg.StateDir, cfg.StateFS = d, "/state", stateFS
	})
	c.fill(0, 0, 1)
	c.allSettled()
	c.stop(2)

	var snapshots []disk.Image
	afterCut := func() *vfs.MemFS {
		held.Lock()
		defer held.Unlock()
		for _, d := range disks[:2] {
			image, err := d.Snapshot()
			require.NoError(t, err)
			snapshots = append(snapshots, image)
		}
		c.fill(0, 1, 2)
		return state.CrashClone(vfs.CrashCloneCfg{})
	}()
	c.stop(0)
	c.stop(1)
	if marksFollow {
		afterCut = state.CrashClone(vfs.CrashCloneCfg{})
	}

	for m, image := range snapshots {
		cfg := &c.configs[m]
		cfg.FS, cfg.StateFS = nil, afterCut
		require.NoError(t, image.Restore(cfg.Dir))
		if c.start(m); !c.hosts[m].Displaces() {
			missed++
		}
		c.stop(m)
	}
	return missed
}

func TestOpenBugTwoSnapshotsOfTheLastSecondPassForCurrent(t *testing.T) {
	t.Parallel()
	require.Zero(t, missedSnapshots(t, true), "marks that have followed the log know both for stale")
	openbugs.Expect(t, "unlisted-19", missedSnapshots(t, false) == 0, "a snapshot that lacks a confirmed record is stale on its own host")
}
