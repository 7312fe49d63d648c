package wal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/sys/aio"
)

// fakeKernel stands under a systemFS. Its asynchronous writes end as the test decides.
type fakeKernel struct {
	*vfs.MemFS
	segment vfs.File
	outcome func(size int) (int, error)
	// full, if set, says whether to refuse to extend the segment.
	full func() bool
	// unsynced says that the segment has had an ordinary write since its last sync.
	unsynced bool
	syncs    int
}

type fakeSegment struct {
	vfs.File
	kernel *fakeKernel
}

func (k *fakeKernel) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	f, err := k.MemFS.OpenReadWrite(name, category)
	if category != Recycled {
		return f, err
	}
	k.segment = f
	return fakeSegment{f, k}, err
}

func (f fakeSegment) WriteAt(p []byte, offset int64) (int, error) {
	f.kernel.unsynced = true
	return f.File.WriteAt(p, offset)
}

func (f fakeSegment) SyncData() error {
	f.kernel.unsynced = false
	f.kernel.syncs++
	return nil
}

func (k *fakeKernel) WriteDurably(_ uintptr, p []byte, offset int64) (int, error) {
	if info, err := k.segment.Stat(); err != nil || offset+int64(len(p)) > info.Size() {
		return 0, errors.Join(err, errors.New("an asynchronous write beyond the end of the file"))
	}
	n, failure := k.outcome(len(p))
	_, err := k.segment.WriteAt(p[:n], offset)
	return n, errors.Join(failure, err)
}

func (k *fakeKernel) Extend(_ uintptr, _, to int64) error {
	if k.full != nil && k.full() {
		return syscall.ENOSPC
	}
	info, err := k.segment.Stat()
	if err == nil && info.Size() < to {
		_, err = k.segment.WriteAt(make([]byte, to-info.Size()), info.Size())
	}
	return err
}

func (*fakeKernel) Close() error { return nil }

func withDurableWriter(t *testing.T, w durableWriter, err error) {
	before := newDurableWriter
	t.Cleanup(func() { newDurableWriter = before })
	newDurableWriter = func() (durableWriter, error) { return w, err }
}

func onFakeKernel(t *testing.T, outcome func(size int) (int, error)) (*Log, *fakeKernel) {
	k := &fakeKernel{MemFS: vfs.NewMem(), outcome: outcome}
	withDurableWriter(t, k, nil)
	return openInPlace(t, systemFS{k}, "/", 1<<30), k
}

func TestWhatTheKernelRefusesIsWrittenAndSynced(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	l, k := onFakeKernel(t, func(size int) (int, error) {
		switch random.IntN(4) {
		case 0:
			return 0, aio.ErrRefused
		case 1:
			return size / 2, nil
		}
		return size, nil
	})
	k.full = func() bool { return random.IntN(3) == 0 }
	var want []string
	for i := range 100 {
		want = append(want, fmt.Sprintf("%0*d", 1+random.IntN(3*longestWrite)>>random.IntN(8), i))
		l.Append([][]byte{[]byte(want[i])}, func() { require.False(t, k.unsynced, "flush %d", i) })
		require.NoError(t, l.Flush())
	}
	_, records, err := reopen(k.MemFS, 1<<20)
	require.NoError(t, err)
	require.Equal(t, want, records)
}

func TestFewFlushesOfANewSegmentBlock(t *testing.T) {
	for extends, most := range map[bool]int{true: 1, false: 14} {
		l, k := onFakeKernel(t, func(size int) (int, error) { return size, nil })
		k.full = func() bool { return !extends }
		for range 1000 {
			require.NoError(t, commit(l, "record"))
		}
		require.LessOrEqual(t, k.syncs, most)
	}
}

func TestAFailedAsynchronousWriteIsFinal(t *testing.T) {
	var failure error
	l, _ := onFakeKernel(t, func(size int) (int, error) { return size, failure })
	require.NoError(t, commit(l, "one"))
	for _, failure = range []error{syscall.EIO, nil} {
		l.Append([][]byte{{1}}, func() { t.Error("told of a flush that failed") })
		require.ErrorIs(t, l.Flush(), syscall.EIO)
	}
}

func TestInPlaceOnARealDisk(t *testing.T) {
	for _, allowed := range []bool{true, false} {
		if !allowed {
			withDurableWriter(t, nil, syscall.ENOSYS)
		}
		dir := t.TempDir()
		l := openInPlace(t, System, dir, 1<<20)
		var want, records []string
		for i := range 40 {
			want = append(want, fmt.Sprintf("%0*d", 1<<(i%20), i))
			require.NoError(t, commit(l, want[i]))
		}
		require.NoError(t, l.closeSegment())
		l, err := Open(System, dir, 1<<20, func(r []byte) error {
			records = append(records, string(r))
			return nil
		})
		require.NoError(t, err)
		require.NoError(t, l.Close())
		require.Equal(t, want, records)
	}
}

func TestAFrameOfAnySizeFlushesTheDeviceOnce(t *testing.T) {
	durableWrites := 0
	l, k := onFakeKernel(t, func(size int) (int, error) {
		durableWrites++
		return size, nil
	})
	for i, size := range []int{2 * mostZeros, 10, longestWrite - block, longestWrite - 100, longestWrite + 100, 10, 3 * longestWrite, 10} {
		require.NoError(t, commit(l, string(make([]byte, size))))
		require.Equal(t, i+1, durableWrites+k.syncs, "%d bytes", size)
	}
	require.GreaterOrEqual(t, durableWrites, 3)
}
