package peer

import (
	"context"
	"errors"
	"net"
	"time"

	"harborlane.example/spliced/internal/sys/socket"
)

var errFull = errors.New("this machine has too many connections")

// Sockets returns how many are held for good, and from how many on callers are refused. Strangers give way, and callers
// that no shard has vouched for yet may belong to another machine, or have given up. They count only once the door is jammed.
func (m *Manager) Sockets() (open, most int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	open, most = m.vouchedFor(), m.cfg.Limits.Sockets
	if m.jam.holds(time.Now(), open, most) {
		open = max(open, most)
	}
	return open, most
}

// vouchedFor needs mu.
func (m *Manager) vouchedFor() int { return len(m.sockets) - m.guests.sockets() }

// accept takes charge of a caller's socket, or closes it if the Manager is closed, or is full and can make no room.
func (m *Manager) accept(socket net.Conn) (taken, full bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	full = m.held() >= m.cfg.Limits.Sockets
	if !m.makeRoom(m.cfg.Limits.Sockets, sourceOf(socket)) {
		m.jam.refuse(time.Now(), m.vouchedFor(), m.cfg.Limits.Sockets)
		socket.Close()
		return false, full
	}
	if taken = m.track(socket); taken {
		m.guests.add(socket)
	}
	return taken, full
}

// held needs mu.
func (m *Manager) held() int { return len(m.sockets) + m.dialling }

// dialWithin opens a socket and takes charge of it, unless there are most already. It counts from
// the start, since a call to a dead address holds a descriptor too.
func (m *Manager) dialWithin(ctx context.Context, addr string, most int) (socket.Conn, error) {
	if await := m.cfg.AwaitDial; await != nil {
		if err := await(ctx); err != nil {
			return nil, err
		}
	}
	m.mu.Lock()
	if !m.makeRoom(most, m.guests.census.largest()) { // so only a stranger gives way
		m.mu.Unlock()
		return nil, errFull
	}
	m.dialling++
	m.mu.Unlock()

	var adopted socket.Conn
	dialled, err := m.cfg.Dial(ctx, addr)
	if err == nil {
		adopted = socket.Adopt(dialled)
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	m.dialling--
	if err != nil {
		return nil, err
	}
	if !m.track(adopted) {
		return nil, net.ErrClosed
	}
	return adopted, nil
}

// track closes the socket if the Manager is closed. It needs mu.
func (m *Manager) track(socket net.Conn) bool {
	if m.ctx.Err() != nil {
		socket.Close()
		return false
	}
	m.sockets[socket] = struct{}{}
	m.running.Add(1)
	return true
}

// release closes a tracked socket, once there is no more to do with it.
func (m *Manager) release(socket net.Conn) {
	socket.Close()
	m.mu.Lock()
	delete(m.sockets, socket)
	m.guests.remove(socket)
	m.mu.Unlock()
	m.running.Done()
}
