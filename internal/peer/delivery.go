package peer

import (
	"sync"

	"harborlane.example/spliced/internal/lnwire"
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
	s.m.unread.Add(int64(-size))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unread -= size
	s.resume()
}

func (d *delivery) recycle() {
	*d = delivery{Received: Received{Done: d.Done}}
	deliveries.Put(d)
}
