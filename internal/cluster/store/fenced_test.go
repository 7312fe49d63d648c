package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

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
