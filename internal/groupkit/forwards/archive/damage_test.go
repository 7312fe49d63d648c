package archive

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestAnOffsetThatNamesAnotherBucketHidesNoForward(t *testing.T) {
	f := newFixture(t, 1<<30)
	f.add(20)
	f.restart(func() {})
	require.Zero(t, f.lost())
	paths, err := filepath.Glob(filepath.Join(f.settings.Dir, "*"+indexSuffix))
	require.NoError(t, err)
	sound, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	for _, c := range []struct{ bucket, named term }{{0, 1}, {0, buckets - 1}, {5, 6}, {buckets - 1, 0}, {buckets - 1, buckets - 2}} {
		damaged := append([]byte(nil), sound...)
		binary.BigEndian.PutUint32(damaged[4*c.bucket:], binary.BigEndian.Uint32(sound[4*c.named:]))
		_, err := readBucket(strings.NewReader(string(damaged)), c.bucket)
		require.ErrorIs(t, err, errDamaged, c)
		if c.bucket == anyForward {
			require.NoError(t, os.WriteFile(paths[0], damaged, 0o600))
			require.Zero(t, f.lost())
			mended, err := os.ReadFile(paths[0])
			require.NoError(t, err)
			require.Equal(t, sound[:summaryAt], mended[:summaryAt])
		}
	}
	for bucket := range term(buckets) {
		_, err := readBucket(strings.NewReader(string(sound)), bucket)
		require.NoError(t, err)
	}
}

func TestAFailedReadAtAStartIsNotTakenForTheEndOfASegment(t *testing.T) {
	f := newFixture(t, 1<<30)
	f.add(10)
	f.add(10)
	var failing atomic.Bool
	f.restart(func() {
		failing.Store(true)
		f.settings.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == errorfs.OpFileReadAt && op.Offset > frameHeader {
				return syscall.EIO
			}
			return nil
		}))
	})
	require.Positive(t, f.lost())
	f.restart(func() { failing.Store(false) })
	require.Zero(t, f.lost())
}
