package archive

import (
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/forwards"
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
	// sealed is oldest first.
	sealed []*segment
	next   uint64
	// open is the segment being written since begun, or nil.
	open  *segment
	file  vfs.File
	begun time.Time
	frame []byte
	// expected is how many postings the last segment had.
	expected int
}

func openWriter(cfg *Config) (*writer, error) {
	if err := cfg.FS.MkdirAll(cfg.Dir, 0o700); err != nil {
		return nil, err
	}
	names, err := cfg.FS.List(cfg.Dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	w := &writer{Config: cfg}
	for _, name := range names {
		if number, ok := segmentNumber(name); ok {
			s := newSegment(cfg.FS, cfg.Dir, number)
			if err := s.load(); err != nil {
				return nil, err
			}
			w.sealed, w.next = append(w.sealed, s), number+1
		}
	}
	return w, nil
}

// write takes batches as appendBatch has joined them.
func (w *writer) write(batches []byte) error {
	if len(w.sealed) > 0 && w.DiskLow() { // One at a time, since the free space is measured only now and then.
		if err := w.removeOldest(); err != nil {
			return err
		}
	}
	for {
		if err := w.tidy(); err != nil || len(batches) == 0 {
			return err
		}
		var size int64
		for size < min(frameBytes, int64(len(batches))) {
			size += batchSize(batches[size:])
		}
		if err := w.writeFrame(batches[:size]); err != nil {
			return err
		}
		batches = batches[size:]
	}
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

// tidy seals the open segment if it is due, and deletes what is past the limits.
func (w *writer) tidy() error {
	if s := w.open; s != nil && (s.bytes >= w.segmentBytes() || w.Now().Sub(w.begun) >= segmentLife) {
		w.expected = len(s.postings)
		if err := errors.Join(w.close(), s.seal()); err != nil {
			return err
		}
		w.sealed = append(w.sealed, s)
	}
	total := 2 * w.segmentBytes() // room for the open one and its index
	for _, s := range w.sealed {
		total += s.bytes
	}
	for len(w.sealed) > 0 && (total > w.MaxBytes || w.expired(w.sealed[0])) {
		total -= w.sealed[0].bytes
		if err := w.removeOldest(); err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) expired(s *segment) bool {
	oldBy := func(date time.Time) bool { return !date.IsZero() && s.Last < forwards.StampOf(date.Add(-w.KeepFor)) }
	return oldBy(w.Now()) && !w.DateUnknown() && oldBy(w.TipDate())
}

func (w *writer) segmentBytes() int64 { return min(maxSegmentBytes, w.MaxBytes/minSegments) }

func (w *writer) removeOldest() error {
	s := w.sealed[0]
	w.sealed = w.sealed[1:]
	return s.remove()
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
