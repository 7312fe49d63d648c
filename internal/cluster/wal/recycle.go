package wal

import (
	"errors"
	"os"
	"slices"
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
	// blankName is an empty file that stands in for the spare. It has its own name because a spare can appear at any time.
	blankName = "blank"
	// block is the unit of a recycled segment, so no write touches a sector that has been flushed. It meets
	// the alignment that direct writes need on nearly every disk.
	block        = 4096
	longestWrite = 1 << 20

	// Only files that are opened in these categories are changed in place: the spare from its start, and a
	// recycled segment after its header.
	Spare    vfs.DiskWriteCategory = "spare-log"
	Recycled vfs.DiskWriteCategory = "recycled-log"
)

// InPlace gives every segment the recycled layout, even when there is no spare to write it over. On System that makes
// flushes as cheap from the start as they are once segments are being recycled.
func InPlace(l *Log) { l.inPlace = true }

// Recycle has the log write over its old segments, which takes up to twice their room on the disk for good.
// It must be called before any other method.
func (l *Log) Recycle() {
	// Only its own: an earlier one may be a hard link from a copy.
	l.recycleFrom = l.current.Load()
}

func (l *Log) sparePath() string { return l.fs.PathJoin(l.dir, spareName) }

func (l *Log) blankPath() string { return l.fs.PathJoin(l.dir, blankName) }

// removeSpare is for the start. After a power cut the spare's name might still lead to a live segment.
func (l *Log) removeSpare() error {
	for _, path := range []string{l.sparePath(), l.blankPath()} {
		if err := l.fs.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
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
	return l.overwrite(l.sparePath(), number)
}

func (l *Log) useBlank(number uint64) (vfs.File, layout, error) {
	f, err := l.fs.Create(l.blankPath(), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = f.Close()
	}
	if err != nil {
		return nil, layout{}, err
	}
	return l.overwrite(l.blankPath(), number)
}

// overwrite makes a segment of a file that holds nothing of value.
func (l *Log) overwrite(path string, number uint64) (vfs.File, layout, error) {
	shape := newLayout(number, true)
	direct, err := l.writeHeader(path, shape)
	if err != nil {
		return nil, shape, err
	}
	if err := l.fs.Rename(path, l.path(number)); err != nil {
		return nil, shape, err
	}
	// It is opened again, so that an error names the segment.
	f, err := l.fs.OpenReadWrite(l.path(number), Recycled)
	if err == nil {
		setDirect(f, direct)
	}
	return f, shape, err
}

// writeHeader also finds out whether the disk takes direct writes.
func (l *Log) writeHeader(path string, shape layout) (direct bool, err error) {
	f, err := l.fs.OpenReadWrite(path, Spare)
	if err != nil {
		return false, err
	}
	header := append(alignedBuffer(block)[:0], shape.header(l.offset)...)
	setDirect(f, true)
	err = writeBlocks(f, header, 0)
	direct = !errors.Is(err, syscall.EINVAL) // It may need larger blocks.
	if !direct {
		setDirect(f, false)
		err = writeBlocks(f, header, 0)
	}
	return direct, errors.Join(err, f.Close())
}

// writeBlocks writes data with zeros to the end of its last block, and syncs. The data must lie in an alignedBuffer.
func writeBlocks(f vfs.File, data []byte, offset int64) error {
	padded := data[:wholeBlocks(int64(len(data)))]
	clear(padded[len(data):])
	for blocks := range slices.Chunk(padded, longestWrite) {
		if _, err := f.WriteAt(blocks, offset); err != nil {
			return err
		}
		offset += longestWrite
	}
	return f.SyncData()
}

// alignedBuffer begins a block, and has room to the end of its last.
func alignedBuffer(size int) []byte {
	whole := int(wholeBlocks(int64(size)))
	room := make([]byte, whole+block)
	return room[-uintptr(unsafe.Pointer(&room[0]))%block:][:size:whole]
}

// growAligned is slices.Grow for an alignedBuffer.
func growAligned(buffer []byte, n int) []byte {
	if len(buffer)+n <= cap(buffer) {
		return buffer
	}
	return append(alignedBuffer(len(buffer) + max(n, len(buffer)/2))[:0], buffer...)
}

func wholeBlocks(bytes int64) int64 { return (bytes + block - 1) / block * block }
