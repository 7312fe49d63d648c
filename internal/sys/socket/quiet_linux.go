package socket

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// longestTick is that of the kernel's clock.
const longestTick = 10 * time.Millisecond

// Quiet returns a time for which the kernel has surely had all that a connection has brought, read or not.
func Quiet(conn net.Conn) (quiet time.Duration) {
	switch c := conn.(type) {
	case *net.TCPConn:
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { quiet = quietOf(int(fd)) }) // fails only on a connection that is over
		}
	case *Driven:
		if t := tcpOf(c); t != nil {
			t.mu.Lock()
			defer t.mu.Unlock()
			quiet = quietOf(t.fd)
		}
	}
	return quiet
}

// ArrivedAfter returns a time before which a connection's latest input had not come. It takes no system call, and is close only while the poller is busy.
func ArrivedAfter(conn net.Conn) time.Time {
	if t := tcpOf(conn); t != nil {
		return epoch.Add(time.Duration(t.arrivedAfter.Load()))
	}
	return epoch
}

// HungUp reports whether the poller has seen the other side end its stream, or send urgent data, as no Lightning node does.
func HungUp(conn net.Conn) bool {
	t := tcpOf(conn)
	return t != nil && t.drain.Load()
}

// tcpOf returns nil unless one of our pollers watches conn.
func tcpOf(conn net.Conn) (t *tcp) {
	if c, ok := conn.(*Driven); ok {
		t, _ = c.Wire.(*tcp)
	}
	return t
}

func quietOf(fd int) time.Duration {
	var info unix.TCPInfo
	if rawTCPInfo(fd, &info) != nil {
		return 0
	}
	// Twice, since a tick can itself be late.
	return max(0, time.Duration(info.Last_data_recv)*time.Millisecond-2*longestTick)
}
