package socket

import (
	"errors"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// listener accepts straight into our pollers. Going by way of Go's takes nine more system calls for
// each connection, and wakes a thread however busy the process is.
type listener struct{ socket *tcp }

// pollListener moves a TCP listener to one of our pollers, or returns it as it was.
func pollListener(l net.Listener) net.Listener {
	if t := takeOver(nextPoller(), l.(*net.TCPListener), l.Addr(), nil); t != nil {
		return listener{t}
	}
	return l
}

func (l listener) Addr() net.Addr { return l.socket.local }

func (l listener) Close() error { return l.socket.conn.Close() }

// Accept gives connections no keep-alive, so their user must notice dead ones.
func (l listener) Accept() (net.Conn, error) {
	for waiting := &l.socket.conn.Readable; ; waiting.wait() {
		if _, err := waiting.take(); err != nil {
			return nil, err
		}
		fd, from, err := l.next()
		switch {
		case err == nil:
			return l.adopt(fd, from)
		case errors.Is(err, unix.EAGAIN):
		case errors.Is(err, unix.EINTR), errors.Is(err, unix.ECONNABORTED):
			waiting.Raise()
		default:
			return nil, os.NewSyscallError("accept", err)
		}
	}
}

func (l listener) next() (int, *net.TCPAddr, error) {
	t := l.socket
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.fd < 0 {
		return 0, nil, net.ErrClosed
	}
	// The kernel makes a socket before it looks for a caller, so an accept that finds none costs ten times as much as asking.
	if !rawReadable(t.fd) {
		return 0, nil, unix.EAGAIN
	}
	return rawAccept(t.fd)
}

func (l listener) adopt(fd int, from *net.TCPAddr) (net.Conn, error) {
	_ = rawNoDelay(fd) // fails only if the connection is over
	t, err := watch(nextPoller(), fd, l.Addr(), from)
	if err != nil {
		return nil, os.NewSyscallError("epoll_ctl", err)
	}
	return &t.conn, nil
}
