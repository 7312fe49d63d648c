package store

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/wal"
	"harborlane.example/spliced/internal/lab/openbugs"
)

// runEarlierRelease leaves what a node of format 5 does when it starts, runs and stops.
func runEarlierRelease(t *testing.T, path string) {
	d, err := Claim(vfs.Default, path, Label{Machines: 3})
	require.NoError(t, err)
	if _, known := lifeOf(path); !known {
		t.Skip("this file system keeps no times of birth")
	}
	if d.Fresh {
		d.Version = 5
	}
	log, err := wal.Open(vfs.Default, d.Log, 1<<20, func([]byte) error { return nil })
	require.NoError(t, err)
	require.NoError(t, d.Begin())
	db, err := Open(vfs.Default, d.State, 1<<20)
	require.NoError(t, err)
	time.Sleep(copiedWithin + 100*time.Millisecond)
	require.NoError(t, db.Close())
	require.NoError(t, log.Close())
	require.NoError(t, d.Close())
}

// copyOver writes in place the files that are there already.
func copyOver(t *testing.T, from, to string, keepDates bool) {
	require.NoError(t, fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		target := filepath.Join(to, name)
		if entry.IsDir() {
			return os.MkdirAll(target, 0o700)
		}
		data, err := os.ReadFile(filepath.Join(from, name))
		require.NoError(t, err)
		info, err := entry.Info()
		require.NoError(t, err)
		if err := os.WriteFile(target, data, 0o600); err != nil || !keepDates {
			return err
		}
		return os.Chtimes(target, time.Time{}, info.ModTime())
	}))
}

func own(t *testing.T, path string) bool {
	d, err := Claim(vfs.Default, path, Label{Machines: 3})
	require.NoError(t, err)
	defer d.Close()
	proved := d.LeftByEarlierRelease()
	require.NoError(t, d.Upgrade())
	require.False(t, d.LeftByEarlierRelease(), "once it is ours")
	return proved
}

// linkAll makes a backup as cp -al does, once the file system's clock has moved on.
func linkAll(t *testing.T, from string) {
	time.Sleep(50 * time.Millisecond)
	to := t.TempDir()
	require.NoError(t, fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(to, name), 0o700)
		}
		return os.Link(filepath.Join(from, name), filepath.Join(to, name))
	}))
}

func TestOpenBugABackupByHardLinksMakesAnEarlierReleasesFilesLookLikeACopy(t *testing.T) {
	t.Parallel()
	path := t.TempDir()
	runEarlierRelease(t, path)
	linkAll(t, path)
	openbugs.Expect(t, "vault-5", own(t, path), "the files on which the node last ran count as its own")
}

func TestAnEarlierReleasesOwnFilesAreToldFromTheirBackup(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		remove    string
		keepDates bool
	}{
		"with its dates": {".", true}, "without them": {".", false},
		"over the files, with its dates": {"nothing", true}, "over the files, without them": {"nothing", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path, backup := t.TempDir(), t.TempDir()
			runEarlierRelease(t, path)
			copyOver(t, path, backup, true)
			time.Sleep(50 * time.Millisecond) // for the file system's clock
			require.NoError(t, os.RemoveAll(filepath.Join(path, c.remove)))
			copyOver(t, backup, path, c.keepDates)
			require.False(t, own(t, path))
		})
	}
	t.Run("on which that release has run again", func(t *testing.T) {
		t.Parallel()
		path, restored := t.TempDir(), t.TempDir()
		runEarlierRelease(t, path)
		copyOver(t, path, restored, true)
		runEarlierRelease(t, restored)
		require.False(t, own(t, restored))
	})
	t.Run("over the files, and then linked", func(t *testing.T) {
		t.Parallel()
		path, backup := t.TempDir(), t.TempDir()
		runEarlierRelease(t, path)
		copyOver(t, path, backup, true)
		copyOver(t, backup, path, true)
		linkAll(t, path)
		require.False(t, own(t, path))
	})
	t.Run("that was only taken", func(t *testing.T) {
		t.Parallel()
		path := t.TempDir()
		runEarlierRelease(t, path)
		copyOver(t, path, t.TempDir(), true)
		require.True(t, own(t, path))
	})
}

func TestOnlyARunSinceTheCopyDatesAnEarlierReleasesFiles(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	label, receipt := filepath.Join(dir, labelName), filepath.Join(dir, "receipt")
	write := func(path string) {
		time.Sleep(20 * time.Millisecond) // Files are dated by a coarse clock.
		require.NoError(t, os.WriteFile(path, []byte("x"), 0o600))
	}
	write(label)
	if _, known := lifeOf(label); !known {
		t.Skip("this file system does not say when a file was made")
	}
	require.NoError(t, os.Chtimes(label, time.Time{}, time.Now().Add(-time.Hour)))
	write(receipt)
	require.Zero(t, lastRun(label, dir), "a copy")
	time.Sleep(copiedWithin)
	write(receipt)
	require.NotZero(t, lastRun(label, dir), "a run on that copy")
	write(label)
	require.Zero(t, lastRun(label, dir), "another copy over it")
}
