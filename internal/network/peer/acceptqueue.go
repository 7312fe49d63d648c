package peer

import (
	"net"
	"sync"
)

// line holds the callers that wait for a place among the handshakes. Their sources take turns, so a caller
// waits for one of each other source, however many connections those have made.
type line struct {
	most int

	mu      sync.Mutex
	changed sync.Cond
	closed  bool
	size    int
	waiting map[source][]net.Conn // oldest first, and never empty
	turns   []source
	census  census
}

func newLine(most int) *line {
	l := &line{most: most, waiting: map[source][]net.Conn{}, census: newCensus()}
	l.changed.L = &l.mu
	return l
}

// join adds a caller. In a full line it takes the place of the newest from a source that has more. Failing that, it is
// turned away if its own source has some already, and otherwise waits. It returns the one that has no place, or nil.
func (l *line) join(socket net.Conn) (out net.Conn) {
	from := sourceOf(socket)
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.size >= l.most {
		switch {
		case l.census.outnumbered(from):
			largest := l.census.largest()
			last := len(l.waiting[largest]) - 1
			out, l.waiting[largest] = l.waiting[largest][last], l.waiting[largest][:last]
			l.count(largest, -1)
		case len(l.waiting[from]) > 0 && !from.local():
			return socket
		default:
			l.changed.Wait()
		}
	}
	if len(l.waiting[from]) == 0 {
		l.turns = append(l.turns, from)
	}
	l.waiting[from] = append(l.waiting[from], socket)
	l.count(from, 1)
	return out
}

// next waits for a caller. It returns nil once the line is closed and empty.
func (l *line) next() net.Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.size == 0 {
		if l.closed {
			return nil
		}
		l.changed.Wait()
	}
	from := l.turns[0]
	l.turns = l.turns[1:]
	socket, rest := l.waiting[from][0], l.waiting[from][1:]
	if len(rest) > 0 {
		l.waiting[from], l.turns = rest, append(l.turns, from)
	} else {
		delete(l.waiting, from)
	}
	l.count(from, -1)
	return socket
}

// count needs mu.
func (l *line) count(from source, change int) {
	l.size += change
	l.census.add(from, change)
	l.changed.Broadcast()
}

func (l *line) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	l.changed.Broadcast()
}

func (l *line) length() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.size
}
