package link

import (
	"container/list"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"harborlane.example/spliced/internal/bolt/noise"
	"harborlane.example/spliced/internal/crypto/curve"
)

// maxPerCaller keeps one key from holding the memory for long frames, or the places of other callers.
const maxPerCaller = 8

// session is the server's end of a connection.
type session struct {
	protocol  *Protocol
	socket    net.Conn
	stream    *noise.Conn
	caller    curve.Point
	enrolled  bool
	sending   sync.Mutex
	notifying atomic.Bool

	// place is its element in queue, while it waits for a call.
	queue *list.List
	place *list.Element
}

// sessions finds connections by their caller, and chooses which to close when there is no room.
type sessions struct {
	mu       sync.Mutex
	open     int
	byCaller map[curve.Point][]*session
	// These wait for a call, the longest wait first. Strangers give way before any enrolled caller does.
	strangers, enrolled list.List
}

// add reports whether there is room, which it makes if it can.
func (s *sessions) add(c *session, most int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open >= most {
		oldest := s.strangers.Front()
		// Each new caller is a stranger for a round trip or two, so a tenth of the places is left to those.
		if s.strangers.Len() <= most/10 && s.enrolled.Len() > 0 {
			oldest = s.enrolled.Front()
		}
		if oldest == nil {
			return false
		}
		evicted := oldest.Value.(*session)
		evicted.dequeue()
		evicted.socket.Close()
	}
	s.open++
	s.enqueue(c)
	return true
}

func (s *sessions) enqueue(c *session) {
	c.queue = &s.strangers
	if c.enrolled {
		c.queue = &s.enrolled
	}
	c.place = c.queue.PushBack(c)
}

func (c *session) dequeue() {
	if c.place != nil {
		c.queue.Remove(c.place)
		c.place = nil
	}
}

// name follows the greeting.
func (s *sessions) name(c *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byCaller == nil {
		s.byCaller = map[curve.Point][]*session{}
	}
	same := append(s.byCaller[c.caller], c)
	if len(same) > maxPerCaller {
		same[0].socket.Close()
		same = slices.Delete(same, 0, 1)
	}
	s.byCaller[c.caller] = same
}

// work keeps a connection from being evicted until rest.
func (s *sessions) work(c *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c.dequeue()
}

func (s *sessions) rest(c *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.enqueue(c)
}

// remove reports whether c was its caller's last connection.
func (s *sessions) remove(c *session) (last bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open--
	c.dequeue()
	same := s.byCaller[c.caller]
	i := slices.Index(same, c)
	if last = i >= 0 && len(same) == 1; last {
		delete(s.byCaller, c.caller)
	} else if i >= 0 {
		s.byCaller[c.caller] = slices.Delete(same, i, i+1)
	}
	return last
}

func (s *sessions) of(caller curve.Point) []*session {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.byCaller[caller])
}

func (s *sessions) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.open
}
