package socket

import (
	"errors"
	"net"
	"os"
	"strconv"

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

func (l listener) next() (int, unix.Sockaddr, error) {
	t := l.socket
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.fd < 0 {
		return 0, nil, net.ErrClosed
	}
	return unix.Accept4(t.fd, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
}

func (l listener) adopt(fd int, from unix.Sockaddr) (net.Conn, error) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1) // fails only if the connection is over
	t, err := watch(nextPoller(), fd, l.Addr(), addrOf(from))
	if err != nil {
		return nil, os.NewSyscallError("epoll_ctl", err)
	}
	return &t.conn, nil
}

func addrOf(from unix.Sockaddr) *net.TCPAddr {
	switch a := from.(type) {
	case *unix.SockaddrInet4:
		return &net.TCPAddr{IP: a.Addr[:], Port: a.Port}
	case *unix.SockaddrInet6:
		addr := &net.TCPAddr{IP: a.Addr[:], Port: a.Port}
		if a.ZoneId != 0 {
			addr.Zone = strconv.Itoa(int(a.ZoneId))
		}
		return addr
	}
	return new(net.TCPAddr)
}
