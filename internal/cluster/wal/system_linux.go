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
	Extend(fd uintptr, from, to int64) error
	Close() error
}

var newDurableWriter = func() (durableWriter, error) { return aio.NewWriter() }

// asyncFile makes each WriteAt durable by itself where the kernel can do that asynchronously. SyncData then has nothing left to do.
type asyncFile struct {
	vfs.File
	name   string
	writer durableWriter
	// size is how much of the file has been written, if only with zeros.
	size int64
	// padded is where a frame that passes that is put in front of more zeros.
	padded []byte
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
	// If the file cannot be extended, an ordinary write makes it longer or reports why not.
	if f.synced && len(p) < longestWrite && (end <= f.size || f.writer.Extend(f.Fd(), f.size, end+zerosAfter(end)) == nil) {
		blocks := p
		if end > f.size {
			blocks = f.pad(p, zerosAfter(end))
		}
		switch n, err := f.writer.WriteDurably(f.Fd(), blocks, offset); {
		case err == nil && n == len(blocks):
			f.size = max(f.size, offset+int64(n))
			return len(p), nil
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

// zerosAfter is how far the file is written ahead of a log that ends there. A flush over written blocks needs no
// commit of the file system's journal.
func zerosAfter(end int64) int64 { return min(end, mostZeros) }

func (f *asyncFile) pad(p []byte, zeros int64) []byte {
	if f.padded == nil {
		f.padded = alignedBuffer(longestWrite + mostZeros)
	}
	blocks := f.padded[:len(p)+int(zeros)]
	clear(blocks[copy(blocks, p):])
	return blocks
}

func (f *asyncFile) growFrom(end int64) error {
	n, err := f.File.WriteAt(zeros()[:zerosAfter(end)], end)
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
