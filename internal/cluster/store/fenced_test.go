package store

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/wal"
)

func TestAProcessCanOpenAStateAgainAfterAFullDisk(t *testing.T) {
	dir := t.TempDir()
	var full atomic.Bool
	files := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	}))
	for _, fills := range []bool{true, true, false} {
		db, err := Open(files, dir, 1<<20)
		require.NoError(t, err)
		full.Store(fills)
		require.NoError(t, db.SetLogStart(1))
		require.Equal(t, fills, db.Sync() != nil)
		require.Equal(t, fills, db.Close() != nil)
		full.Store(false)
	}
}

func TestALockedStateIsNotCalledCorrupt(t *testing.T) {
	files := vfs.Default // Its refusal of its own process has no number.
	d, err := Claim(files, t.TempDir(), Label{Machines: 1})
	require.NoError(t, err)
	defer d.Close()
	log, err := wal.Open(files, d.Log, 1<<20, nil)
	require.NoError(t, err)
	require.NoError(t, errors.Join(log.Close(), d.Begin()))
	db, err := Open(files, d.State, 1<<20)
	require.NoError(t, err)
	err = d.Verify()
	require.Error(t, err)
	require.NotErrorIs(t, err, wal.ErrCorrupt)
	require.NoError(t, db.Close())
}

// A start that finds a compaction due may run it beside its own last writes.
func TestAStartWhoseCompactionMeetsDamageEndsInAnError(t *testing.T) {
	dir := t.TempDir()
	db, err := Open(vfs.Default, dir, 1<<20)
	require.NoError(t, err)
	for n := range uint64(7) {
		require.NoError(t, errors.Join(db.SetLogStart(n), db.Sync()))
	}
	require.NoError(t, db.Close())
	tables, err := filepath.Glob(filepath.Join(dir, "*.sst"))
	require.NoError(t, err)
	data, err := os.ReadFile(tables[0])
	require.NoError(t, err)
	data[4]++
	require.NoError(t, os.WriteFile(tables[0], data, 0o600))

	var starts atomic.Int64
	slow := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".log") {
			time.Sleep(time.Duration(starts.Add(1)%50) * 10 * time.Microsecond)
		}
		return nil
	}))
	for n := range uint64(100) {
		if db, err = Open(slow, dir, 1<<20); err == nil {
			_ = errors.Join(db.SetLogStart(n), db.Sync())
			<-db.Broken()
			err = db.Close()
		}
		require.ErrorContains(t, err, "checksum")
	}
}

func TestAnOpenThatTheFenceRefusesNeverReturns(t *testing.T) {
	db := &DB{broken: make(chan struct{}), released: make(chan struct{})}
	db.files = &fencedFS{FS: vfs.NewMem(), db: db}
	db.fail(syscall.EIO)
	returned := make(chan error, 1)
	go func() { returned <- db.files.Remove("file") }()
	<-db.released
	require.Never(t, func() bool { return len(returned) > 0 }, 100*time.Millisecond, 10*time.Millisecond)

	opened := &fencedFS{db: db}
	opened.opened.Store(true)
	require.ErrorIs(t, opened.Remove("file"), syscall.EIO)
}
