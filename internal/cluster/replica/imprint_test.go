//go:build unix

package replica_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/group"
)

func TestAGroupDoubtsItsRecordsIfMostOfItsDisksAreCopies(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0, nil)
	var overrides atomic.Uint32
	serve := func() uint32 {
		for _, h := range c.hosts {
			h.Add(shard(0), func(env group.Env) group.App {
				overrides.Store(env.Overrides())
				assert.Zero(t, env.Overrulings(), "a move takes no word of the operator")
				return startDictionary(env)
			})
		}
		c.groups = 1
		c.fill(0, 0, 1)
		c.allSettled()
		c.groups = 0
		return overrides.Load()
	}
	restartCopying := func(machines ...int) uint32 {
		for m := range c.hosts {
			c.stop(m)
		}
		for _, m := range machines {
			copied := t.TempDir()
			require.NoError(t, os.CopyFS(copied, os.DirFS(c.configs[m].Dir)))
			c.configs[m].Dir = copied
		}
		for m := range c.hosts {
			c.start(m)
		}
		era := serve()
		for _, m := range machines {
			eventually(t, "the copy counts as the machine's own", func() bool { return c.hosts[m].OwnsItsDirectory() })
		}
		return era
	}
	require.Zero(t, serve())
	require.Zero(t, restartCopying())
	require.Zero(t, restartCopying(0), "the others have every record")
	require.Zero(t, restartCopying(1), "the first has caught up since")
	two := restartCopying(0, 2)
	require.Positive(t, two)
	require.Equal(t, two, restartCopying())
	three := restartCopying(0, 1, 2)
	require.Greater(t, three, two)

	// An earlier release left no imprint, in its directories or in their backups.
	for _, cfg := range c.configs {
		require.NoError(t, os.Remove(filepath.Join(cfg.Dir, "IMPRINT")))
	}
	require.Greater(t, restartCopying(0, 1, 2), three)
}

// restartAll returns the era that the group goes on in.
func (c *cluster) restartAll(meanwhile func(m int)) uint64 {
	c.fill(0, 0, 1)
	c.allSettled()
	for m := range c.hosts {
		c.stop(m)
	}
	for m := range c.hosts {
		meanwhile(m)
		c.start(m)
	}
	c.fill(0, 0, 1)
	return c.settled(0)[0].Term >> 32
}

func (c *cluster) snapshot() (take, restore func(m int)) {
	kept := []string{c.t.TempDir(), c.t.TempDir(), c.t.TempDir()}
	take = func(m int) { require.NoError(c.t, os.CopyFS(kept[m], os.DirFS(c.configs[m].Dir))) }
	return take, func(m int) {
		// A snapshot of a volume comes back with the imprint that it had.
		c.configs[m].Dir = kept[m]
		dir, err := store.Claim(vfs.Default, kept[m], store.Label{Machine: m, Machines: 3})
		require.NoError(c.t, err)
		require.NoError(c.t, dir.Save("IMPRINT", dir.Imprint()))
		require.NoError(c.t, dir.Close())
	}
}

func TestAGroupDoubtsItsRecordsIfItsHostsRememberMore(t *testing.T) {
	t.Parallel()
	memory := t.TempDir()
	c := newCluster(t, 3, 1, func(cfg *replica.Config) { cfg.Memory = func() (string, error) { return memory, nil } })
	takeFirst, restoreFirst := c.snapshot()
	takeSecond, restoreSecond := c.snapshot()
	require.Zero(t, c.restartAll(takeFirst))
	require.Zero(t, c.restartAll(func(int) {}))
	require.Zero(t, c.restartAll(takeSecond))
	require.Positive(t, c.restartAll(restoreFirst))
	require.Positive(t, c.restartAll(restoreSecond), "its log is longer than the one that last ran, and still old")
}

func TestStartsWithoutTheHostsMemoryHideNoOldDisk(t *testing.T) {
	t.Parallel()
	memory := t.TempDir()
	var lacking error
	c := newCluster(t, 3, 1, func(cfg *replica.Config) { cfg.Memory = func() (string, error) { return memory, lacking } })
	take, restore := c.snapshot()
	require.Zero(t, c.restartAll(take))
	require.Positive(t, c.restartAll(func(m int) {
		restore(m)
		lacking = errors.New("no memory")
		for range 3 { // Each begins a segment.
			c.start(m)
			c.stop(m)
		}
		lacking = nil
	}))
}
