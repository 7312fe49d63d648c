package peer

import (
	"errors"
	"sync"
	"time"

	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/noise"
)

const (
	// maxQueuedPongs is far below Limits.UnreadOutput, because a stranger can ask for pongs.
	maxQueuedPongs = 256 << 10
	// maxPooledBatch keeps one burst from pinning its memory in the pool.
	maxPooledBatch = 128 << 10
)

var errNotReading = errors.New("the peer does not read what we send")

// outbox is a link's unsent output.
type outbox struct {
	next    *batch // nil when nothing waits
	writing bool   // a goroutine is emptying it
	size    int    // bytes in next and in the write under way
}

// batch is encoded messages that go out in one write.
type batch struct {
	data     []byte
	ends     []int
	messages [][]byte
	pongs    int // bytes
}

var batches = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) split() [][]byte {
	start := 0
	for _, end := range b.ends {
		b.messages = append(b.messages, b.data[start:end:end])
		start = end
	}
	return b.messages
}

func (b *batch) recycle() {
	if cap(b.data) <= maxPooledBatch {
		clear(b.messages)
		*b = batch{data: b.data[:0], ends: b.ends[:0], messages: b.messages[:0]}
		batches.Put(b)
	}
}

func (s *session) Send(messages ...lnwire.Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queue(messages...) {
		s.expectAnswer()
	}
}

func (s *session) pong(size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queue(&lnwire.Pong{Ignored: make([]byte, size)}) {
		if s.out.next.pongs += size + messageOverhead; s.out.next.pongs > maxQueuedPongs {
			s.endLocked(errNotReading, 0)
		}
	}
}

// queue adds to the outbox, unless the link is ending. The caller holds mu.
func (s *session) queue(messages ...lnwire.Message) bool {
	if s.reason != nil || len(messages) == 0 {
		return false
	}
	if s.out.next == nil {
		s.out.next = batches.Get().(*batch)
	}
	b := s.out.next
	for _, m := range messages {
		start := len(b.data)
		b.data = lnwire.Encode(b.data, m)
		b.ends = append(b.ends, len(b.data))
		s.out.size += len(b.data) - start
	}
	if s.out.size > s.m.cfg.Limits.UnreadOutput {
		s.out.next = nil
		s.endLocked(errNotReading, 0)
		return false
	}
	s.life.sent = time.Now()
	if !s.out.writing {
		s.out.writing = true
		s.writer.Go(s.write)
	}
	return true
}

// write empties the outbox. It runs only while there is something to send.
func (s *session) write() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.out.next != nil {
		b := s.out.next
		s.out.next = nil
		s.mu.Unlock()
		err := s.stream.Write(b.split())
		size := len(b.data)
		b.recycle()
		if errors.Is(err, noise.ErrTooLong) {
			s.m.cfg.Log.Error("cannot send to a peer", "peer", s.peer, "error", err)
		}
		s.mu.Lock()
		s.out.size -= size
		if err != nil {
			s.out.next = nil
			s.endLocked(err, 0)
		}
	}
	s.out.writing = false
}
