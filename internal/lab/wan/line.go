package wan

import (
	"slices"
	"sync"
	"time"
)

// line is one direction: a queue whose bytes can be taken some time after they were put.
type line struct {
	delay func() time.Duration
	// arrived is called when data or the line's end falls due, and drained when a full line has room again.
	arrived, drained func()

	mu     sync.Mutex
	chunks []chunk
	bytes  int
	// refused says that the writer found the line full, and waits for drained.
	refused bool
	// err ends the line, for the writer at once and for the reader at errDue, after the last chunk.
	err    error
	errDue time.Duration
}

type chunk struct {
	data []byte
	due  time.Duration
}

// full reports whether the writer must wait for drained.
func (l *line) full() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refused = l.bytes >= window
	return l.refused
}

// put copies data to the line.
func (l *line) put(data []byte) error {
	l.mu.Lock()
	due, err := after(l.delay()), l.err
	if err != nil || len(data) == 0 {
		l.mu.Unlock()
		return err
	}
	l.chunks = append(l.chunks, chunk{slices.Clone(data), due})
	l.bytes += len(data)
	l.mu.Unlock()
	at(due, l.arrived)
	return nil
}

// get takes what is due, and reports whether it left any of that behind.
func (l *line) get(p []byte) (n int, more bool, err error) {
	l.mu.Lock()
	t, taken := now(), 0
	for ; taken < len(l.chunks) && l.chunks[taken].due <= t; taken++ {
		c := &l.chunks[taken]
		copied := copy(p[n:], c.data)
		n, c.data = n+copied, c.data[copied:]
		more = len(c.data) > 0
		if more {
			break
		}
	}
	l.chunks = slices.Delete(l.chunks, 0, taken)
	l.bytes -= n
	if len(l.chunks) == 0 && l.err != nil && l.errDue <= t {
		more = n > 0
		if !more {
			err = l.err
		}
	}
	l.unlock()
	return n, more, err
}

// unlock lets a waiting writer go on, if there is room.
func (l *line) unlock() {
	room := l.refused && l.bytes < window
	l.refused = l.refused && !room
	l.mu.Unlock()
	if room {
		l.drained()
	}
}

// finish ends the line behind the data that is on its way.
func (l *line) finish(err error) {
	l.mu.Lock()
	due := after(l.delay())
	if l.err == nil {
		l.err, l.errDue = err, due
	}
	l.mu.Unlock()
	at(due, l.arrived)
}

// cut ends the line now.
func (l *line) cut(err error) {
	l.mu.Lock()
	l.chunks, l.bytes, l.err, l.errDue = nil, 0, err, 0
	l.unlock()
}
