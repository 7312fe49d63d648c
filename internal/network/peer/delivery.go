package peer

import (
	"sync"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

// delivery is what one socket read brought, until its shard is done with it. Deliveries are reused,
// but the messages in them are not: a channel may keep those.
type delivery struct {
	Received
	session *session
	size    int // against Limits.UnreadInput
	room    [6]lnwire.Message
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
		d.Messages = d.room[:0]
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
	*d = delivery{Received: Received{Done: d.Done}}
	deliveries.Put(d)
}
