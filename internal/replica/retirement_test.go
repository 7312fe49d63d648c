package replica_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/replica"
)

// replaceFounders backs up the three, has three added machines take their place, and stores a key that the backups lack.
func (c *cluster) replaceFounders() (backups []string) {
	c.fill(0, 0, 1)
	c.allSettled()
	backups = []string{c.t.TempDir(), c.t.TempDir(), c.t.TempDir()}
	for m, backup := range backups {
		c.stop(m)
		require.NoError(c.t, os.CopyFS(backup, os.DirFS(c.configs[m].Dir)))
		c.start(m)
		c.allSettled()
	}
	for range 3 {
		c.add(1)
	}
	for m := range backups {
		require.NoError(c.t, c.hosts[2].DrainMember(c.t.Context(), m))
	}
	c.even(5)
	c.fill(3, 1, 2)
	return backups
}

func TestADrainedMachineDoesNotStartOnAnOldDiskWhileItsHostRemembers(t *testing.T) {
	t.Parallel()
	memory := t.TempDir()
	c := newCluster(t, 3, 1, func(cfg *replica.Config) { cfg.Memory = func() (string, error) { return memory, nil } })
	backups := c.replaceFounders()
	mark := func(m int) string {
		word, err := c.configs[m].LastWordPath()
		require.NoError(t, err)
		return word + ".drained"
	}
	for m, backup := range backups {
		eventually(t, "it knows that it holds nothing", func() bool { _, err := os.Stat(mark(m)); return err == nil })
		c.stop(m)
		c.start(m) // Its own disk still does.
		c.stop(m)
		c.configs[m].Dir = backup
		for range 2 {
			require.ErrorContains(t, c.tryStart(m), "delete "+mark(m))
		}
	}
	require.NotEmpty(t, call(t, c.hosts[3], shard(0), &get{Key: number(1)}))

	// The backups are all that is left.
	for m := range backups {
		c.stop(3 + m)
		require.NoError(t, os.Remove(mark(m)))
	}
	for m := range backups {
		c.start(m)
	}
	require.NotEmpty(t, call(t, c.hosts[0], shard(0), &get{Key: number(0)}))
}
