package mesh

import (
	"slices"
	"sync"
	"time"
)

// A full link must not hold up the few bytes that keep leaders in place and commit their records. So it has three queues, and
// each write takes only a batch of the lower ones. Messages keep their order only within a lane. See journal/full-links.md.

// Lane says how soon a message must leave a link that is behind.
type Lane uint8

// The lanes.
const (
	Ordinary Lane = iota
	// Prompt messages all leave in the next write.
	Prompt
	// Bulk takes what the others leave, but about a fifth of a full link at least.
	Bulk
	laneCount
)

const (
	// A batch is closed once it has batchBytes. No frame is divided.
	batchBytes = 64 << 10
	// bulkShare is how many bytes of the other lanes may pass for each of a bulk batch that waits.
	bulkShare = 4
	// A buffer begins with room for a batch and most frames that can close one. One of up to keptBuffer is used again.
	newBuffer, keptBuffer = batchBytes * 3 / 2, 1 << 20
)

// spareBuffers serves all links. A burst takes many, and the collector frees those that the next does not need.
var spareBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, newBuffer)) }}

func recycle(buffer []byte) {
	if cap(buffer) <= keptBuffer {
		spareBuffers.Put(new(buffer[:0]))
	}
}

// batch is whole frames, and when the first of them was queued.
type batch struct {
	frames []byte
	since  time.Time
}

type lane struct {
	batches []batch
	bytes   int
}

// lanes is what waits to leave on one link.
type lanes struct {
	of [laneCount]lane
	// passed counts the bytes that have gone ahead of the first bulk batch.
	passed int
}

func (q *lanes) add(to Lane, r route, message []byte) {
	l := &q.of[to]
	if n := len(l.batches); n == 0 || len(l.batches[n-1].frames) >= batchBytes {
		l.batches = append(l.batches, batch{frames: *spareBuffers.Get().(*[]byte), since: time.Now()})
	}
	b := &l.batches[len(l.batches)-1]
	before := len(b.frames)
	b.frames = r.appendFrame(b.frames, message)
	l.bytes += len(b.frames) - before
}

func (l *lane) pop() []byte {
	frames := l.batches[0].frames
	l.batches, l.bytes = slices.Delete(l.batches, 0, 1), l.bytes-len(frames)
	return frames
}

func (q *lanes) empty() bool { return q.of[Prompt].bytes+q.of[Ordinary].bytes+q.of[Bulk].bytes == 0 }

// oldest returns when the message that has waited longest was queued, or the zero time. Bulk is meant to wait, and does not count.
func (q *lanes) oldest() (since time.Time) {
	for _, l := range q.of[:Bulk] {
		if len(l.batches) > 0 && (since.IsZero() || l.batches[0].since.Before(since)) {
			since = l.batches[0].since
		}
	}
	return since
}

// take returns the buffers to write next, in exchange for those that it returned last time.
func (q *lanes) take(used [][]byte) [][]byte {
	for _, buffer := range used {
		recycle(buffer)
	}
	next := slices.Delete(used, 0, len(used))
	prompt, ordinary, bulk := &q.of[Prompt], &q.of[Ordinary], &q.of[Bulk]
	before := prompt.bytes + ordinary.bytes
	for prompt.bytes > 0 {
		next = append(next, prompt.pop())
	}
	if ordinary.bytes > 0 {
		next = append(next, ordinary.pop())
	}
	if len(next) == 2 && len(next[0])+len(next[1]) <= 2*batchBytes { // The usual case, which is not worth two packets.
		joined := append(next[1], next[0]...)
		recycle(next[0])
		next = append(slices.Delete(next, 0, 2), joined)
	}
	if bulk.bytes > 0 {
		q.passed += before - ordinary.bytes
		if ordinary.bytes == 0 || q.passed >= bulkShare*len(bulk.batches[0].frames) {
			next, q.passed = append(next, bulk.pop()), 0
		}
	}
	return next
}
