package peer

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/noise"
	"harborlane.example/spliced/internal/sys/socket"
)

var (
	errClosedHere = errors.New("closed by this node")
	errReplaced   = errors.New("replaced by a newer link")
)

// session implements Link. While idle it has one timer, and no goroutine or buffer.
type session struct {
	// mu guards the fields from unread to out, and those from cutTimer on. All that a message uses comes before conn, so that no more need be prefetched.
	mu sync.Mutex
	m  *Manager
	// vouched says that its shard knows the peer for no stranger.
	vouched atomic.Bool
	dialled bool
	peer    ln.NodeID

	unread    int // cost of the input that the shard has not finished with
	life      liveness
	reason    error     // why it ends; nil until then
	allowedAt time.Time // when the input so far is within Limits.Rate
	out       outbox

	deliver func(peer ln.NodeID, event any)
	socket  socket.Conn // conn's
	stream  Stream      // conn, or the tap around it
	secured noise.Conn  // conn's

	conn    conn
	init    *lnwire.Init
	old     *session      // the link that this one displaces
	gone    chan struct{} // closed once its last event is delivered
	writer  sync.WaitGroup
	cutOnce sync.Once
	// sentAway is set if the other end no longer serves us. It is the reader's until gone is closed.
	sentAway *lnwire.Redirect
	// sender is the reader's, and nil until the peer sends an onion message.
	sender *MessageSender

	cutTimer *time.Timer
	ticket   *ticket
	told     *lnwire.Addresses // the last that it was sent
	heirs    *lnwire.Heirs     // the same
	trips    stopwatch
	echo     echo
}

// link turns a connection into its peer's link. The caller must then call start, and not use c again.
func (m *Manager) link(c *conn, peer ln.NodeID, init *lnwire.Init) (*session, error) {
	if m.cfg.Tap != nil { // which must not see init
		if err := c.send(); err != nil {
			return nil, err
		}
	}
	if err := c.socket.SetDeadline(time.Time{}); err != nil {
		return nil, err
	}
	s := &session{
		m: m, conn: *c, secured: *c.Conn, peer: peer, init: init, dialled: c.dialled,
		socket: socket.Adopt(c.socket), gone: make(chan struct{}), trips: newStopwatch(c),
	}
	c = &s.conn
	c.Conn, s.stream, s.out.eager.socket = &s.secured, c, s.socket
	if c.dialled && init.Coordinator && init.Has(lnwire.Settlements) {
		s.life.wary = newWariness(c.roundTrip, m.cfg.Limits.Doubt)
	}
	if m.cfg.Tap != nil {
		s.stream = m.cfg.Tap(peer, c)
	}
	s.queue(c.owed...) // without mu, since nobody else has s yet
	var err error
	s.old, err = m.register(s)
	if err != nil {
		_ = c.send() // our init, which tells the caller that it came to the right place
		s.cut()
		return nil, err
	}
	return s, nil
}

// start delivers Up and begins to read. From here on the link releases its own socket.
func (s *session) start() {
	if s.old != nil {
		s.mu.Lock()
		s.flush() // our init does not wait for the old link
		s.mu.Unlock()
		s.old.end(errReplaced, 0)
		<-s.old.gone
		s.old = nil
	}
	ticket := s.awaitAdmission()
	if ticket == nil {
		s.dismantle()
		return
	}
	s.advertise()
	s.deliver = s.m.cfg.Deliver
	if route := s.m.cfg.Route; route != nil {
		s.deliver = route(s.peer)
	}
	s.deliver(s.peer, &Up{Link: s, Dialled: s.conn.addr, ticket: ticket})
	s.m.gossiper().Joined(s)
	s.read()
}

// awaitAdmission returns nil if the link ends first.
func (s *session) awaitAdmission() *ticket {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reason != nil {
		s.flush()
		return nil
	}
	s.watch()
	s.ticket, s.life.waiting = s.m.admission.ask(s.peer)
	if s.life.waiting {
		s.flush()
		s.checkBy(time.Now().Add(s.m.cfg.Limits.Probe))
		s.mu.Unlock()
		<-s.ticket.called
		s.mu.Lock()
		s.life.waiting = false
		if s.reason != nil {
			return nil
		}
		s.life.hear(time.Now())
	}
	return s.ticket
}

// finish follows the last read.
func (s *session) finish(reason error) {
	s.m.turnstile.pass()
	s.end(reason, linger)
	s.m.gossiper().Left(s)
	s.deliver(s.peer, &Down{Link: s})
	s.dismantle()
}

// dismantle makes way for the peer's next link, and closes this one after its last words.
func (s *session) dismantle() {
	defer s.m.release(s.socket)
	s.m.unregister(s)
	s.writeOffInput()
	close(s.gone)
	s.m.cfg.Log.Debug("link ended", "peer", s.peer, "reason", s.reason)

	s.writer.Wait()
	if errors.Is(s.reason, errElsewhere) && s.follows() {
		s.sendAway()
	}
	if !errors.Is(s.reason, io.EOF) {
		s.conn.drain()
	}
	s.cutTimer.Stop()
	s.cut()
}

func (s *session) cut() { s.cutOnce.Do(func() { s.stream.Close() }) }

func (s *session) tapped() bool { return s.stream != Stream(&s.conn) }

func (s *session) Peer() ln.NodeID { return s.peer }

func (s *session) Init() *lnwire.Init { return s.init }

func (s *session) Close() {
	reason := errElsewhere
	if here, _ := s.m.cfg.Locate(s.peer); here {
		reason = errClosedHere
	}
	s.end(reason, linger)
}

// sendAway tells a caller where its shard went. A handover is known in a moment. If nothing is, this
// machine may be cut off, and the caller does better to try the others first.
func (s *session) sendAway() {
	addr, _ := s.m.awaitLeader(s.m.ctx, s.peer, handOverWait)
	_ = s.stream.Write([][]byte{lnwire.Encode(nil, &lnwire.Redirect{Addr: addr})}) // the link ends either way
}

// follows reports whether the other end is a caller that takes our word on where to dial.
func (s *session) follows() bool { return !s.dialled && s.init.Has(lnwire.Settlements) }

// end stops reading and queueing at once, and gives what is queued until grace has passed.
func (s *session) end(reason error, grace time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.endLocked(reason, grace)
}

func (s *session) endLocked(reason error, grace time.Duration) {
	if s.reason != nil {
		if grace == 0 {
			s.cutTimer.Reset(0)
		}
		return
	}
	s.reason = reason
	s.cutTimer = time.AfterFunc(grace, s.cut)
	if s.life.timer != nil {
		s.life.timer.Stop()
	}
	s.ticket.release()
	s.resume()
	// This wakes the reader. It fails only on a closed socket, which wakes it too.
	_ = s.socket.SetReadDeadline(time.Now())
}

func (s *session) ending() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reason != nil
}
