package hashes

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// Queue hashes messages two at a time. One hash is a long chain, which leaves the processor half idle. The zero
// Queue is ready for use.
type Queue struct {
	// text holds the messages, each with its padding.
	text []byte
	jobs []job
}

type job struct {
	out *[32]byte
	// The message is from start to end, and its padding goes on to padded.
	start, end, padded int
	twice              bool
}

// queueLength keeps the text in the processor's first cache.
const queueLength = 16

// Text returns what the next message must be appended to, and then be given to SHA256 or Double.
func (q *Queue) Text() []byte { return q.text }

// SHA256 queues the message that was appended to Text. out is valid after the next Flush.
func (q *Queue) SHA256(out *[32]byte, text []byte) { q.add(out, text, false) }

// Double is the same for SHA-256 applied twice.
func (q *Queue) Double(out *[32]byte, text []byte) { q.add(out, text, true) }

func (q *Queue) add(out *[32]byte, text []byte, twice bool) {
	const block, lengthSize = sha256.BlockSize, 8
	start, end := len(q.text), len(text)
	padded := (end+lengthSize)&^(block-1) + block
	text = slices.Grow(text, block+lengthSize)
	*(*[block + lengthSize]byte)(text[end:cap(text)]) = [block + lengthSize]byte{0x80}
	q.text = text[:padded]
	binary.BigEndian.PutUint64(q.text[padded-lengthSize:], 8*uint64(end-start))
	q.jobs = append(q.jobs, job{out, start, end, padded, twice})
	if len(q.jobs) == queueLength {
		q.Flush()
	}
}

// Flush hashes all that is queued.
func (q *Queue) Flush() {
	sumAll(q.text, q.jobs)
	clear(q.jobs)
	q.text, q.jobs = q.text[:0], q.jobs[:0]
}

func librarySumAll(text []byte, jobs []job) {
	for _, j := range jobs {
		librarySum(j.out, text[j.start:j.end], j.twice)
	}
}
