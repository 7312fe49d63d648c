package wan

import (
	"os"
	"sync"
	"time"
)

// line is one direction: a queue whose bytes can be taken a fixed time after they were put.
type line struct {
	delay time.Duration

	mu             sync.Mutex
	chunks         []chunk
	bytes          int
	reader, writer waiter
	// err ends the line, for the writer at once and for the reader at errDue, after the last chunk.
	err    error
	errDue time.Time
}

type chunk struct {
	data []byte
	due  time.Time
}

// waiter is an end of a line.
type waiter struct {
	sync.Cond
	timer    *time.Timer
	deadline time.Time
}

func newLine(delay time.Duration) *line {
	l := &line{delay: delay}
	l.reader.L, l.writer.L = &l.mu, &l.mu
	return l
}

// wait sleeps until woken, or until the deadline or due, whichever is set and sooner.
func (w *waiter) wait(due time.Time) {
	if due.IsZero() || !w.deadline.IsZero() && w.deadline.Before(due) {
		due = w.deadline
	}
	if !due.IsZero() {
		if w.timer == nil {
			w.timer = time.AfterFunc(time.Until(due), func() {
				w.L.Lock()
				defer w.L.Unlock()
				w.Broadcast()
			})
		} else {
			w.timer.Reset(time.Until(due))
		}
	}
	w.Wait()
}

func (w *waiter) late(now time.Time) bool { return !w.deadline.IsZero() && !now.Before(w.deadline) }

func (l *line) put(data []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for {
		now := time.Now()
		switch {
		case l.err != nil:
			return l.err
		case l.writer.late(now):
			return os.ErrDeadlineExceeded
		case len(data) == 0:
			return nil
		case l.bytes < window:
			l.chunks = append(l.chunks, chunk{append([]byte(nil), data...), now.Add(l.delay)})
			if l.bytes += len(data); len(l.chunks) == 1 {
				l.reader.Broadcast()
			}
			return nil
		}
		l.writer.wait(time.Time{})
	}
}

func (l *line) get(most int) ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for {
		now, due := time.Now(), l.errDue
		if len(l.chunks) > 0 {
			due = l.chunks[0].due
		}
		switch {
		case l.reader.late(now):
			return nil, os.ErrDeadlineExceeded
		case due.IsZero() || now.Before(due):
			l.reader.wait(due)
		case len(l.chunks) == 0:
			return nil, l.err
		default:
			first := &l.chunks[0]
			data := first.data[:min(most, len(first.data))]
			if first.data = first.data[len(data):]; len(first.data) == 0 {
				*first, l.chunks = chunk{}, l.chunks[1:]
			}
			l.bytes -= len(data)
			l.writer.Broadcast()
			return data, nil
		}
	}
}

// finish ends the line behind the data that is on its way.
func (l *line) finish(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err == nil {
		l.end(err, time.Now().Add(l.delay))
	}
}

// cut ends the line now.
func (l *line) cut(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.chunks, l.bytes = nil, 0
	l.end(err, time.Now())
}

func (l *line) end(err error, due time.Time) {
	l.err, l.errDue = err, due
	l.reader.Broadcast()
	l.writer.Broadcast()
}

func (l *line) setDeadline(w *waiter, t time.Time) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	w.deadline = t
	w.Broadcast()
	return nil
}
