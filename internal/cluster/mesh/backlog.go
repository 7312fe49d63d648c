package mesh

import (
	"cmp"
	"time"
)

// A link whose messages have waited for jammedAt would be no help to another.
const jammedAt = 500 * time.Millisecond

// backlog is the age of the oldest message that the kernel has yet to take. It needs the link's lock.
func (l *link) backlog() time.Duration {
	if oldest := cmp.Or(l.writing, l.queued.oldest()); !oldest.IsZero() {
		return time.Since(oldest)
	}
	return 0
}

func (l *link) endWrite() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writing = time.Time{}
}

// Backlog is how long messages are waiting to leave this machine, which shows that it sends more than its network carries.
// It ignores the worst of several links, since a majority can do without one machine.
func (m *Mesh) Backlog() time.Duration {
	var worst, second time.Duration
	links := 0
	for l := range m.allLinks {
		l.mu.Lock()
		if l.up {
			wait := l.backlog()
			worst, second, links = max(worst, wait), max(second, min(worst, wait)), links+1
		}
		l.mu.Unlock()
	}
	if links == 1 {
		return worst
	}
	return second
}
