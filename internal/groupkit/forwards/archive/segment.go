package archive

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/groupkit/forwards"
)

// The digit in the suffixes is the version of the files' layout.
const dataSuffix, indexSuffix = ".log1", ".index1"

// segment is one data file. Until it is sealed with an index file, its postings are in memory.
type segment struct {
	fs     vfs.FS
	dir    string
	number uint64
	// bytes counts both files.
	bytes int64
	summary
	sealed   bool
	postings []posting
}

func newSegment(files vfs.FS, dir string, number uint64) *segment {
	return &segment{fs: files, dir: dir, number: number, summary: summary{First: math.MaxInt64, Coverage: forwards.Coverage{}}}
}

func segmentNumber(name string) (uint64, bool) {
	digits, isData := strings.CutSuffix(name, dataSuffix)
	number, err := strconv.ParseUint(digits, 10, 64)
	return number, isData && err == nil
}

func (s *segment) path(suffix string) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf("%012d%s", s.number, suffix))
}

// add indexes the next frame.
func (s *segment) add(body []byte) error {
	frame, failed := uint32(s.bytes), false
	s.bytes += frameHeader + int64(len(body))
	s.postings = append(s.postings, posting{anyForward, frame})
	return eachBatch(body, func(shard group.Index, b *forwards.Batch) {
		s.First, s.Last = min(s.First, b.At()), max(s.Last, b.At())
		s.Coverage[shard] = s.Coverage[shard].With(b.Span)
		for i := range b.Forwards {
			f := &b.Forwards[i]
			s.postings = append(s.postings, posting{hashTerm(&f.Hash), frame}, posting{channelTerm(f.In), frame}, posting{channelTerm(f.Out), frame})
			if f.Failed() && !failed {
				failed, s.postings = true, append(s.postings, posting{anyFailure, frame})
			}
		}
	})
}

// snapshot returns a copy that later frames do not change.
func (s *segment) snapshot() *segment {
	c := *s
	c.Coverage = forwards.Coverage{}
	c.Coverage.Merge(s.Coverage)
	return &c
}

// seal writes the index file, all or nothing.
func (s *segment) seal() error {
	data, draft := encodeIndex(&s.summary, s.postings), s.fs.PathJoin(s.dir, "index.tmp")
	file, err := s.fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	s.sealed, s.postings, s.bytes = true, nil, s.bytes+int64(len(data))
	return s.fs.Rename(draft, s.path(indexSuffix))
}

// load reads a segment's summary. Without a good index file, it makes one.
func (s *segment) load() error {
	if s.loadSummary() == nil {
		return s.measure()
	}
	whole, err := s.scan()
	if err != nil || !whole { // The next start reads it again.
		return err
	}
	if err := s.seal(); err != nil {
		return err
	}
	return s.measure()
}

// scan indexes the frames before the first bad one. It reports false if a read has failed, which may hide sound ones.
func (s *segment) scan() (whole bool, _ error) {
	data, err := s.fs.Open(s.path(dataSuffix))
	if err != nil {
		return false, err
	}
	defer data.Close()
	for {
		body, err := readFrame(data, s.bytes)
		if err != nil {
			return errors.Is(err, errDamaged) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF), nil
		}
		if s.add(body) != nil {
			return true, nil // It is the first bad one.
		}
	}
}

func (s *segment) measure() error {
	s.bytes = 0
	for _, suffix := range []string{dataSuffix, indexSuffix} {
		info, err := s.fs.Stat(s.path(suffix))
		if err != nil {
			return err
		}
		s.bytes += info.Size()
	}
	return nil
}

func (s *segment) loadSummary() error {
	index, err := s.fs.Open(s.path(indexSuffix))
	if err != nil {
		return err
	}
	defer index.Close()
	stored, err := readSummary(index)
	if err == nil {
		s.summary, s.sealed = stored, true
	}
	return err
}

// remove deletes the index first, since one without its data would never be found again.
func (s *segment) remove() error {
	for _, suffix := range []string{indexSuffix, dataSuffix} {
		if err := s.fs.Remove(s.path(suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
