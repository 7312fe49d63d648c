package store

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"harborlane.example/spliced/internal/sys/poison"
)

// values is the memory of a table's values, in chunks that have no pointers. Most values are overwritten or deleted within a
// second, so each one's room goes to the next of about its size. See journal/recycled-records.md.
type values struct {
	chunks [][]byte
	// open is the chunk that new room is cut from, and left is how much of its end is unused.
	open, left int
	// vacant has the rooms that are free, by class. Their lengths mean nothing.
	vacant [][]place
	// While there are readers elsewhere, the rooms that are freed wait in held.
	readers *atomic.Int32
	held    []place
	bytes   int
}

// place is where a value is. A deletion's is zero.
type place struct{ chunk, start, length uint32 }

const (
	// A table's chunks grow with it, since a phone's has few rows.
	leastChunk, mostChunk = 512, 128 << 10
	// A value that is longer than longValue has a chunk to itself.
	longValue = 8 << 10
)

// classOf rounds a length up to a multiple of 16, or beyond 256 to one of eight steps between powers of two.
func classOf(length uint32) (class, room int) {
	shift := max(bits.Len32(length-1)-4, 4)
	steps := int((length - 1) >> shift)
	return (shift-4)*8 + steps, (steps + 1) << shift
}

func (v *values) at(p place) []byte {
	if p.length == 0 {
		return nil
	}
	return v.chunks[p.chunk][p.start : p.start+p.length : p.start+p.length]
}

// add copies a value, which may be nil.
func (v *values) add(value []byte) (p place) {
	if len(value) == 0 {
		return p
	}
	if len(value) > longValue {
		v.chunks, v.bytes = append(v.chunks, slices.Clone(value)), v.bytes+len(value)
		return place{chunk: uint32(len(v.chunks) - 1), length: uint32(len(value))}
	}
	if class, room := classOf(uint32(len(value))); class < len(v.vacant) && len(v.vacant[class]) > 0 {
		last := len(v.vacant[class]) - 1
		p, v.vacant[class] = v.vacant[class][last], v.vacant[class][:last]
	} else {
		p = v.cut(room)
	}
	p.length = uint32(len(value))
	copy(v.chunks[p.chunk][p.start:], value)
	return p
}

func (v *values) cut(room int) place {
	if v.left < room {
		v.open, v.left = len(v.chunks), max(room, min(max(v.bytes/2, leastChunk), mostChunk))
		v.chunks, v.bytes = append(v.chunks, make([]byte, v.left)), v.bytes+v.left
	}
	start := len(v.chunks[v.open]) - v.left
	v.left -= room
	return place{chunk: uint32(v.open), start: uint32(start)}
}

func (v *values) free(p place) {
	switch {
	case p.length == 0:
	case p.length > longValue:
		v.chunks[p.chunk], v.bytes = nil, v.bytes-int(p.length)
	case v.readers == nil:
		v.vacate(p)
	case v.readers.Load() > 0:
		v.held = append(v.held, p)
	default:
		for _, held := range append(v.held, p) {
			v.vacate(held)
		}
		v.readers, v.held = nil, nil
	}
}

func (v *values) vacate(p place) {
	if poison.Enabled {
		poison.Bytes(v.at(p))
	}
	class, _ := classOf(p.length)
	for len(v.vacant) <= class {
		v.vacant = append(v.vacant, nil)
	}
	v.vacant[class] = append(v.vacant[class], p)
}

// share returns a view of the present values, which stay as they are until release is called. Any goroutine may do that.
func (v *values) share() (view values, release func()) {
	if v.readers == nil {
		v.readers = new(atomic.Int32)
	}
	readers := v.readers
	readers.Add(1)
	return values{chunks: slices.Clone(v.chunks)}, sync.OnceFunc(func() { readers.Add(-1) })
}

// reset frees all values, none of which may be shared, and keeps one chunk.
func (v *values) reset() {
	for class := range v.vacant {
		v.vacant[class] = v.vacant[class][:0]
	}
	var kept []byte
	if v.left > 0 {
		kept = v.chunks[v.open]
		poison.Bytes(kept)
	}
	clear(v.chunks)
	v.chunks, v.open, v.left, v.bytes = append(v.chunks[:0], kept), 0, len(kept), len(kept)
}
