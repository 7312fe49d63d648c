package peer

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"
)

var errBacklog = errors.New("too much output waits for peers, and this one's most of all")

// backlog bounds the sum of the output that waits for sockets. Node ids are free, so a bound for each link is none.
type backlog struct {
	limit int

	mu    sync.Mutex
	sum   int
	links map[*session]stuck
}

// stuck is one link's waiting output, and since when it has had some.
type stuck struct {
	bytes int
	since time.Time
}

// note sets how much waits for a link. Past the limit it cuts those that have held the most for the longest,
// which spares a burst to a peer that reads.
func (b *backlog) note(s *session, bytes int) {
	now := time.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	was := b.links[s]
	b.sum += bytes - was.bytes
	if bytes == 0 {
		delete(b.links, s)
		return
	}
	b.links[s] = stuck{bytes, cmp.Or(was.since, now)}
	if b.sum <= b.limit {
		return
	}
	cost := func(s *session) float64 { return float64(b.links[s].bytes) * now.Sub(b.links[s].since).Seconds() }
	for _, worst := range slices.SortedFunc(maps.Keys(b.links), func(x, y *session) int { return cmp.Compare(cost(y), cost(x)) }) {
		if b.sum <= b.limit*3/4 { // so that sorting is rare
			return
		}
		b.sum -= b.links[worst].bytes
		delete(b.links, worst)
		go worst.end(errBacklog, 0) // The caller holds a link's lock.
	}
}
