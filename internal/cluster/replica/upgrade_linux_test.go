package replica_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/money/recovery"
)

func TestAnUpgradeInPlaceBeginsNoEra(t *testing.T) {
	t.Parallel()
	var file unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, t.TempDir(), 0, unix.STATX_BTIME, &file) != nil || file.Mask&unix.STATX_BTIME == 0 {
		t.Skip("this file system keeps no times of birth")
	}
	c := newCluster(t, 3, 1, nil)
	upgrade := func(failing, copying bool) (era uint64) {
		c.fill(0, 0, 1)
		c.allSettled()
		time.Sleep(1100 * time.Millisecond) // no copy of a small file takes so long
		for m := range c.hosts {
			c.stop(m)
		}
		for m := range c.hosts {
			asFormat5(t, c.configs[m].Dir)
			if failing {
				failOnceUpgraded(c, m)
			}
			if copying {
				copied := t.TempDir()
				require.NoError(t, os.CopyFS(copied, os.DirFS(c.configs[m].Dir)))
				c.configs[m].Dir = copied
			}
			c.start(m)
		}
		c.fill(0, 0, 1)
		return c.settled(0)[0].Term >> 32
	}
	require.Zero(t, upgrade(false, false))
	require.Zero(t, upgrade(true, false), "after a first start that failed")
	era := upgrade(true, true)
	require.Positive(t, era, "on a copy of what such a start left")
	require.Greater(t, upgrade(false, true), era)
}

// failOnceUpgraded has a start end after raising the format, on a file that it cannot replace.
func failOnceUpgraded(c *cluster, m int) {
	life := filepath.Join(c.configs[m].Dir, "LIFE")
	require.NoError(c.t, os.Mkdir(life, 0o700))
	c.configs[m].Memory = func() (string, error) { return "", os.ErrNotExist }
	require.ErrorContains(c.t, c.tryStart(m), "LIFE")
	c.configs[m].Memory = nil
	require.NoError(c.t, os.Remove(life))
	label, err := os.ReadFile(filepath.Join(c.configs[m].Dir, "FORMAT"))
	require.NoError(c.t, err)
	require.NotContains(c.t, string(label), `"version":5`)
}

// asFormat5 gives a directory that format's label, and no imprint.
func asFormat5(t *testing.T, dir string) {
	path := filepath.Join(dir, "FORMAT")
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	var label map[string]any
	require.NoError(t, json.NewDecoder(bytes.NewReader(text)).Decode(&label))
	label["version"] = 5
	text, err = json.Marshal(label)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.WriteFile(path, text, 0o600))
	require.NoError(t, os.RemoveAll(filepath.Join(dir, "IMPRINT")))
}

func TestAnUpgradeIsNoSignOfARestoreOnASingleMachine(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, nil)
	c.stop(0)
	cfg := &c.configs[0]
	asFormat5(t, cfg.Dir)
	require.NoError(t, os.Remove(filepath.Join(cfg.Dir, "HISTORY")))
	want := recovery.Disk{Alone: true, Imprint: store.Imprint(filepath.Join(cfg.Dir, "FORMAT"))}
	backup := c.copyOf(cfg.Dir)
	marked(t)(cfg)
	for range 2 {
		c.start(0)
		require.Equal(t, want, c.hosts[0].Disk())
		c.fill(0, 0, 1)
		c.stop(0)
	}
	cfg.Dir = backup
	c.start(0)
	require.NotZero(t, c.hosts[0].Disk().Rollback, "a directory with no mark is trusted only once")
}
