package replica_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/freshness"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/lab/disk"
	"harborlane.example/spliced/internal/money/recovery"
)

func (c *cluster) copyOf(dir string) string {
	copied := c.t.TempDir()
	require.NoError(c.t, os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

func TestASingleMachineReportsWhatItsMarkShows(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, marked(t))
	cfg := &c.configs[0]
	restart := func(meanwhile func()) recovery.Disk {
		c.fill(0, 0, 1)
		c.stop(0)
		meanwhile()
		c.start(0)
		return c.hosts[0].Disk()
	}
	var backup string
	sound := c.hosts[0].Disk()
	require.Zero(t, sound.Rollback)
	require.Equal(t, sound, restart(func() { backup = c.copyOf(cfg.Dir) }))

	unmarked := restart(func() { require.NoError(t, os.Remove(cfg.MarkPath())) })
	require.Zero(t, unmarked.Rollback)
	require.NotEqual(t, sound.Imprint, unmarked.Imprint)
	require.Equal(t, unmarked, restart(func() {}))

	stale := restart(func() { cfg.Dir = backup })
	require.NotZero(t, stale.Rollback)
	require.Equal(t, stale, restart(func() {}))
}

func TestACopyTakesOverTheMarkOnlyOnceItHasServed(t *testing.T) {
	t.Parallel()
	for _, serves := range []string{"neither", "the copy", "the original"} {
		c := newCluster(t, 1, 1, marked(t))
		cfg := &c.configs[0]
		c.fill(0, 0, 1)
		c.stop(0)
		original, copied := cfg.Dir, c.copyOf(cfg.Dir)
		isStale := func(dir string, serve bool) bool {
			cfg.Dir = dir
			c.start(0)
			defer c.stop(0)
			if serve {
				c.fill(0, 0, 1)
			}
			return c.hosts[0].Disk().Rollback != 0
		}
		require.False(t, isStale(copied, serves == "the copy"), serves)
		require.Equal(t, serves == "the copy", isStale(original, serves == "the original"), serves)
		require.Equal(t, serves == "the original", isStale(copied, false), serves)
	}
}

func TestAMovedDirectoryThatHasNotServedCanBePutBackAfterAStaleOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, marked(t))
	cfg := &c.configs[0]
	var copies []string
	for range 2 {
		c.fill(0, 0, 1)
		c.stop(0)
		copies = append(copies, c.copyOf(cfg.Dir))
		if len(copies) == 1 {
			c.start(0)
		}
	}
	old, moved := copies[0], copies[1]
	for i, dir := range []string{moved, old, old, moved} {
		cfg.Dir = dir
		c.start(0)
		require.Equal(t, dir == old, c.hosts[0].Disk().Rollback != 0, i)
		c.stop(0)
	}
}

func TestAStaleMachineCountsAsBadOnlyUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, marked(t))
	backups := c.backUpFounders()
	restore := func(machines ...int) {
		for m := range c.hosts {
			c.stop(m)
		}
		for _, m := range machines {
			c.configs[m].Dir = c.copyOf(backups[m])
		}
		c.restartFounders()
	}
	for m := range backups {
		restore(m)
		c.allSettled()
		require.NoError(t, c.hosts[m].AcceptDisk())
		eventually(t, "it has noted that it caught up", c.hosts[m].OwnsItsDirectory)
		require.Zero(t, c.settled(m)[0].Term>>32, "no record can have been lost")
	}
	current := []string{c.configs[0].Dir, c.configs[1].Dir}
	restore(0, 1)
	c.waitsFor(2, "old or empty disks")

	c.configs[0].Dir, c.configs[1].Dir = current[0], current[1]
	c.restartFounders()
	require.Zero(t, c.settled(2)[0].Term>>44, "with the right disks put back, nothing counts as stale")
}

func TestAStateDirectoryThatHangsHoldsUpNoCluster(t *testing.T) {
	t.Parallel()
	state := t.TempDir() + "/state"
	root, err := disk.Mount(state)
	require.NoError(t, err)
	c := newCluster(t, 3, 1, func(cfg *replica.Config) { cfg.StateDir, cfg.StateFS = state, root })
	root.Hang(true)
	defer root.Hang(false)
	c.fill(0, 0, 50)
	c.allSettled()
	c.stop(0) // Its wait for the mark gives the others time to hang too.
	c.fill(1, 50, 100)
	c.check(1, 100)
}

func TestAClustersMarkOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	state := t.TempDir() + "/state"
	root, err := disk.Mount(state)
	require.NoError(t, err)
	c := newCluster(t, 3, 1, func(cfg *replica.Config) { cfg.StateDir, cfg.StateFS = state, root })
	afterCut := func() string {
		image, err := root.Snapshot()
		require.NoError(t, err)
		cfg := c.configs[0]
		cfg.StateDir = image.Dir
		mark, err := os.ReadFile(cfg.MarkPath())
		require.NoError(t, err)
		return string(mark)
	}
	before := afterCut()
	require.NotEmpty(t, before)
	c.fill(0, 0, 1)
	eventually(t, "the mark follows the log without a stop", func() bool { return afterCut() != before })
}

// withFounders runs all of a stopped cluster's machines on other settings for a while, and then on their own.
func (c *cluster) withFounders(change func(*replica.Config), meanwhile func()) {
	own := slices.Clone(c.configs)
	for m := range c.hosts {
		c.stop(m)
	}
	for m := range c.configs {
		change(&c.configs[m])
	}
	c.restartFounders()
	meanwhile()
	for m := range c.configs {
		c.configs[m].Dir, c.configs[m].StateDir = own[m].Dir, own[m].StateDir
	}
	c.restartFounders()
}

func TestStartsOnEmptyMountsLeaveTheRealDisksCurrent(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, marked(t))
	mounts := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	for round := range 2 {
		c.fill(0, round, round+1)
		c.withFounders(func(cfg *replica.Config) { cfg.Dir = mounts[cfg.Self] }, func() { c.waitsFor(0, "old or empty disks") })
		require.Zero(t, c.settled(0)[0].Term>>32)
	}
}

func TestATrialWithItsOwnStateDirectoryLeavesTheOriginalCurrent(t *testing.T) {
	t.Parallel()
	memory := t.TempDir()
	c := newCluster(t, 3, 1, func(cfg *replica.Config) {
		marked(t)(cfg)
		cfg.Memory = func() (string, error) { return memory, nil }
	})
	c.fill(0, 0, 1)
	c.allSettled()
	trial := t.TempDir()
	for round := range 2 {
		c.withFounders(func(cfg *replica.Config) {
			cfg.Dir, cfg.StateDir = c.copyOf(cfg.Dir), trial
			if round > 0 { // The second copy meets the first one's marks.
				require.NoError(t, freshness.DeclareStale(cfg.Dir))
			}
		}, c.allSettled)
		require.Zero(t, c.settled(0)[0].Term>>44)
		c.fill(0, 0, 1)
		c.allSettled()
	}
}

func TestAFounderWithoutTheControlGroupFoundsOnlyOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 2, marked(t))
	require.True(t, c.hosts[3].Founding())
	eventually(t, "it has an entry", func() bool { return c.hosts[3].Status()[1].Applied > 0 })
	require.NoError(t, c.hosts[3].Checkpoint())
	c.stop(3)
	c.start(3)
	require.False(t, c.hosts[3].Founding())
}

func TestARequestToOneMachineOfACopyMakesEveryOriginalStale(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, marked(t))
	c.fill(0, 0, 1)
	c.allSettled()
	c.withFounders(func(cfg *replica.Config) { cfg.Dir = c.copyOf(cfg.Dir) }, func() {
		c.fill(0, 1, 2)
		for _, h := range c.hosts {
			eventually(t, "it has heard of the request", h.Serving)
		}
	})
	require.NotZero(t, c.settled(0)[0].Term>>44)
}

// moveAfterRehearsal moves a cluster to hosts where a copy has run, so that each machine asks its operator.
func (c *cluster) moveAfterRehearsal(state string) {
	for m := range c.hosts {
		c.stop(m)
	}
	for m := range c.hosts {
		cfg := &c.configs[m]
		cfg.Dir, cfg.StateDir = c.copyOf(cfg.Dir), state
		require.ErrorIs(c.t, c.tryStart(m), freshness.ErrUndecided, "machine %d", m)
		require.NoError(c.t, freshness.DeclareCurrent(cfg.Dir))
	}
	c.restartFounders()
}

func TestAnEmptyDiskThatJoinsARehearsalHasNotServed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, marked(t))
	c.fill(0, 0, 1)
	c.allSettled()
	spare := t.TempDir()
	c.withFounders(func(cfg *replica.Config) {
		cfg.Dir, cfg.StateDir = c.copyOf(cfg.Dir), spare
		require.NoError(t, freshness.DeclareStale(cfg.Dir))
		if cfg.Self == 2 {
			cfg.Dir = t.TempDir()
		}
	}, c.allSettled)
	c.moveAfterRehearsal(spare)
	require.Zero(t, c.settled(0)[0].Term>>44)
}

func TestAnOldDiskWhoseRecordsAreAllInACheckpointIsStale(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1, marked(t))
	c.fill(0, 0, 1)
	c.allSettled()
	c.stop(2)
	c.wipe(2) // It is then no founder, so an empty disk would be no surprise.
	c.start(2)
	c.allSettled()
	for m := range c.hosts {
		c.stop(m)
	}
	c.start(2)
	require.NoError(t, c.hosts[2].Checkpoint())
	c.stop(2)
	backup := c.copyOf(c.configs[2].Dir)
	c.restartFounders()
	c.fill(2, 1, 2)
	c.stop(2)
	c.configs[2].Dir = backup
	c.start(2)
	require.True(t, c.hosts[2].StartedStale())
}
