package shard

import (
	"slices"
	"sync"

	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/peer"
)

// keptOutbox is the most room that an outbox keeps for its next messages.
const keptOutbox = 1 << 14

// outbox holds the socket writes of one Step while they wait at the gate. Each is an effect of its own, but
// they all share one function, which makes the next write. So a write allocates nothing.
type outbox struct {
	writes   []write
	messages []lnwire.Message
	// made and sent count the writes and messages that have left.
	made, sent int
	next       func()
}

type write struct {
	link     peer.Link
	messages int
}

var outboxes sync.Pool

func newOutbox() *outbox {
	if o, ok := outboxes.Get().(*outbox); ok {
		return o
	}
	o := new(outbox)
	o.next = o.writeNext
	return o
}

func (o *outbox) writeNext() {
	w := o.writes[o.made]
	w.link.Send(o.messages[o.sent : o.sent+w.messages]...)
	o.made, o.sent = o.made+1, o.sent+w.messages
	if o.made == len(o.writes) && cap(o.messages) <= keptOutbox {
		*o = outbox{writes: emptied(o.writes), messages: emptied(o.messages), next: o.next}
		outboxes.Put(o)
	}
}

// flush is the only place where messages leave, and they leave through the gate: once this Step's
// record, which holds the state that they rest on, is durable.
func (s *shard) flush(r *remote) {
	if r.conn == nil || !r.conn.Urgent() {
		return
	}
	s.advise(r, 1)
	if s.outbox == nil {
		s.outbox = newOutbox()
	}
	o, out := s.outbox, r.conn.Out
	o.writes, o.messages = append(o.writes, write{r.link, len(out)}), append(o.messages, out...)
	s.env.After(o.next)
	r.conn.Sent()
}

// emptied keeps a slice's room, and lets go of what it held.
func emptied[S ~[]E, E any](s S) S { return slices.Delete(s, 0, len(s)) }
