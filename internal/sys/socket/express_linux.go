package socket

import (
	"net"
	"sync"
	"sync/atomic"
)

// express is the poller that never pauses, or nil until it has a socket.
var express atomic.Pointer[poller]

var startExpress sync.Mutex

// expressPoller returns nil if the system will not give us one.
func expressPoller() *poller {
	startExpress.Lock()
	defer startExpress.Unlock()
	if express.Load() == nil {
		if p, err := newPoller(); err == nil {
			express.Store(p)
			go p.runExpress()
		}
	}
	return express.Load()
}

func pollExpress(conn net.Conn) Conn { return pollOn(expressPoller, conn) }

func (p *poller) runExpress() {
	must(p.bellFile.Read(func(uintptr) bool {
		p.serving.Lock()
		defer p.serving.Unlock()
		p.serve()
		return false
	}))
}

// Nudge wakes the readers of express connections that have input. Go looks for input only when a thread
// is idle, or every 10 ms, so those who keep its threads busy should call this now and then.
func Nudge() {
	if p := express.Load(); p != nil && p.serving.TryLock() {
		defer p.serving.Unlock()
		p.serve()
	}
}
