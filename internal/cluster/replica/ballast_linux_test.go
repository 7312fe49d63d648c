package replica_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
)

// shrinkable is a disk that says how much it has left.
type shrinkable struct {
	vfs.FS
	free *atomic.Uint64
}

func (s shrinkable) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: s.free.Load()}, nil
}

func TestTheBallastGoesOnlyForAStartThatNeedsIt(t *testing.T) {
	var free atomic.Uint64
	free.Store(1 << 39)
	cfg := replica.Config{Dir: t.TempDir(), FS: shrinkable{vfs.Default, &free}, Ballast: true, SegmentBytes: 256 << 20}
	path := filepath.Join(cfg.Dir, "BALLAST")
	h, err := replica.Open(cfg)
	require.NoError(t, err)
	defer func() { require.NoError(t, h.Close()) }()
	restart := func() {
		require.NoError(t, h.Close())
		h, err = replica.Open(cfg)
		require.NoError(t, err)
	}
	held := h.Space().Ballast
	if held == 0 {
		t.Skip("it needs a file system with fallocate")
	}

	free.Store(500 << 20)
	restart()
	require.True(t, h.Space().Low())
	require.FileExists(t, path)
	require.GreaterOrEqual(t, h.Space().Ballast, held)

	free.Store(1 << 20)
	_, err = replica.Open(cfg)
	require.ErrorContains(t, err, "is another process using it")
	require.FileExists(t, path)

	restart()
	_, err = os.Stat(path)
	require.ErrorIs(t, err, os.ErrNotExist)
	require.Zero(t, h.Space().Ballast)
}
