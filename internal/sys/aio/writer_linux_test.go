package aio

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const fileSize = 1 << 20

// bed is a file of zeros that takes direct writes, and aligned memory of the same size that is all ones.
type bed struct {
	*Writer
	file *os.File
	ones []byte
}

func newBed(t *testing.T) bed {
	w, err := NewWriter()
	if err != nil {
		t.Skip("no asynchronous writes here:", err)
	}
	t.Cleanup(func() { w.Close() })
	file, err := os.OpenFile(filepath.Join(t.TempDir(), "file"), os.O_RDWR|os.O_CREATE|unix.O_DIRECT, 0o600)
	if err != nil {
		t.Skip("no direct writes here:", err)
	}
	t.Cleanup(func() { file.Close() })
	memory, err := unix.Mmap(-1, 0, fileSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_POPULATE)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(memory)) })
	_, err = file.Write(memory)
	require.NoError(t, errors.Join(err, file.Sync()))
	if _, err := w.WriteDurably(file.Fd(), memory[:4096], 0); errors.Is(err, ErrRefused) {
		t.Skip("this file system does no asynchronous writes")
	}
	copy(memory, bytes.Repeat([]byte{1}, fileSize))
	return bed{w, file, memory}
}

func (b bed) onesOnDisk(t *testing.T) int {
	held, err := os.ReadFile(b.file.Name())
	require.NoError(t, err)
	// The kernel may refuse to write over pages that it has cached.
	require.NoError(t, unix.Fadvise(int(b.file.Fd()), 0, 0, unix.FADV_DONTNEED))
	return bytes.Count(held, []byte{1})
}

// write repeats a write that a busy disk has refused.
func (b bed) write(p []byte, offset int64) (n int, err error) {
	for range 1000 {
		if n, err = b.WriteDurably(b.file.Fd(), p, offset); !errors.Is(err, ErrRefused) {
			break
		}
	}
	return n, err
}

func TestAWriteIsInTheFileWhenItReturns(t *testing.T) {
	b := newBed(t)
	for i := range 20 {
		n, err := b.write(b.ones[:8192], int64(i)*8192)
		require.NoError(t, err)
		require.Equal(t, 8192, n)
		require.Equal(t, (i+1)*8192, b.onesOnDisk(t))
	}
	require.EqualValues(t, unix.RWF_DSYNC|unix.RWF_NOWAIT, b.request.writeFlags)
}

func TestAClosedEventIsNoSuccess(t *testing.T) {
	b := newBed(t)
	require.NoError(t, b.completed.Close())
	_, err := b.WriteDurably(b.file.Fd(), b.ones[:4096], 0)
	require.ErrorIs(t, err, ErrRefused)
	require.Zero(t, b.onesOnDisk(t))
}

func TestAWriteOutlivesItsEvent(t *testing.T) {
	b := newBed(t)
	confirmed := 0
	for confirmed < fileSize {
		n, err := b.write(b.ones[:4096], int64(confirmed))
		if err != nil {
			require.ErrorIs(t, err, ErrRefused)
			break
		}
		if confirmed += n; confirmed == 4096 {
			go b.completed.Close()
		}
	}
	require.Equal(t, confirmed, b.onesOnDisk(t))
}

func TestAWriteThroughThePageCacheIsRefused(t *testing.T) {
	b := newBed(t)
	buffered, err := os.OpenFile(b.file.Name(), os.O_RDWR, 0)
	require.NoError(t, err)
	defer buffered.Close()
	before := b.request.serial
	_, err = b.WriteDurably(buffered.Fd(), b.ones[:4096], 0)
	require.ErrorIs(t, err, ErrRefused)
	require.Equal(t, before, b.request.serial, "it must not reach the kernel, which could block")
}

func TestAFailureKeepsItsNumber(t *testing.T) {
	b := newBed(t)
	require.NoError(t, unix.Mprotect(b.ones[4096:8192], unix.PROT_NONE))
	_, err := b.write(b.ones[4096:8192], 0)
	require.ErrorIs(t, err, unix.EFAULT)
}
