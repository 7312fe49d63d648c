package peer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/sys/socket"
)

const (
	// acceptRetry is the pause after a failed accept, which usually means no descriptors are left.
	acceptRetry = 100 * time.Millisecond
	// Callers wait in line for a place among the handshakes, this many for each place. The kernel's queue is
	// too short for a storm, and those that it drops come back only when TCP's back-off lets them.
	linePerHandshake = 12
)

// Serve accepts peers until the Manager closes, and then returns nil. It closes listener.
func (m *Manager) Serve(listener net.Listener) error {
	defer listener.Close()
	m.mu.Lock()
	if m.ctx.Err() != nil {
		m.mu.Unlock()
		return nil
	}
	m.running.Add(1)
	m.mu.Unlock()
	defer m.running.Done()
	defer context.AfterFunc(m.ctx, func() { listener.Close() })()

	line := newLine(linePerHandshake * m.cfg.Limits.Handshakes)
	defer line.close()
	m.running.Go(func() {
		for socket := line.next(); socket != nil; socket = line.next() {
			m.admission.noteLine(time.Now(), line.length(), m.Congested())
			m.admit(socket)
		}
	})
	if m.cfg.Congested != nil {
		m.running.Go(func() { m.throttleCalls(listener, line) })
	}
	for m.ctx.Err() == nil {
		accepted, err := listener.Accept()
		switch {
		case err == nil:
			m.throttle.calls.Add(1)
			m.lineUp(socket.Adopt(accepted), line)
		case m.ctx.Err() != nil:
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			m.cfg.Log.Warn("cannot accept a peer", "error", err)
			sleep(acceptRetry, m.ctx.Done(), nil)
		}
	}
	return nil
}

func (m *Manager) lineUp(socket net.Conn, line *line) {
	taken, full := m.accept(socket)
	if full {
		m.crowded.Do(func() {
			m.cfg.Log.Warn("refusing peers: too many connections; add a machine, or raise the limit on open files", "limit", m.cfg.Limits.Sockets)
		})
	}
	if taken {
		if out := line.join(socket); out != nil {
			m.release(out)
		}
	}
}

// abandoned reports whether a caller has hung up in line. If such callers took their turns, they would keep
// those behind them waiting until they too hung up.
func abandoned(caller net.Conn) bool { return socket.HungUp(caller) }

func (m *Manager) admit(socket net.Conn) {
	var leave func()
	if !abandoned(socket) && m.throttle.admit(m.ctx.Done()) && m.admission.paceHandshake(m.ctx.Done()) {
		leave = m.handshakes.enter(socket, m.ctx.Done())
	}
	if leave == nil {
		m.release(socket)
		return
	}
	v := &visitor{conn: &conn{socket: socket, began: time.Now()}}
	m.workers.Go(func() {
		var s *session
		err := m.identify(v)
		leave()
		if err == nil {
			s, err = m.route(v)
		}
		if s != nil {
			s.start()
			return
		}
		if err != nil {
			m.cfg.Log.Debug("turned a connection away", "from", socket.RemoteAddr(), "error", err)
		}
		m.release(socket)
	})
}

// visitor is an accepted connection that is not yet a link.
type visitor struct {
	*conn
	peer     ln.NodeID
	init     *lnwire.Init
	onward   bool // the machine that relays it asks this one to pass it on
	stranded bool
	rescues  int  // the relays that it has had to this leader, if it is stranded
	greeted  bool // our init is sent or owed
}

// identify runs the handshake and reads the peer's init.
func (m *Manager) identify(v *visitor) (err error) {
	if err := v.socket.SetDeadline(v.began.Add(m.cfg.Limits.Handshake)); err != nil {
		return err
	}
	paced := &handshaking{ReadWriter: v.socket, turnstile: m.turnstile}
	v.Conn, err = m.identity.Respond(paced)
	paced.turnstile = nil
	if err != nil {
		return err
	}
	v.peer = v.Remote()
	m.siblings().Arrived()
	// Only our own machines hold our key, so only they can speak for someone else.
	if self := m.identity.Public(); v.peer == self {
		first, err := v.receive()
		if err != nil {
			return err
		}
		relay, ok := first.(*lnwire.Relay)
		if !ok || relay.Peer == self {
			return v.refuse(errors.New("a node cannot connect to itself"))
		}
		v.peer, v.relayed, v.onward, v.stranded = relay.Peer, true, relay.Onward, relay.Stranded
		m.handshakes.trust(v.socket)
		if v.stranded && m.linkedStraight(v.peer) {
			return errNotStranded
		}
	} else {
		m.bypassed.Store(false)
	}
	if here, _ := m.cfg.Locate(v.peer); here {
		m.greet(v)
	}
	// Some clients wait for our init before they send theirs.
	if !v.arrived() {
		if err := v.send(); err != nil {
			return err
		}
	}
	first, err := v.receive()
	if err != nil {
		return err
	}
	v.init, err = m.checkInit(v.conn, first)
	return err
}

func (m *Manager) greet(v *visitor) { v.greeted, v.owed = true, []lnwire.Message{m.ourInit()} }

// route brings a visitor to its shard's leader. It returns a link if that is here, and otherwise
// returns when the connection is over.
func (m *Manager) route(v *visitor) (*session, error) {
	if !v.greeted {
		addr, err := m.awaitLeader(m.ctx, v.peer, m.cfg.Limits.LeaderWait)
		switch {
		case err != nil:
		case addr == "":
			m.greet(v)
		case v.relayed && !v.onward:
			// Machines can disagree about the leader, so further hops could go round in circles.
			err = errElsewhere
		case v.init.Has(lnwire.Settlements) && !v.relayed:
			m.siblings().Referred(v.peer)
			return nil, m.redirect(v, addr)
		default:
			m.siblings().Referred(v.peer)
			return nil, m.relay(v, addr)
		}
		if err != nil {
			return nil, fmt.Errorf("peer %v: %w", v.peer, err)
		}
	}
	return m.link(v.conn, v.peer, v.init)
}
