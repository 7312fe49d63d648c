package wal

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

const third = "/0000000000000003.log"

func rotate(t testing.TB, l *Log) {
	defer l.EndAt(l.segmentBytes)
	l.EndAt(0)
	require.NoError(t, l.Flush())
	require.NoError(t, l.DropBefore(l.Segment()))
}

// recycled returns a log that has only its third segment, which lies over a first that had these flushes.
func recycled(t testing.TB, fs vfs.FS, dir string, old ...string) *Log {
	l, err := Open(fs, dir, 1<<30, nil)
	require.NoError(t, err)
	l.Recycle()
	for _, r := range old {
		require.NoError(t, commit(l, r))
	}
	rotate(t, l)
	rotate(t, l)
	require.True(t, l.layout.recycled)
	return l
}

func alone(t testing.TB, data []byte) vfs.FS { return overwrite(t, vfs.NewMem(), third, data) }

// Any of a write's sectors may have reached the disk, over a segment that was itself recycled.
func TestATornOverwriteIsCut(t *testing.T) {
	fs := vfs.NewMem()
	l := recycled(t, fs, "/")
	for range 8 {
		require.NoError(t, commit(l, "old"))
	}
	rotate(t, l)
	rotate(t, l)
	path := l.path(l.Segment())
	require.NoError(t, commit(l, "one"))
	before, start := contents(t, fs, path), int(l.offset)
	last := strings.Repeat("two", block)[:2*block-frameHead-2]
	require.NoError(t, commit(l, last))
	after := contents(t, fs, path)
	require.Len(t, after, len(before), "it is written in place")

	random := rand.New(rand.NewPCG(1, 2))
	for try := range 300 {
		torn := bytes.Clone(before)
		for i := range 2 * block / 512 {
			if at := start + 512*i; try <= 16 && i != try || try > 16 && random.IntN(2) == 0 {
				copy(torn[at:at+512], after[at:])
			}
		}
		want := []string{"one"}
		if bytes.Equal(torn, after) {
			want = append(want, last)
		}
		fs := overwrite(t, vfs.NewMem(), path, torn)
		l, records, err := reopen(fs, 1<<20)
		require.NoError(t, err)
		require.Equal(t, want, records)
		require.NoError(t, commit(l, "three"))
		_, records, err = reopen(fs, 1<<20)
		require.NoError(t, err)
		require.Equal(t, append(want, "three"), records)
	}
}

// A peer chooses some of a record's bytes, and can guess where they will lie and in which segment.
func TestAFrameInAnOldRecordIsNotReplayed(t *testing.T) {
	forged := append(make([]byte, frameHead), "\x06forged"...)
	layout{number: 3}.seal(forged, block)
	const before = saltedHeaderSize + frameHead + 2
	fs := vfs.NewMem()
	recycled(t, fs, "/", string(slices.Concat(make([]byte, block-before), forged)))
	require.Equal(t, forged, contents(t, fs, third)[block:])
	_, records, err := reopen(fs, 1<<20)
	require.NoError(t, err)
	require.Empty(t, records)
}

func TestDamageToARecycledSegmentIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	l := recycled(t, fs, "/", strings.Repeat("old", 4*block))
	require.NoError(t, commit(l, "one"))
	require.NoError(t, commit(l, "two"))
	killed := contents(t, fs, third)
	for _, part := range [][2]int{{0, saltedHeaderSize}, {block, block + frameHead + 4}} {
		for i := part[0]; i < part[1]; i++ {
			killed[i] ^= 0x10
			_, _, err := reopen(alone(t, killed), 1<<20)
			require.ErrorIs(t, err, ErrCorrupt, "byte %d", i)
			killed[i] ^= 0x10
		}
	}

	require.NoError(t, l.Close())
	closed := contents(t, fs, third)
	_, _, err := reopen(alone(t, bytes.Replace(closed, []byte("two"), []byte("TWO"), 1)), 1<<20)
	require.ErrorIs(t, err, ErrCorrupt)
	for _, size := range []int{0, headerSize, headerSize + 1, saltedHeaderSize, block, 2 * block, 2*block + 14, 3 * block} {
		_, _, err := reopen(overwrite(t, fs, third, closed[:size]), 1<<20)
		require.ErrorIs(t, err, ErrCorrupt, "cut to %d bytes", size)
	}
	_, records, err := reopen(overwrite(t, fs, third, closed), 1<<20)
	require.NoError(t, err)
	require.Equal(t, []string{"one", "two"}, records)
}

// The power is cut before every operation on the disk, while segments are retired and written over.
func TestPowerCutAnywhereWhileRecycling(t *testing.T) {
	// CrashClone draws in the order of a map, so the records have a generator of their own.
	random, cuts := rand.New(rand.NewPCG(3, 4)), rand.New(rand.NewPCG(3, 4))
	disk := vfs.NewCrashableMem()
	var all []string
	kept, confirmed, inPlace := 0, 0, 0
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		for _, percent := range []int{0, 50, 100} {
			_, records, err := reopen(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: cuts}), 1<<20)
			require.NoError(t, err)
			require.Subset(t, records, all[kept:confirmed])
			if len(records) > 0 {
				from := slices.Index(all, records[0])
				require.Equal(t, all[from:from+len(records)], records)
			}
		}
		return nil
	}))
	for range 2 {
		l, _, err := reopen(fs, 30000)
		require.NoError(t, err)
		l.Recycle()
		for range 40 {
			segment := l.Segment()
			if l.layout.recycled {
				inPlace++
			}
			all = append(all, fmt.Sprintf("%0*d", 1+random.IntN(10000), len(all)))
			l.Append([][]byte{[]byte(all[len(all)-1])}, func() { confirmed++ })
			require.NoError(t, l.Flush())
			if l.Segment() != segment && random.IntN(4) > 0 {
				kept = len(all)
				require.NoError(t, l.DropBefore(l.Segment()))
			}
		}
	}
	require.Greater(t, inPlace, 20)
}

func TestAFailedOverwriteIsFinal(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
		broken := false
		l := recycled(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if broken && op.Kind == kind {
				broken = false
				return syscall.EIO
			}
			return nil
		})), "/")
		broken = true
		for range 2 {
			l.Append([][]byte{{1}}, func() { t.Error("told of a flush that failed") })
			require.ErrorIs(t, l.Flush(), syscall.EIO)
		}
	}
}

func TestADiskThatRefusesDirectWritesGetsOthers(t *testing.T) {
	refused := false
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !refused && op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, spareName) {
			refused = true
			return syscall.EINVAL
		}
		return nil
	}))
	require.NoError(t, commit(recycled(t, fs, "/"), "one"))
	require.True(t, refused)
	_, records, err := reopen(fs, 1<<20)
	require.NoError(t, err)
	require.Equal(t, []string{"one"}, records)
}

func TestRecyclingOnARealDisk(t *testing.T) {
	dir, want := t.TempDir(), []string{"small", strings.Repeat("large", longestWrite), "last"}
	l := recycled(t, vfs.Default, dir, strings.Repeat("old", longestWrite))
	for _, r := range want {
		require.NoError(t, commit(l, r))
	}
	require.NoError(t, l.Close())
	var records []string
	l, err := Open(vfs.Default, dir, 1<<20, func(r []byte) error {
		records = append(records, string(r))
		return nil
	})
	require.NoError(t, err)
	require.NoError(t, l.Close())
	require.Equal(t, want, records)
	require.NoFileExists(t, l.sparePath())
}

func FuzzRecycledSegment(f *testing.F) {
	fs := vfs.NewMem()
	require.NoError(f, commit(recycled(f, fs, "/", "old"), "one", "two"))
	f.Add(contents(f, fs, third))
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) <= headerSize {
			t.Skip("It was never begun, so the folder holds no log. FuzzSegment has those")
		}
		fs := alone(t, data)
		if _, records, err := reopen(fs, 1<<20); err == nil {
			_, again, err := reopen(fs, 1<<20)
			require.NoError(t, err)
			require.Equal(t, records, again)
		}
	})
}

// BenchmarkFlush has segments of 8 MB. CPU is what the system charged the process.
func BenchmarkFlush(b *testing.B) {
	used := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	for _, size := range []int{1000, 14_000, 60_000} {
		for _, recycle := range []bool{false, true} {
			b.Run(fmt.Sprintf("%d/recycle=%v", size, recycle), func(b *testing.B) {
				l, err := Open(vfs.Default, b.TempDir(), 8<<20, nil)
				require.NoError(b, err)
				defer l.Close()
				if recycle {
					l.Recycle()
				}
				flush := func(record [][]byte) {
					l.Append(record, func() {})
					require.NoError(b, l.Flush())
					require.NoError(b, l.DropBefore(l.Segment()))
				}
				for l.Segment() < 3 {
					flush([][]byte{make([]byte, 1<<20)})
				}
				record, before := [][]byte{make([]byte, size)}, used()
				for b.Loop() {
					flush(record)
				}
				b.ReportMetric(float64((used()-before).Microseconds())/float64(b.N), "cpu-us/op")
			})
		}
	}
}
