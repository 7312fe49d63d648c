package archive

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/groupkit/forwards"
)

const (
	// frameBytes is about how much a search reads for each hit.
	frameBytes = 32 << 10
	// A segment is sealed at maxSegmentBytes, or sooner if the archive would have fewer than minSegments, or after segmentLife.
	maxSegmentBytes = 16 << 20
	minSegments     = 8
	segmentLife     = 6 * time.Hour
	// syncBytes spreads the writing of a segment, so that sealing it does not hold up the write-ahead log's flushes.
	syncBytes = 512 << 10
)

// writer owns the files. After an error it must be replaced.
type writer struct {
	*Config
	// sealed is in the order of their last forwards.
	sealed []*segment
	next   uint64
	// dropped has the end of each shard's newest batch that the limits have taken, so that none is copied back.
	dropped map[group.Index]forwards.Stamp
	// limit is MaxBytes, or less while the disk is low.
	limit int64
	// refusedCopy says that the last copy did not fit.
	refusedCopy bool
	// open is the segment being written since begun, or nil.
	open  *segment
	file  vfs.File
	begun time.Time
	frame []byte
	// expected is how many postings the last segment had.
	expected int
}

func openWriter(cfg *Config) (*writer, error) {
	if err := store.MakeDurably(cfg.FS, cfg.Dir); err != nil {
		return nil, err
	}
	names, err := cfg.FS.List(cfg.Dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	w := &writer{Config: cfg, limit: cfg.MaxBytes, dropped: map[group.Index]forwards.Stamp{}}
	for _, name := range names {
		if number, ok := segmentNumber(name); ok {
			s := newSegment(cfg.FS, cfg.Dir, number)
			if err := s.load(); err != nil {
				return nil, err
			}
			w.shelve(s)
			w.next = number + 1
		}
	}
	return w, nil
}

func (w *writer) shelve(s *segment) {
	at, _ := slices.BinarySearchFunc(w.sealed, s.Last+1, func(other *segment, last forwards.Stamp) int { return cmp.Compare(other.Last, last) })
	w.sealed = slices.Insert(w.sealed, at, s)
}

// replace gives a sealed segment a new index, unless it has gone. If that cannot be written, it stays in memory.
func (w *writer) replace(old, s *segment) {
	if i := slices.Index(w.sealed, old); i >= 0 {
		if err := s.seal(); err != nil {
			w.Log.Warn("cannot write an index of this machine's history of forwards", "file", s.path(indexSuffix), "err", err)
		}
		w.sealed = slices.Delete(w.sealed, i, i+1)
		w.shelve(s)
	}
}

// write takes batches as appendBatch has joined them.
func (w *writer) write(batches []byte) error {
	for {
		if err := w.tidy(); err != nil || len(batches) == 0 {
			return err
		}
		if err := w.writeFrame(cutFrame(&batches)); err != nil {
			return err
		}
	}
}

// writeApart gives old batches a segment of their own, so that they go when their own time is up.
func (w *writer) writeApart(batches []byte) error {
	apart := &writer{Config: w.Config, next: w.next}
	w.next++
	for len(batches) > 0 {
		if err := apart.writeFrame(cutFrame(&batches)); err != nil {
			return errors.Join(err, apart.close())
		}
	}
	if err := apart.seal(); err != nil {
		return err
	}
	w.shelve(apart.sealed[0])
	return w.tidy()
}

// cutFrame takes one frame's batches from the front.
func cutFrame(batches *[]byte) (body []byte) {
	var size int64
	for size < min(frameBytes, int64(len(*batches))) {
		size += batchSize((*batches)[size:])
	}
	body, *batches = (*batches)[:size], (*batches)[size:]
	return body
}

func (w *writer) writeFrame(body []byte) error {
	if w.open == nil {
		s := newSegment(w.FS, w.Dir, w.next)
		file, err := w.FS.Create(s.path(dataSuffix), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		s.postings = make([]posting, 0, w.expected+w.expected/8)
		w.open, w.next, w.begun = s, w.next+1, w.Now()
		w.file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: syncBytes})
	}
	w.frame = appendFrame(w.frame[:0], body)
	if _, err := w.file.Write(w.frame); err != nil {
		return err
	}
	return w.open.add(body)
}

func (w *writer) seal() error {
	s := w.open
	w.expected = len(s.postings)
	if err := errors.Join(w.close(), s.seal()); err != nil {
		return err
	}
	w.shelve(s)
	return nil
}

// tidy seals the open segment if it is due, and deletes what is past the limits.
func (w *writer) tidy() error {
	if s := w.open; s != nil && (s.bytes >= w.segmentBytes() || w.Now().Sub(w.begun) >= segmentLife) {
		if err := w.seal(); err != nil {
			return err
		}
	}
	total := w.total()
	w.adjustLimit(total)
	for len(w.sealed) > 0 && (total > w.limit || w.expired(w.sealed[0])) {
		goes := 0
		if !w.expired(w.sealed[0]) {
			goes = w.oldest()
		}
		total -= w.sealed[goes].bytes
		if err := w.remove(goes); err != nil {
			return err
		}
	}
	return nil
}

// total leaves room for the open segment and its index.
func (w *writer) total() int64 {
	total := 2 * w.segmentBytes()
	for _, s := range w.sealed {
		total += s.bytes
	}
	return total
}

// fits reports whether a copy, with its index, leaves a low disk within its slack. It would otherwise push out another.
func (w *writer) fits(batches []byte) bool {
	total := w.total()
	w.adjustLimit(total)
	w.refusedCopy = w.DiskLow() && total+2*int64(len(batches)) > w.limit
	return !w.refusedCopy
}

// cramped reports whether no more copies are wanted until the disk has room.
func (w *writer) cramped() bool { return w.refusedCopy && w.DiskLow() }

// adjustLimit stops the archive's growth while the disk is low. It frees no space: whatever is filling the disk would take that too,
// and no other copy may be left. The slack of two segments lets a brief shortage cost nothing.
func (w *writer) adjustLimit(total int64) {
	if w.DiskLow() {
		w.limit = min(w.limit, total+2*w.segmentBytes())
	} else {
		w.limit = w.MaxBytes
	}
}

func (w *writer) expired(s *segment) bool {
	oldBy := func(date time.Time) bool { return !date.IsZero() && s.Last < forwards.StampOf(date.Add(-w.KeepFor)) }
	return oldBy(w.Now()) && !w.DateUnknown() && oldBy(w.TipDate())
}

func (w *writer) segmentBytes() int64 { return min(maxSegmentBytes, w.MaxBytes/minSegments) }

// oldest is the sealed segment that gives way first. Those that a fast clock has dated would otherwise crowd out all new ones.
func (w *writer) oldest() int {
	last := len(w.sealed) - 1
	if s := w.sealed[last]; s.number < w.sealed[0].number && s.Last > forwards.StampOf(w.Now().Add(segmentLife)) {
		return last
	}
	return 0
}

func (w *writer) remove(i int) error {
	s := w.sealed[i]
	w.sealed = slices.Delete(w.sealed, i, i+1)
	for shard, spans := range s.Coverage {
		w.dropped[shard] = max(w.dropped[shard], spans[len(spans)-1].Through)
	}
	return s.remove()
}

// sync flushes the open segment, and the names of all the files.
func (w *writer) sync() error {
	if w.open != nil {
		if err := w.file.Sync(); err != nil {
			return err
		}
	}
	return wal.SyncDir(w.FS, w.Dir)
}

// close flushes the open segment, and leaves it unsealed.
func (w *writer) close() error {
	if w.open == nil {
		return nil
	}
	w.open = nil
	return errors.Join(w.file.Sync(), w.file.Close())
}

// snapshot returns the segments, for a search on another goroutine.
func (w *writer) snapshot() []*segment {
	segments := slices.Clone(w.sealed)
	if w.open != nil {
		segments = append(segments, w.open.snapshot())
	}
	return segments
}
