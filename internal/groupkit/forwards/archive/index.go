package archive

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/groupkit/forwards"
)

// term is a fingerprint of something to search for. A false match costs only the reading of a frame.
type term uint32

// Every frame has anyForward, and each with a failure has anyFailure.
const (
	anyForward term = iota
	anyFailure
)

func mix(n uint64) term { return term(n * 0x9e3779b97f4a7c15 >> 32) }

func hashTerm(h *ln.Hash) term { return mix(binary.LittleEndian.Uint64(h[:])) }

func channelTerm(id ln.ShortID) term { return mix(uint64(id)) }

// posting says that the frame at an offset has a term.
type posting struct {
	term  term
	frame uint32
}

func framesWith(postings []posting, t term) (frames []uint32) {
	for _, p := range postings {
		if p.term == t {
			frames = append(frames, p.frame)
		}
	}
	return frames
}

// summary is all that stays in memory of a sealed segment.
type summary struct {
	// First and Last bound the times of its forwards.
	First    forwards.Stamp    `cbor:"1,keyasint,omitzero"`
	Last     forwards.Stamp    `cbor:"2,keyasint,omitzero"`
	Coverage forwards.Coverage `cbor:"3,keyasint,omitempty"`
}

// An index file is a hash table: the offset of each bucket in four bytes, a frame with the summary, and a frame of
// postings for each bucket.
const (
	buckets     = 1024
	summaryAt   = 4 * buckets
	postingSize = 8
)

func encodeIndex(s *summary, postings []posting) []byte {
	var starts, ends [buckets + 1]int
	for _, p := range postings {
		starts[p.term%buckets+1] += postingSize
	}
	for i := range buckets {
		starts[i+1] += starts[i]
	}
	ends = starts
	grouped := make([]byte, starts[buckets])
	for _, p := range postings {
		binary.BigEndian.PutUint64(grouped[ends[p.term%buckets]:], uint64(p.term)<<32|uint64(p.frame))
		ends[p.term%buckets] += postingSize
	}
	head := codec.Marshal(s)
	data := appendFrame(make([]byte, summaryAt, summaryAt+len(head)+len(grouped)+(buckets+1)*frameHeader), head)
	for i := range buckets {
		binary.BigEndian.PutUint32(data[4*i:], uint32(len(data)))
		data = appendFrame(data, grouped[starts[i]:ends[i]])
	}
	return data
}

func readSummary(index io.ReaderAt) (s summary, _ error) {
	body, err := readFrame(index, summaryAt)
	if err == nil {
		err = codec.Unmarshal(body, &s)
	}
	return s, err
}

// readBucket returns some postings, among which are all of a term's.
func readBucket(index io.ReaderAt, t term) ([]posting, error) {
	var offsets [8]byte
	if _, err := index.ReadAt(offsets[:], 4*int64(t%buckets)); err != nil {
		return nil, err
	}
	start, next := int64(binary.BigEndian.Uint32(offsets[:])), int64(binary.BigEndian.Uint32(offsets[4:]))
	body, err := readFrame(index, start)
	if err != nil {
		return nil, err
	}
	// No checksum covers the offsets, and a wrong one can name another bucket's frame. That ends in the wrong place.
	end := start + frameHeader + int64(len(body))
	if t%buckets == buckets-1 {
		if _, err := index.ReadAt(offsets[:1], end); !errors.Is(err, io.EOF) {
			return nil, cmp.Or(err, errDamaged)
		}
	} else if end != next {
		return nil, errDamaged
	}
	postings := make([]posting, len(body)/postingSize)
	for i := range postings {
		n := binary.BigEndian.Uint64(body[i*postingSize:])
		postings[i] = posting{term(n >> 32), uint32(n)}
	}
	return postings, nil
}
