package wal

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A flush that makes a file longer must also commit the file system's journal. So a log may keep a segment
// that it no longer needs as a spare, and write a later one over it, past the page cache where that is
// possible. Every write is still followed by a sync. See journal/overwriting-the-log.md.
//
// The spare is given its header, durably, before it gets a segment's name.
const (
	spareName = "spare"
	// block is the unit of a recycled segment, so no write touches a sector that has been flushed. It meets
	// the alignment that direct writes need on nearly every disk.
	block       = 4096
	stagedBytes = 256 << 10

	// Only files that are opened in these categories are changed in place: the spare from its start, and a
	// recycled segment after its header.
	Spare    vfs.DiskWriteCategory = "spare-log"
	Recycled vfs.DiskWriteCategory = "recycled-log"
)

// Recycle has the log write over its old segments, which takes up to twice their room on the disk for good.
// It must be called before any other method.
func (l *Log) Recycle() {
	// Only its own: an earlier one may be a hard link from a copy.
	l.recycleFrom = l.current.Load()
}

func (l *Log) sparePath() string { return l.fs.PathJoin(l.dir, spareName) }

// removeSpare is for the start. After a power cut the spare's name might still lead to a live segment.
func (l *Log) removeSpare() error {
	if err := l.fs.Remove(l.sparePath()); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// retire deletes a segment, or makes it the spare.
func (l *Log) retire(number uint64) error {
	if l.recycleFrom == 0 || number < l.recycleFrom || l.hasSpare.Load() {
		return errors.Join(l.fs.Remove(l.path(number)), SyncDir(l.fs, l.dir))
	}
	// Its old name must be gone for good before its contents are.
	err := errors.Join(l.fs.Rename(l.path(number), l.sparePath()), SyncDir(l.fs, l.dir))
	l.hasSpare.Store(err == nil)
	return err
}

// reuseSpare makes the spare a segment.
func (l *Log) reuseSpare(number uint64) (vfs.File, layout, error) {
	defer l.hasSpare.Store(false)
	shape := newLayout(number, true)
	direct, err := l.headSpare(shape)
	if err != nil {
		return nil, shape, err
	}
	if err := l.fs.Rename(l.sparePath(), l.path(number)); err != nil {
		return nil, shape, err
	}
	// It is opened again, so that an error names the segment.
	f, err := l.fs.OpenReadWrite(l.path(number), Recycled)
	if err == nil {
		setDirect(f, direct)
	}
	return f, shape, err
}

// headSpare gives the spare its header, and finds out whether the disk takes direct writes.
func (l *Log) headSpare(shape layout) (direct bool, err error) {
	f, err := l.fs.OpenReadWrite(l.sparePath(), Spare)
	if err != nil {
		return false, err
	}
	header := shape.header(l.offset)
	setDirect(f, true)
	err = l.writeBlocks(f, header, 0)
	direct = !errors.Is(err, syscall.EINVAL) // It may need larger blocks.
	if !direct {
		setDirect(f, false)
		err = l.writeBlocks(f, header, 0)
	}
	return direct, errors.Join(err, f.Close())
}

// writeBlocks writes data from aligned memory, with zeros to the end of its last block, and syncs.
func (l *Log) writeBlocks(f vfs.File, data []byte, offset int64) error {
	if l.staged == nil {
		room := make([]byte, stagedBytes+block)
		l.staged = room[-uintptr(unsafe.Pointer(&room[0]))%block:][:stagedBytes]
	}
	for len(data) > 0 {
		n := copy(l.staged, data)
		blocks := l.staged[:wholeBlocks(int64(n))]
		clear(blocks[n:])
		if _, err := f.WriteAt(blocks, offset); err != nil {
			return err
		}
		data, offset = data[n:], offset+int64(n)
	}
	return f.SyncData()
}

func wholeBlocks(bytes int64) int64 { return (bytes + block - 1) / block * block }
