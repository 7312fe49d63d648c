package peer

import (
	"errors"
	"sync"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/noise"
	"harborlane.example/spliced/internal/sys/socket"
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
	eager   eagerWriter
}

// eagerWriter gives a socket what it takes without waiting, and keeps the rest.
type eagerWriter struct {
	socket socket.Conn
	rest   []byte
}

func (w *eagerWriter) Write(p []byte) (_ int, err error) {
	sent := 0
	if len(w.rest) == 0 {
		if sent, err = w.socket.TryWrite(p); err != nil {
			return sent, err
		}
	}
	w.rest = append(w.rest, p[sent:]...)
	return len(p), nil
}

// batch is encoded messages that go out in one write.
type batch struct {
	data     []byte
	ends     []int
	messages [][]byte
	pongs    int // bytes
}

var batches = sync.Pool{New: func() any { return new(batch) }}

// add returns how many bytes the messages take.
func (b *batch) add(messages []lnwire.Message) int {
	start := len(b.data)
	for _, m := range messages {
		b.data = lnwire.Encode(b.data, m)
		b.ends = append(b.ends, len(b.data))
	}
	return len(b.data) - start
}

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
	if s.m.mayRide(messages) {
		s.queue(messages...)
		return
	}
	if !s.send(messages...) {
		return
	}
	s.noteUpdates(messages)
	if !s.endsRound(messages) {
		s.expectAnswer()
		s.expectRevocation(messages)
	}
	s.postponeCheck(s.life.sent)
}

var emptyPong = new(lnwire.Pong)

func pongOf(size int) *lnwire.Pong {
	if size == 0 {
		return emptyPong
	}
	return &lnwire.Pong{Ignored: make([]byte, size)}
}

func (s *session) pong(size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queue(pongOf(size)) {
		s.out.next.pongs += size + messageOverhead
		if s.out.next.pongs > maxQueuedPongs {
			s.endLocked(errNotReading, 0)
		}
		s.flush()
	}
}

// send reports whether the link took the messages and is still open. The caller holds mu.
func (s *session) send(messages ...lnwire.Message) bool {
	if !s.queue(messages...) {
		return false
	}
	s.flush()
	return s.reason == nil
}

// queue adds to the outbox, unless the link is ending. The caller holds mu.
func (s *session) queue(messages ...lnwire.Message) bool {
	if s.reason != nil || len(messages) == 0 {
		return false
	}
	if !s.out.writing && !s.tapped() { // A tap may write by itself.
		s.secured.PrefetchWrite() // It loads while the messages are encoded.
	}
	if s.out.next == nil {
		s.out.next = batches.Get().(*batch)
	}
	s.out.size += s.out.next.add(messages)
	if s.out.size > s.m.cfg.Limits.UnreadOutput {
		s.out.next = nil
		s.endLocked(errNotReading, 0)
		return false
	}
	s.life.sent = time.Now()
	return true
}

// flush empties the outbox. Usually the socket takes it all at once. A goroutine does the waiting if
// it does not, or if a tap might stall. The caller holds mu.
func (s *session) flush() {
	if s.out.writing {
		s.m.backlog.note(s, s.out.size)
	}
	if s.out.writing || s.out.next == nil {
		return
	}
	if !s.tapped() {
		b := s.out.next
		s.out.next = nil
		s.written(b, s.secured.WriteThrough(&s.out.eager, b.split()))
	}
	if rest := s.out.eager.rest; len(rest) > 0 || s.out.next != nil {
		s.out.writing, s.out.eager.rest = true, nil
		s.out.size += len(rest)
		s.m.backlog.note(s, s.out.size)
		s.writer.Go(func() { s.write(rest) })
	}
}

// write sends rest, which is already encrypted, and then the outbox until that is empty.
func (s *session) write(rest []byte) {
	var err error
	if len(rest) > 0 {
		_, err = s.socket.Write(rest)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.out.size -= len(rest)
	s.failIf(err)
	for s.out.next != nil {
		b := s.out.next
		s.out.next = nil
		s.m.backlog.note(s, s.out.size)
		s.mu.Unlock()
		err := s.stream.Write(b.split())
		s.mu.Lock()
		s.written(b, err)
	}
	s.out.writing = false
	s.m.backlog.note(s, 0)
}

// written needs mu.
func (s *session) written(b *batch, err error) {
	s.out.size -= len(b.data)
	b.recycle()
	s.failIf(err)
}

// failIf ends the link after a failed write. The caller holds mu.
func (s *session) failIf(err error) {
	if err == nil {
		return
	}
	if errors.Is(err, noise.ErrTooLong) {
		s.m.cfg.Log.Error("cannot send to a peer", "peer", s.peer, "error", err)
	}
	s.out.next = nil
	s.endLocked(err, 0)
}
