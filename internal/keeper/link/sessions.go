package link

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"harborlane.example/spliced/internal/bolt/noise"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/sys/fair"
)

// What one key may hold at a time.
const (
	// maxPerCaller is for a hub, whose machines share a key. A full server closes such a key's connections first.
	maxPerCaller = 256
	// maxLongPerCaller is for long frames, either way. A wallet that is being restored has two devices.
	maxLongPerCaller = 2
	// maxCallsPerCaller is for calls in the Service. The second lets a wallet past one that hangs in the store.
	maxCallsPerCaller = 2
)

// session is the server's end of a connection.
type session struct {
	protocol *Protocol
	socket   net.Conn
	// end closes the socket, and ends the session's waits.
	end       context.CancelFunc
	stream    *noise.Conn
	caller    *caller // from the handshake on
	enrolled  bool
	refusals  int // while it was not
	sending   sync.Mutex
	notifying atomic.Bool

	// The sessions' mu guards these.
	greeted, evicted bool
}

// caller is what the connections of one key share.
type caller struct {
	key   curve.Point
	calls *semaphore.Weighted
	// open and long are oldest first, and the sessions' mu guards them. A session stays open until its call has left the Service.
	open, long []*session
}

// sessions finds connections by their caller, and chooses which to close when there is no room.
// The newest always wins, since a caller whose network has changed cannot close its old connection.
type sessions struct {
	mu      sync.Mutex
	open    int
	callers map[curve.Point]*caller
	// Every session is in one of these until it is evicted, in the order of their last calls.
	strangers fair.Places[fair.Source, *session]
	enrolled  fair.Places[*caller, *session]
}

// add makes room if need be. Strangers give way before any enrolled caller does.
func (s *sessions) add(c *session, most int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch strangers, enrolled := s.strangers.Len(), s.enrolled.Len(); {
	case strangers+enrolled < max(most, 1):
	case strangers > most/10: // Each new caller is a stranger for a round trip or two, so a tenth of the places is left to those.
		s.evict(s.strangers.Evict())
	default:
		s.evict(s.enrolled.Evict())
	}
	s.open++
	s.strangers.Put(fair.SourceOf(c.socket), c)
}

func (s *sessions) evict(c *session) {
	c.evicted = true
	s.strangers.Remove(c)
	s.enrolled.Remove(c)
	c.end()
}

// name follows the handshake.
func (s *sessions) name(c *session, key curve.Point) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.callers == nil {
		s.callers = map[curve.Point]*caller{}
	}
	if s.callers[key] == nil {
		s.callers[key] = &caller{key: key, calls: semaphore.NewWeighted(maxCallsPerCaller)}
	}
	c.caller = s.callers[key]
	c.caller.open = s.join(c.caller.open, c, maxPerCaller)
}

// join adds c to some of its caller's sessions, and evicts the one that so falls out of the newest.
func (s *sessions) join(others []*session, c *session, most int) []*session {
	if len(others) >= most {
		s.evict(others[len(others)-most])
	}
	return append(others, c)
}

func without(all []*session, c *session) []*session {
	return slices.DeleteFunc(all, func(other *session) bool { return other == c })
}

// heard notes a greeting or a call.
func (s *sessions) heard(c *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.greeted = true; c.enrolled && !c.evicted {
		s.strangers.Remove(c)
		s.enrolled.Put(c.caller, c)
	}
}

// carryLong counts a long frame toward its caller's share, until done.
func (s *sessions) carryLong(c *session) (done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c.caller.long = s.join(c.caller.long, c, maxLongPerCaller)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		c.caller.long = without(c.caller.long, c)
	}
}

// remove reports whether c was its caller's last connection.
func (s *sessions) remove(c *session) (last bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open--
	s.evict(c)
	if c.caller == nil {
		return false
	}
	if c.caller.open = without(c.caller.open, c); len(c.caller.open) > 0 {
		return false
	}
	delete(s.callers, c.caller.key)
	return true
}

// of returns a key's connections that have greeted.
func (s *sessions) of(key curve.Point) []*session {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.callers[key] == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.callers[key].open), func(c *session) bool { return !c.greeted || c.evicted })
}

func (s *sessions) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.open
}
