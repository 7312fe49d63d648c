package peer

import (
	"container/list"
	"net"
	"sync"
	"time"
)

// handshakes bounds the accepted connections that have not yet said who they are.
//
// At the bound a newcomer waits, and those behind it wait in the kernel's queue, so a storm of honest
// peers is served in order. It takes the oldest one's place once that has had its grace, so silent
// connections cannot keep the door shut.
type handshakes struct {
	most  int
	grace time.Duration
	freed signal

	mu      sync.Mutex
	pending list.List // of handshake, oldest first
}

type handshake struct {
	socket net.Conn
	began  time.Time
}

// enter waits for a place, and returns the function that gives it up, or nil if stopped.
func (h *handshakes) enter(socket net.Conn, stop <-chan struct{}) (leave func()) {
	for {
		place, wait := h.try(socket)
		if place != nil {
			return func() {
				h.mu.Lock()
				h.pending.Remove(place)
				h.mu.Unlock()
				h.freed.raise()
			}
		}
		if !sleep(wait, stop, h.freed) {
			return nil
		}
	}
}

func (h *handshakes) try(socket net.Conn) (place *list.Element, wait time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.pending.Len() >= h.most {
		oldest := h.pending.Front().Value.(handshake)
		if wait = h.grace - time.Since(oldest.began); wait > 0 {
			return nil, wait
		}
		h.pending.Remove(h.pending.Front())
		oldest.socket.Close()
	}
	return h.pending.PushBack(handshake{socket, time.Now()}), 0
}
