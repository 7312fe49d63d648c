//go:build unix

package replica_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/replica"
	"harborlane.example/spliced/internal/store"
)

func TestAGroupDoubtsItsRecordsIfMostOfItsDisksAreCopies(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0, nil)
	var overrides atomic.Uint32
	serve := func() uint32 {
		for _, h := range c.hosts {
			h.Add(shard(0), func(env group.Env) group.App {
				overrides.Store(env.Overrides())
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

func TestAGroupDoubtsItsRecordsIfItsHostsRememberMore(t *testing.T) {
	t.Parallel()
	memory := t.TempDir()
	c := newCluster(t, 3, 1, func(cfg *replica.Config) { cfg.Memory = func() (string, error) { return memory, nil } })
	// restart returns the era that the group goes on in.
	restart := func(meanwhile func(m int)) uint64 {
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
	snapshot := func() (take, restore func(m int)) {
		kept := []string{t.TempDir(), t.TempDir(), t.TempDir()}
		take = func(m int) { require.NoError(t, os.CopyFS(kept[m], os.DirFS(c.configs[m].Dir))) }
		return take, func(m int) {
			// A snapshot of a volume comes back with the imprint that it had.
			c.configs[m].Dir = kept[m]
			dir, err := store.Claim(vfs.Default, kept[m], store.Label{Machine: m, Machines: 3})
			require.NoError(t, err)
			require.NoError(t, dir.Save("IMPRINT", dir.Imprint()))
			require.NoError(t, dir.Close())
		}
	}
	takeFirst, restoreFirst := snapshot()
	takeSecond, restoreSecond := snapshot()
	require.Zero(t, restart(takeFirst))
	require.Zero(t, restart(func(int) {}))
	require.Zero(t, restart(takeSecond))
	require.Positive(t, restart(restoreFirst))
	require.Positive(t, restart(restoreSecond), "its log is longer than the one that last ran, and still old")
}
