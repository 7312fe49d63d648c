// Package wal is a machine's write-ahead log: checksummed segments, shared by all its groups, with
// one flush for everything that is waiting.
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	suffix = ".log"
	// keptBuffer is the largest buffer that is kept after a burst.
	keptBuffer = 1 << 20
)

// Log has no goroutine of its own. Append may be called from any goroutine, Flush from one, and
// DropBefore from one.
type Log struct {
	fs           vfs.FS
	dir          string
	segmentBytes int64
	// shortBy is taken off the size of the current segment.
	shortBy int64
	oldest  uint64
	current atomic.Uint64

	mu      sync.Mutex
	waiting batch

	spare  batch
	file   vfs.File
	offset int64
	failed error
}

// batch is one frame in the making, and those who wait for it.
type batch struct {
	frame   []byte
	flushed []func()
}

// Open passes every stored record to visit, oldest first, and then begins a new segment. visit
// must copy what it keeps. A segment is closed once it holds segmentBytes.
func Open(fs vfs.FS, dir string, segmentBytes int64, visit func(record []byte) error) (*Log, error) {
	l := &Log{fs: fs, dir: dir, segmentBytes: segmentBytes, oldest: 1}
	if err := l.recover(visit); err != nil {
		return nil, fmt.Errorf("reading the log: %w", err)
	}
	if err := l.beginSegment(); err != nil {
		return nil, fmt.Errorf("writing the log in %s: %w", dir, err)
	}
	return l, nil
}

func (l *Log) path(number uint64) string {
	return l.fs.PathJoin(l.dir, fmt.Sprintf("%016x%s", number, suffix))
}

func (l *Log) list() ([]uint64, error) {
	names, err := l.fs.List(l.dir)
	var numbers []uint64
	for _, name := range names {
		digits, ok := strings.CutSuffix(name, suffix)
		if n, err := strconv.ParseUint(digits, 16, 64); ok && err == nil {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func (l *Log) recover(visit func([]byte) error) error {
	numbers, err := l.list()
	if err != nil {
		return err
	}
	var segments []*segment
	for i, number := range numbers {
		if number != numbers[0]+uint64(i) {
			return fmt.Errorf("%w: %s is missing", ErrCorrupt, l.path(numbers[0]+uint64(i)))
		}
		s := &segment{path: l.path(number), number: number}
		if s.file, err = l.fs.Open(s.path); err != nil {
			return err
		}
		defer s.file.Close()
		info, err := s.file.Stat()
		if err != nil {
			return err
		}
		s.size = info.Size()
		if s.size <= headerSize && i == len(numbers)-1 {
			break // It holds no record and its header may be torn, so it is made again.
		}
		if s.size < headerSize {
			return s.corrupt(s.size)
		}
		if err := s.readHeader(); err != nil {
			return err
		}
		segments = append(segments, s)
	}
	if len(numbers) > 0 {
		l.oldest = numbers[0]
	}
	l.current.Store(l.oldest + uint64(len(segments)) - 1)

	for i, s := range segments {
		if i == len(segments)-1 {
			return l.recoverLast(s, visit)
		}
		length := segments[i+1].previousLength
		end, err := s.replay(min(length, s.size), visit)
		if err != nil {
			return err
		}
		if end != length {
			return s.corrupt(end)
		}
	}
	return nil
}

func (l *Log) recoverLast(s *segment, visit func([]byte) error) (err error) {
	if l.offset, err = s.replay(s.size, visit); err != nil {
		return err
	}
	if err := s.checkTorn(l.offset); err != nil {
		return err
	}
	// If only the process died, what was just read may not be on the disk yet.
	f, err := l.fs.OpenReadWrite(s.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func (l *Log) beginSegment() error {
	number := l.current.Load() + 1
	f, err := l.fs.Create(l.path(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = writeAndSync(f, encodeHeader(number, l.offset)); err == nil {
		err = SyncDir(l.fs, l.dir)
	}
	if err != nil {
		return errors.Join(err, f.Close())
	}
	old := l.file
	l.file, l.offset = f, headerSize
	l.current.Store(number)
	if old != nil {
		return old.Close()
	}
	return nil
}

func writeAndSync(f vfs.File, data []byte) error {
	if _, err := f.Write(data); err != nil {
		return err
	}
	return f.SyncData()
}

// SyncDir makes the names in a directory durable.
func SyncDir(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// Append queues records, which may be none. The Flush that makes them and all earlier ones durable
// calls flushed, which must not block. Callers bound what they have outstanding.
func (l *Log) Append(records [][]byte, flushed func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := &l.waiting
	for _, r := range records {
		if len(w.frame) == 0 {
			w.frame = append(w.frame, make([]byte, frameHead)...)
		}
		w.frame = append(binary.AppendUvarint(w.frame, uint64(len(r))), r...)
	}
	w.flushed = append(w.flushed, flushed)
}

// Flush makes everything that is queued durable, with one write and one sync. A failure is final:
// the kernel may have dropped the pages, so a second try could succeed and prove nothing.
func (l *Log) Flush() error {
	if l.failed != nil {
		return l.failed
	}
	l.mu.Lock()
	b := l.waiting
	l.waiting = l.spare
	l.mu.Unlock()

	if len(b.frame) > 0 {
		if err := l.write(b.frame); err != nil {
			return l.fail(err)
		}
	}
	for _, flushed := range b.flushed {
		flushed()
	}
	clear(b.flushed)
	l.spare = batch{flushed: b.flushed[:0]}
	if cap(b.frame) <= keptBuffer {
		l.spare.frame = b.frame[:0]
	}
	if l.offset >= l.segmentBytes-l.shortBy {
		l.shortBy = 0
		if err := l.beginSegment(); err != nil {
			return l.fail(err)
		}
	}
	return nil
}

func (l *Log) write(frame []byte) error {
	sealFrame(frame, l.current.Load(), l.offset)
	l.offset += int64(len(frame))
	return writeAndSync(l.file, frame)
}

func (l *Log) fail(err error) error {
	l.failed = fmt.Errorf("writing the log in %s: %w", l.dir, err)
	return l.failed
}

// Shorten closes the current segment that many bytes early. It belongs on the goroutine that flushes.
func (l *Log) Shorten(bytes int64) { l.shortBy = bytes }

// Segment returns the number of the segment that is being written.
func (l *Log) Segment() uint64 { return l.current.Load() }

// DropBefore deletes the segments below a number that Segment returned.
func (l *Log) DropBefore(number uint64) error {
	for ; l.oldest < number; l.oldest++ {
		// One at a time, so that a crash cannot leave a gap.
		if err := errors.Join(l.fs.Remove(l.path(l.oldest)), SyncDir(l.fs, l.dir)); err != nil {
			return fmt.Errorf("trimming the log in %s: %w", l.dir, err)
		}
	}
	return nil
}

// Close drops what is still queued. It ends the segment with an empty frame, so that later damage
// to the last records cannot pass for a torn write.
func (l *Log) Close() error {
	var err error
	if l.failed == nil && l.offset > headerSize {
		err = l.write(make([]byte, frameHead))
	}
	return errors.Join(err, l.file.Close())
}
