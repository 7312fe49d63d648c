package api

import (
	"container/list"
	"net"
	"sync"
)

// overflowBytes has room for a thousand ordinary requests.
const overflowBytes = 32 << 20

// requestOverhead is about what a request in progress costs besides its headers: a stack and buffers.
const requestOverhead = 32 << 10

// overflowPool bounds the requests that no quota covers: refusals, and those that need no token. Their
// answers are ready at once, so only a caller that does not read can keep one here. The oldest
// therefore gives way, with its connection, and a newcomer is never turned down.
type overflowPool struct {
	mu      sync.Mutex
	waiting list.List // of *overflowRequest, oldest first
	bytes   int
}

type overflowRequest struct {
	conn    net.Conn
	bytes   int
	evicted bool
	gone    chan struct{}
}

// enter returns once those who gave way have gone, so that they cannot pile up.
func (p *overflowPool) enter(conn net.Conn, headerBytes int) (leave func()) {
	r := &overflowRequest{conn: conn, bytes: requestOverhead + headerBytes, gone: make(chan struct{})}
	var evicted []*overflowRequest
	p.mu.Lock()
	place := p.waiting.PushBack(r)
	p.bytes += r.bytes
	for p.bytes > overflowBytes {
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
		if !r.evicted {
			p.remove(place)
		}
		close(r.gone)
	}
}

// remove needs mu.
func (p *overflowPool) remove(place *list.Element) *overflowRequest {
	r := p.waiting.Remove(place).(*overflowRequest)
	p.bytes -= r.bytes
	return r
}
