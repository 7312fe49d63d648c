package api

import (
	"container/list"
	"net"
	"sync"
)

// porchBytes has room for a thousand ordinary requests.
const porchBytes = 32 << 20

// requestOverhead is about what a request in progress costs besides its headers: a stack and buffers.
const requestOverhead = 32 << 10

// porch bounds the requests that no quota covers: refusals, and those that need no token. Their
// answers are ready at once, so only a caller that does not read can keep one here. The oldest
// therefore gives way, with its connection, and a newcomer is never turned down.
type porch struct {
	mu      sync.Mutex
	waiting list.List // of *guest, oldest first
	bytes   int
}

type guest struct {
	conn    net.Conn
	bytes   int
	evicted bool
	gone    chan struct{}
}

// enter returns once those who gave way have gone, so that they cannot pile up.
func (p *porch) enter(conn net.Conn, headerBytes int) (leave func()) {
	g := &guest{conn: conn, bytes: requestOverhead + headerBytes, gone: make(chan struct{})}
	var evicted []*guest
	p.mu.Lock()
	place := p.waiting.PushBack(g)
	p.bytes += g.bytes
	for p.bytes > porchBytes {
		oldest := p.remove(p.waiting.Front())
		oldest.evicted = true
		evicted = append(evicted, oldest)
	}
	p.mu.Unlock()
	// Closing waits for the connection's reader, and under mu every newcomer would wait with it.
	for _, oldest := range evicted {
		sever(oldest.conn)
		<-oldest.gone
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if !g.evicted {
			p.remove(place)
		}
		close(g.gone)
	}
}

// remove needs mu.
func (p *porch) remove(place *list.Element) *guest {
	g := p.waiting.Remove(place).(*guest)
	p.bytes -= g.bytes
	return g
}
