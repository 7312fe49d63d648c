package peer

import (
	"errors"
	"sync"
	"time"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
)

var (
	errClosedHere = errors.New("closed by this node")
	errReplaced   = errors.New("replaced by a newer link")
)

// session implements Link. While idle it costs one goroutine, which reads, and one timer.
type session struct {
	m       *Manager
	conn    *conn
	stream  Stream // conn, or the tap around it
	peer    ln.NodeID
	init    *lnwire.Init
	began   time.Time
	dialled bool

	old     *session      // the link that this one displaces
	stop    chan struct{} // closed when the link starts to end
	gone    chan struct{} // closed once Down is delivered
	handled signal        // the shard has called Done
	writer  sync.WaitGroup
	cut     func() // closes the stream, once

	mu       sync.Mutex
	reason   error // why it ends; nil until then
	cutTimer *time.Timer
	unread   int // cost of the input that the shard has not finished with
	out      outbox
	life     liveness
}

// link turns a connection into its peer's link. The caller must then call run.
func (m *Manager) link(c *conn, peer ln.NodeID, init *lnwire.Init) (*session, error) {
	if err := c.socket.SetDeadline(time.Time{}); err != nil {
		return nil, err
	}
	s := &session{
		m: m, conn: c, stream: c, peer: peer, init: init, began: c.began, dialled: c.dialled,
		stop: make(chan struct{}), gone: make(chan struct{}), handled: newSignal(),
	}
	if m.cfg.Tap != nil {
		s.stream = m.cfg.Tap(peer, c)
	}
	s.cut = sync.OnceFunc(func() { s.stream.Close() })
	var err error
	if s.old, err = m.register(s); err != nil {
		s.cut()
		return nil, err
	}
	return s, nil
}

// run delivers the link's events, from Up to Down, and then closes it.
func (s *session) run() {
	if s.old != nil {
		s.old.end(errReplaced, 0)
		<-s.old.gone
		s.old = nil
	}
	s.watch()
	s.m.cfg.Deliver(s.peer, &Up{Link: s})
	s.end(s.read(), linger)
	s.m.cfg.Deliver(s.peer, &Down{Link: s})
	s.m.unregister(s)
	close(s.gone)
	s.m.cfg.Log.Debug("link ended", "peer", s.peer, "reason", s.reason)

	s.writer.Wait()
	s.conn.drain()
	s.cutTimer.Stop()
	s.cut()
}

func (s *session) Peer() ln.NodeID { return s.peer }

func (s *session) Init() *lnwire.Init { return s.init }

func (s *session) Close() { s.end(errClosedHere, linger) }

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
	close(s.stop)
	// This wakes the reader. It fails only on a closed socket, which wakes it too.
	_ = s.conn.socket.SetReadDeadline(time.Now())
}

func (s *session) ending() bool {
	select {
	case <-s.stop:
		return true
	default:
		return false
	}
}
