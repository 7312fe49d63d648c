// Package wal is a machine's write-ahead log: checksummed segments, shared by all its groups, with
// one flush for everything that is waiting.
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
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
	keptBuffer = 4 << 20

	// Rewritten is the category of a segment that is opened to be given bytes that it already holds.
	Rewritten vfs.DiskWriteCategory = "rewritten-log"
)

// Log has no goroutine of its own. Append may be called from any goroutine, Flush from one, and
// DropBefore from one.
type Log struct {
	fs           vfs.FS
	dir          string
	segmentBytes int64
	oldest       uint64
	current      atomic.Uint64
	logged       atomic.Int64

	mu      sync.Mutex
	waiting batch

	spare  batch
	empty  []byte // room for an empty frame
	file   vfs.File
	layout layout
	offset int64
	failed error

	watchers []func(Position)
	witness  func(Position) (durable bool)

	receipts   vfs.File
	receipt    [receiptSize]byte
	everyFlush bool
	// receiptsNamed says that the name of the current file of receipts is durable.
	receiptsNamed bool

	// recycleFrom is the first segment that may become the spare, or zero if none may.
	recycleFrom uint64
	inPlace     bool
	hasSpare    atomic.Bool
}

// batch is one frame in the making, and those who wait for it.
type batch struct {
	frame   []byte // in an alignedBuffer, so that it is written from there
	flushed []func()
}

// Open passes every stored record to visit, oldest first, and then begins a new segment. visit
// must copy what it keeps. A segment is closed once it holds segmentBytes.
func Open(fs vfs.FS, dir string, segmentBytes int64, visit func(record []byte) error) (*Log, error) {
	return OpenAfter(fs, dir, segmentBytes, visit, func(Position) error { return nil })
}

// OpenAfter is Open for a caller that must judge where the log ends, before a new segment hides that.
func OpenAfter(fs vfs.FS, dir string, segmentBytes int64, visit func(record []byte) error, judge func(end Position) error, options ...func(*Log)) (*Log, error) {
	l := &Log{fs: fs, dir: dir, segmentBytes: segmentBytes, oldest: 1}
	for _, set := range options {
		set(l)
	}
	if err := l.read(visit, l.rewriteLast); err != nil {
		return nil, fmt.Errorf("reading the log: %w", err)
	}
	if err := judge(l.position()); err != nil {
		return nil, err
	}
	err := l.removeSpare()
	if err == nil {
		err = l.beginSegment()
	}
	if err != nil {
		return nil, fmt.Errorf("writing the log in %s: %w", dir, err)
	}
	return l, nil
}

// Read passes every stored record to visit, as Open does, and writes nothing.
func Read(fs vfs.FS, dir string, visit func(record []byte) error) error {
	return (&Log{fs: fs, dir: dir}).read(visit, func(*segment) error { return nil })
}

func (l *Log) path(number uint64) string {
	return l.fs.PathJoin(l.dir, fmt.Sprintf("%016x%s", number, suffix))
}

// Extent returns the numbers of the first and last segments in a directory, or zeros if it has none.
func Extent(fs vfs.FS, dir string) (first, last uint64, err error) {
	l := &Log{fs: fs, dir: dir}
	numbers, err := l.list(suffix)
	if err != nil || len(numbers) == 0 {
		return 0, 0, err
	}
	first, last = numbers[0], numbers[len(numbers)-1]
	if begun, err := l.begun(last); begun || err != nil {
		return first, last, err
	}
	if first == last {
		return 0, 0, nil
	}
	return first, last - 1, nil
}

// RemoveBefore deletes the earlier segments of a log that is not open, whatever gaps they have.
func RemoveBefore(fs vfs.FS, dir string, number uint64) error {
	l := &Log{fs: fs, dir: dir}
	numbers, err := l.list(suffix)
	for _, n := range numbers {
		if n >= number || err != nil {
			break
		}
		if err = fs.Remove(receiptPath(l.path(n))); err == nil || errors.Is(err, os.ErrNotExist) {
			err = fs.Remove(l.path(n))
		}
	}
	return err
}

// begun is false for a segment whose header may have been torn. It holds no record, and is made again.
func (l *Log) begun(number uint64) (bool, error) {
	s, err := l.openSegment(number)
	if err != nil {
		return false, err
	}
	defer s.file.Close()
	if s.size < headerSize || s.size > saltedHeaderSize {
		return s.size > saltedHeaderSize, nil
	}
	if err := s.readHeader(); !errors.Is(err, ErrCorrupt) {
		return true, err
	}
	return false, nil
}

func (l *Log) openSegment(number uint64) (s *segment, err error) {
	s = &segment{layout: layout{number: number}, path: l.path(number)}
	s.file, err = l.fs.Open(s.path)
	if err != nil {
		return nil, err
	}
	info, err := s.file.Stat()
	if err != nil {
		return nil, errors.Join(err, s.file.Close())
	}
	s.size = info.Size()
	return s, nil
}

func (l *Log) list(suffix string) ([]uint64, error) {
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

// read replays the segments and, if all are sound, passes each to finish.
func (l *Log) read(visit func([]byte) error, finish func(*segment) error) error {
	first, last, err := Extent(l.fs, l.dir)
	if err != nil {
		return err
	}
	l.oldest = max(first, 1)
	l.current.Store(last)
	var segments []*segment
	for number := l.oldest; number <= last; number++ {
		s, err := l.openSegment(number)
		if errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("%w: %s is missing", ErrCorrupt, l.path(number))
		} else if err != nil {
			return err
		}
		defer s.file.Close()
		if s.size < headerSize {
			return s.corrupt(s.size)
		}
		if err := s.readHeader(); err != nil {
			return err
		}
		segments = append(segments, s)
	}

	for i, s := range segments[:max(len(segments)-1, 0)] {
		length := segments[i+1].previousLength
		end, err := s.replay(min(length, s.size), visit)
		if err != nil {
			return err
		}
		if end != length {
			return s.corrupt(end)
		}
	}
	if len(segments) > 0 {
		s := segments[len(segments)-1]
		if l.offset, err = s.replay(s.size, visit); err != nil {
			return err
		}
		if err := s.checkTorn(l.offset); err != nil {
			return err
		}
	}
	if err := l.checkReceipts(last, l.offset); err != nil {
		return err
	}
	for _, s := range segments {
		if err := finish(s); err != nil {
			return err
		}
	}
	return nil
}

// rewriteLast makes all that was read of a segment durable. A run ends at its first failure, so only the last write can be
// missing from the disk. A sync would not do: after a failed one Linux keeps the pages in its cache, and calls them clean.
func (l *Log) rewriteLast(s *segment) error {
	f, err := l.fs.OpenReadWrite(s.path, Rewritten)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(s.last.data, s.last.offset)
	return errors.Join(err, f.Sync(), f.Close())
}

func (l *Log) beginSegment() error {
	number := l.current.Load() + 1
	begin := l.createSegment
	if l.hasSpare.Load() {
		begin = l.reuseSpare
	} else if l.inPlace {
		begin = l.useBlank
	}
	f, shape, err := begin(number)
	if err != nil {
		return err
	}
	if err := SyncDir(l.fs, l.dir); err != nil {
		return errors.Join(err, f.Close())
	}
	receipts, err := l.fs.Create(receiptPath(l.path(number)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return errors.Join(err, f.Close())
	}
	err = l.closeSegment()
	l.file, l.layout, l.receipts, l.offset = f, shape, receipts, shape.start()
	l.receiptsNamed = false
	l.current.Store(number)
	return err
}

func (l *Log) createSegment(number uint64) (vfs.File, layout, error) {
	shape := newLayout(number, false)
	f, err := l.fs.Create(l.path(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, shape, err
	}
	if err := writeAndSync(f, shape.header(l.offset)); err != nil {
		return nil, shape, errors.Join(err, f.Close())
	}
	return f, shape, nil
}

func (l *Log) closeSegment() error {
	if l.file == nil {
		return nil
	}
	return errors.Join(l.file.Close(), l.receipts.Close())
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
	most := frameHead
	for _, r := range records {
		most += binary.MaxVarintLen64 + len(r)
	}
	w.frame = growAligned(w.frame, most)
	for _, r := range records {
		if len(w.frame) == 0 {
			w.frame = append(w.frame, make([]byte, frameHead)...)
		}
		w.frame = append(binary.AppendUvarint(w.frame, uint64(len(r))), r...)
	}
	w.flushed = append(w.flushed, flushed)
}

// Flush makes everything that is queued durable, with one write and one sync, or three if it gives receipts.
// A failure is final: the kernel may have dropped the pages, so a second try could succeed and prove nothing.
func (l *Log) Flush() error {
	if l.failed != nil {
		return l.failed
	}
	l.mu.Lock()
	b := l.waiting
	l.waiting = l.spare
	l.mu.Unlock()

	if len(b.frame) > 0 {
		err := l.write(b.frame)
		if err == nil && l.everyFlush {
			err = l.attest()
		}
		if err != nil {
			return l.fail(err)
		}
		for _, reached := range l.watchers {
			reached(l.position())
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
	if l.offset >= l.segmentBytes {
		if err := l.beginSegment(); err != nil {
			return l.fail(err)
		}
	}
	return nil
}

func (l *Log) write(frame []byte) (err error) {
	l.layout.seal(frame, l.offset)
	if l.layout.recycled {
		err = writeBlocks(l.file, frame, l.offset)
	} else {
		err = writeAndSync(l.file, frame)
	}
	l.offset = l.layout.next(l.offset + int64(len(frame)))
	l.logged.Add(int64(len(frame)))
	return err
}

// attest follows what has been flushed with an empty frame, so that later damage to it cannot pass for a torn write.
// That needs a sync of its own: within one write, the empty frame might reach the disk and the records not.
func (l *Log) attest() error {
	l.empty = growAligned(l.empty, frameHead)
	if err := l.write(l.empty[:frameHead]); err != nil {
		return err
	}
	return l.writeReceipt()
}

func (l *Log) fail(err error) error {
	l.failed = fmt.Errorf("writing the log in %s: %w", l.dir, err)
	return l.failed
}

// EndAt changes the size at which a flush closes a segment. It belongs on the goroutine that flushes.
func (l *Log) EndAt(bytes int64) { l.segmentBytes = bytes }

// Segment returns the number of the segment that is being written.
func (l *Log) Segment() uint64 { return l.current.Load() }

// Logged counts the bytes of records that have been written since Open, with their framing.
func (l *Log) Logged() int64 { return l.logged.Load() }

// DropBefore deletes the segments below a number that Segment returned.
func (l *Log) DropBefore(number uint64) error {
	for ; l.oldest < number; l.oldest++ {
		if err := l.fs.Remove(receiptPath(l.path(l.oldest))); err != nil && !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("trimming the log in %s: %w", l.dir, err)
		}
		// One at a time, so that a crash cannot leave a gap.
		if err := l.retire(l.oldest); err != nil {
			return fmt.Errorf("trimming the log in %s: %w", l.dir, err)
		}
	}
	return nil
}

// Close drops what is still queued, and attests the rest.
func (l *Log) Close() error {
	var err error
	if l.failed == nil && l.offset > l.layout.start() {
		err = l.attest()
	}
	return errors.Join(err, l.closeSegment())
}
