package peer

import (
	"context"
	"errors"
	"net"

	"harborlane.example/spliced/internal/socket"
)

var errFull = errors.New("this machine has too many connections")

// Sockets returns how many are open, and from how many on callers are refused.
func (m *Manager) Sockets() (open, most int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.sockets), m.cfg.Limits.Sockets
}

// accept takes charge of a caller's socket, or closes it if the Manager is closed or full.
func (m *Manager) accept(socket net.Conn) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.sockets)+m.dialling >= m.cfg.Limits.Sockets {
		socket.Close()
		return false
	}
	return m.track(socket)
}

// dialWithin opens a socket and takes charge of it, unless there are most already. It counts from
// the start, since a call to a dead address holds a descriptor too.
func (m *Manager) dialWithin(ctx context.Context, addr string, most int) (socket.Conn, error) {
	m.mu.Lock()
	if len(m.sockets)+m.dialling >= most {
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
	m.mu.Unlock()
	m.running.Done()
}
