package peer

import (
	"sync"
	"time"
	"unsafe"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

// delivery is what one socket read brought, until its shard is done with it. Deliveries are reused,
// and so are the messages in their room.
type delivery struct {
	Received
	session *session
	size    int // against Limits.UnreadInput
	list    [6]lnwire.Message
	room    lnwire.Room
}

var deliveries sync.Pool

func (s *session) newDelivery() *delivery {
	d, _ := deliveries.Get().(*delivery)
	if d == nil {
		d = new(delivery)
		d.Done = d.done
	}
	d.Link, d.session = s, s
	return d
}

func (d *delivery) add(message lnwire.Message, size int) {
	if d.Messages == nil {
		d.Messages, d.size = d.list[:0], d.size+int(unsafe.Sizeof(*d))
	}
	d.Messages, d.size = append(d.Messages, message), d.size+size
}

func (d *delivery) done() {
	s, size := d.session, d.size
	d.recycle()
	s.giveBack(size)
}

// giveBack stops counting some of the link's input against the bounds.
func (s *session) giveBack(size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	size = min(size, s.unread) // The rest has been written off.
	s.unread -= size
	s.m.unread.Add(int64(-size))
	s.resume()
}

// writeOffInput follows the end of a link. A shard that has panicked or lost its lead never finishes with the input
// that it held, which would otherwise count against all other links for good.
func (s *session) writeOffInput() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if size := s.unread; size > 0 {
		time.AfterFunc(s.m.cfg.Limits.Idle, func() { s.giveBack(size) })
	}
}

func (d *delivery) recycle() {
	d.Link, d.Messages, d.session, d.size, d.list = nil, nil, nil, 0, [len(d.list)]lnwire.Message{}
	d.room.Clear()
	deliveries.Put(d)
}
