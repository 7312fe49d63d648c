package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

const first = "/0000000000000001.log"

func reopen(fs vfs.FS, segmentBytes int64) (l *Log, records []string, err error) {
	l, err = Open(fs, "/", segmentBytes, func(record []byte) error {
		records = append(records, string(record))
		return nil
	})
	return l, records, err
}

func commit(l *Log, records ...string) error {
	for _, r := range records {
		l.Append([][]byte{[]byte(r)}, func() {})
	}
	return l.Flush()
}

func written(t testing.TB, segmentBytes int64, flushes ...string) (vfs.FS, *Log) {
	fs := vfs.NewMem()
	l, _, err := reopen(fs, segmentBytes)
	require.NoError(t, err)
	for _, r := range flushes {
		require.NoError(t, commit(l, r))
	}
	return fs, l
}

func contents(t testing.TB, fs vfs.FS, path string) []byte {
	f, err := fs.Open(path)
	require.NoError(t, err)
	defer f.Close()
	data, err := io.ReadAll(f)
	require.NoError(t, err)
	return data
}

func overwrite(t testing.TB, fs vfs.FS, path string, data []byte) vfs.FS {
	f, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, errors.Join(writeAndSync(f, bytes.Clone(data)), f.Close()))
	return fs
}

func TestOneFlushCarriesAllThatWaits(t *testing.T) {
	syncs, flushed := 0, 0
	l, _, err := reopen(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			require.Zero(t, flushed, "nobody is told before the sync")
			syncs++
		}
		return nil
	})), 1<<20)
	require.NoError(t, err)
	syncs = 0
	for i := range 5000 {
		l.Append([][]byte{{1}}, func() {
			require.Equal(t, i, flushed)
			flushed++
		})
	}
	require.NoError(t, l.Flush())
	require.NoError(t, l.Flush())
	require.Equal(t, []int{1, 5000}, []int{syncs, flushed})
}

func TestTornTailIsCut(t *testing.T) {
	fs, l := written(t, 1<<20, "one", "two")
	whole := int(l.offset)
	// A record may hold what looks like a frame.
	require.NoError(t, commit(l, string(contents(t, fs, first)[saltedHeaderSize:]), "three"))
	data := contents(t, fs, first)
	for size := whole; size < len(data); size++ {
		zeroed := append(bytes.Clone(data[:size]), make([]byte, len(data)-size)...)
		for _, torn := range [][]byte{data[:size], zeroed} {
			fs := overwrite(t, vfs.NewMem(), first, torn)
			l, records, err := reopen(fs, 1<<20)
			require.NoError(t, err)
			require.Equal(t, []string{"one", "two"}, records)
			require.NoError(t, commit(l, "four"))
			_, records, err = reopen(fs, 1<<20)
			require.NoError(t, err)
			require.Equal(t, []string{"one", "two", "four"}, records)
		}
	}
}

func TestAnyFlippedByteIsCorruption(t *testing.T) {
	for name, segmentBytes := range map[string]int64{"last segment": 1 << 20, "earlier segment": saltedHeaderSize + 28} {
		fs, l := written(t, segmentBytes, "one", "two", "three")
		require.NoError(t, l.Close())
		data := contents(t, fs, first)
		for i := range saltedHeaderSize + 2*(frameHead+4) {
			data[i] ^= 0x10
			_, _, err := reopen(overwrite(t, fs, first, data), segmentBytes)
			require.ErrorIs(t, err, ErrCorrupt, "%s, byte %d", name, i)
			require.ErrorContains(t, err, first)
			data[i] ^= 0x10
		}
	}
}

func TestDamageToTheLastRecordIsSeenAfterClose(t *testing.T) {
	fs, l := written(t, 1<<20, "one")
	require.NoError(t, l.Close())
	_, _, err := reopen(overwrite(t, fs, first, bytes.Replace(contents(t, fs, first), []byte("one"), []byte("ONE"), 1)), 1<<20)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestMissingSegmentAndUnknownVersion(t *testing.T) {
	fs, l := written(t, 1, "one", "two", "three")
	header := contents(t, fs, first)
	le.PutUint32(header[8:], 2)
	le.PutUint32(header[28:], checksum(header[:28]))
	le.PutUint32(header[headerSize+8:], checksum(header[:headerSize+8]))
	_, _, err := reopen(overwrite(t, vfs.NewMem(), first, header), 1)
	require.ErrorContains(t, err, "format version 2")

	require.NoError(t, fs.Remove(l.path(2)))
	_, _, err = reopen(fs, 1)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestFailureIsFinal(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSyncData} {
		full := false
		l, _, err := reopen(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full && op.Kind == kind {
				full = false
				return syscall.ENOSPC
			}
			return nil
		})), 1<<20)
		require.NoError(t, err)
		full = true
		for range 2 {
			l.Append([][]byte{{1}}, func() { t.Error("told of a flush that failed") })
			require.ErrorIs(t, l.Flush(), syscall.ENOSPC)
		}
	}
}

// The power is cut before every operation on the disk, those of recovery and trimming included.
func TestPowerCutAnywhere(t *testing.T) {
	random, cuts := rand.New(rand.NewPCG(1, 2)), rand.New(rand.NewPCG(1, 2))
	disk := vfs.NewCrashableMem()
	var all []string
	kept, confirmed := 0, 0
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		for _, percent := range []int{0, 50, 100} {
			_, records, err := reopen(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: cuts}), 1<<20)
			require.NoError(t, err)
			require.Subset(t, records, all[kept:confirmed])
			require.Subset(t, all, records)
		}
		return nil
	}))
	for range 4 {
		l, _, err := reopen(fs, 15000)
		require.NoError(t, err)
		segment, before := l.Segment(), len(all)
		for range 8 {
			all = append(all, fmt.Sprintf("%0*d", 1+random.IntN(10000), len(all)))
			l.Append([][]byte{[]byte(all[len(all)-1])}, func() { confirmed++ })
			require.NoError(t, l.Flush())
		}
		kept = before
		require.NoError(t, l.DropBefore(segment))
	}
	_, records, err := reopen(disk, 1<<20)
	require.NoError(t, err)
	require.Equal(t, all[kept:], records)
}

func FuzzSegment(f *testing.F) {
	fs, _ := written(f, 1<<20, "one", "", "three")
	f.Add(contents(f, fs, first))
	f.Fuzz(func(t *testing.T, data []byte) {
		fs := overwrite(t, vfs.NewMem(), first, data)
		if _, records, err := reopen(fs, 1<<20); err == nil {
			_, again, err := reopen(fs, 1<<20)
			require.NoError(t, err)
			require.Equal(t, records, again)
		}
	})
}
