package wal

import (
	"errors"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/sys/aio"
)

// System is the operating system's files, where a flush of a recycled segment holds no thread. The log still calls WriteAt
// and then SyncData, so whatever wraps System can watch, delay or fail each flush. See journal/no-blocking-calls.md.
var System vfs.FS = systemFS{vfs.Default}

type systemFS struct{ vfs.FS }

func (s systemFS) Unwrap() vfs.FS { return s.FS }

func (s systemFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := s.FS.OpenReadWrite(name, category, options...)
	if err != nil || category != Recycled {
		return f, err
	}
	info, err := f.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	if writer, refusal := newDurableWriter(); refusal == nil {
		return &asyncFile{File: f, name: name, writer: writer, size: info.Size()}, nil
	}
	return f, nil
}

// durableWriter is an aio.Writer, except in tests.
type durableWriter interface {
	WriteDurably(fd uintptr, p []byte, offset int64) (int, error)
	Close() error
}

var newDurableWriter = func() (durableWriter, error) { return aio.NewWriter() }

// asyncFile makes each WriteAt durable by itself where the kernel can do that asynchronously. SyncData then has nothing left to do.
type asyncFile struct {
	vfs.File
	name   string
	writer durableWriter
	size   int64
	// synced says that there has been no ordinary write since the last sync.
	synced bool
}

func (f *asyncFile) Write(p []byte) (int, error) {
	f.synced = false
	return f.File.Write(p)
}

func (f *asyncFile) WriteAt(p []byte, offset int64) (int, error) {
	end := offset + int64(len(p))
	// Each durable write flushes the device. So a frame that comes in several pieces is written in the ordinary way, and synced once.
	if f.synced && len(p) < stagedBytes && end <= f.size {
		switch n, err := f.writer.WriteDurably(f.Fd(), p, offset); {
		case err == nil && n == len(p):
			return n, nil
		case err != nil && !errors.Is(err, aio.ErrRefused):
			return 0, &fs.PathError{Op: "write", Path: f.name, Err: err}
		}
	}
	f.synced = false
	n, err := f.File.WriteAt(p, offset)
	if err == nil && end > f.size {
		err = f.growFrom(end)
	}
	return n, err
}

// mostZeros takes a slow disk about 10 ms to write.
const mostZeros = 1 << 20

var zeros = sync.OnceValue(func() []byte { return alignedBuffer(mostZeros) })

// growFrom writes zeros ahead of the log, because only a write over existing blocks can be asynchronous.
func (f *asyncFile) growFrom(end int64) error {
	n, err := f.File.WriteAt(zeros()[:min(end, mostZeros)], end)
	f.size = end + int64(n)
	return err
}

func (f *asyncFile) SyncData() error {
	if f.synced {
		return nil
	}
	err := f.File.SyncData()
	f.synced = err == nil
	return err
}

func (f *asyncFile) Close() error { return errors.Join(f.writer.Close(), f.File.Close()) }
