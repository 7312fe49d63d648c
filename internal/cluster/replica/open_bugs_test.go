package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/lab/disk"
	"harborlane.example/spliced/internal/lab/openbugs"
)

// missedSnapshots confirms a record that only two machines have, cuts their power, and restores their snapshots from just before it.
// It counts those that pass for current. Unless the marks have time to follow, their flushes are held, so that the last second does not depend on the clock.
func missedSnapshots(t *testing.T, marksFollow bool) (missed int) {
	mount := func(root string) *disk.Disk {
		d, err := disk.Mount(root)
		require.NoError(t, err)
		return d
	}
	snapshot := func(d *disk.Disk) disk.Image {
		image, err := d.Snapshot()
		require.NoError(t, err)
		return image
	}
	stateDir := t.TempDir() + "/state"
	state := mount(stateDir)
	var data []*disk.Disk
	c := newCluster(t, 3, 1, func(cfg *replica.Config) {
		data = append(data, mount(cfg.Dir))
		cfg.FS, cfg.StateDir, cfg.StateFS = data[cfg.Self], stateDir, state
	})
	c.fill(0, 0, 1)
	c.allSettled()
	c.stop(2)

	state.Hang(true)
	defer state.Hang(false)
	snapshots := []disk.Image{snapshot(data[0]), snapshot(data[1])}
	c.fill(0, 1, 2)
	marks := snapshot(state)
	state.Hang(false)
	c.stop(0)
	c.stop(1)
	if marksFollow {
		marks = snapshot(state)
	}

	require.NoError(t, marks.Restore(stateDir))
	for m, image := range snapshots {
		cfg := &c.configs[m]
		cfg.FS, cfg.StateFS = nil, nil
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
