package replica_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
)

func (c *cluster) backUpFounders() (backups []string) {
	c.fill(0, 0, 1)
	c.allSettled()
	backups = []string{c.t.TempDir(), c.t.TempDir(), c.t.TempDir()}
	for m, backup := range backups {
		c.stop(m)
		require.NoError(c.t, os.CopyFS(backup, os.DirFS(c.configs[m].Dir)))
		c.start(m)
		c.allSettled()
	}
	return backups
}

// replaceFounders backs up the three, has three added machines take their place, and stores a key that the backups lack.
func (c *cluster) replaceFounders() (backups []string) {
	backups = c.backUpFounders()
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

func (c *cluster) mark(m int) string {
	word, err := c.configs[m].LastWordPath()
	require.NoError(c.t, err)
	return word + ".drained"
}

func (c *cluster) stopRetired(m int) {
	eventually(c.t, "it has marked its drain", func() bool { _, err := os.Stat(c.mark(m)); return err == nil })
	c.stop(m)
}

func TestADrainedMachineDoesNotStartOnAnOldDiskWhileItsHostRemembers(t *testing.T) {
	t.Parallel()
	memory := t.TempDir()
	c := newCluster(t, 3, 1, func(cfg *replica.Config) { cfg.Memory = func() (string, error) { return memory, nil } })
	backups := c.replaceFounders()
	for m, backup := range backups {
		c.stopRetired(m)
		c.start(m) // Its own disk still does.
		c.stop(m)
		c.configs[m].Dir = backup
		for range 2 {
			require.ErrorContains(t, c.tryStart(m), "delete "+c.mark(m))
		}
	}
	require.NotEmpty(t, call(t, c.hosts[3], shard(0), &get{Key: number(1)}))

	// The backups are all that is left.
	for m := range backups {
		c.stop(3 + m)
		require.NoError(t, os.Remove(c.mark(m)))
	}
	for m := range backups {
		c.start(m)
	}
	require.NotEmpty(t, call(t, c.hosts[0], shard(0), &get{Key: number(0)}))
}

func TestADrainedMachineStartsEmptyButNotAsAFounderAgain(t *testing.T) {
	t.Parallel()
	memory := t.TempDir()
	c := newCluster(t, 3, 1, func(cfg *replica.Config) { cfg.Memory = func() (string, error) { return memory, nil } })
	c.replaceFounders()
	c.stopRetired(0)
	c.configs[0].Dir = t.TempDir()
	require.NoError(t, replica.Format(c.configs[0]))
	for range 2 {
		require.ErrorContains(t, c.tryStart(0), "delete "+c.mark(0))
	}
	c.configs[0].Dir = t.TempDir()
	c.start(0)
}

// It may be stopped the moment that the others have its last replica, before it has heard so.
func TestADrainIsRememberedFromItsBeginning(t *testing.T) {
	t.Parallel()
	memory := t.TempDir()
	c := newCluster(t, 3, 1, func(cfg *replica.Config) { cfg.Memory = func() (string, error) { return memory, nil } })
	c.allSettled()
	_, err := c.hosts[0].AddMember(t.Context(), "never started", "")
	require.NoError(t, err)
	require.NoError(t, c.hosts[0].DrainMember(t.Context(), 0))
	c.stopRetired(0)
}
