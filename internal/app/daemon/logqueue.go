package daemon

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	// queuedLogBytes is how much of the log may wait for its reader.
	queuedLogBytes = 4 << 20
	queuedLogLines = 16 << 10
	// logDrainTimeout is how long a stop waits for that reader.
	logDrainTimeout = 2 * time.Second
)

// LogQueue stands before the log's file, so that a reader that stalls holds up no payment. What does not fit is dropped and counted.
type LogQueue struct {
	lines          chan logLine
	bytes, dropped atomic.Int64
}

// logLine is text, or else a request to be told when all before it is written.
type logLine struct {
	text    []byte
	written chan struct{}
}

// NewLogQueue writes to a file for as long as the process runs. When that has caught up, it tells missed how many lines were dropped.
func NewLogQueue(file io.Writer, missed func(lines int64)) *LogQueue {
	q := &LogQueue{lines: make(chan logLine, queuedLogLines)}
	go func() {
		for line := range q.lines {
			if line.written != nil {
				close(line.written)
				continue
			}
			_, _ = file.Write(line.text) // There is nowhere to report a failure.
			q.bytes.Add(-int64(len(line.text)))
			if len(q.lines) == 0 && q.dropped.Load() > 0 {
				missed(q.dropped.Swap(0))
			}
		}
	}()
	return q
}

// Write takes one line, and never blocks.
func (q *LogQueue) Write(text []byte) (int, error) {
	if q.bytes.Load() < queuedLogBytes {
		select {
		case q.lines <- logLine{text: bytes.Clone(text)}:
			q.bytes.Add(int64(len(text)))
			return len(text), nil
		default:
		}
	}
	q.dropped.Add(1)
	return len(text), nil
}

// Drain waits a little for all lines so far to be written.
func (q *LogQueue) Drain() {
	written, late := make(chan struct{}), time.After(logDrainTimeout)
	select {
	case q.lines <- logLine{written: written}:
		select {
		case <-written:
		case <-late:
		}
	case <-late:
	}
}
