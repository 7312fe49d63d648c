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
		if t, ok := c.Wire.(*tcp); ok {
			t.mu.Lock()
			defer t.mu.Unlock()
			quiet = quietOf(t.fd)
		}
	}
	return quiet
}

// HungUp reports whether the poller has seen the other side end its stream, or send urgent data, as no Lightning node does.
func HungUp(conn net.Conn) bool {
	c, ok := conn.(*Driven)
	if !ok {
		return false
	}
	t, ok := c.Wire.(*tcp)
	return ok && t.drain.Load()
}

func quietOf(fd int) time.Duration {
	var info unix.TCPInfo
	if rawTCPInfo(fd, &info) != nil {
		return 0
	}
	// Twice, since a tick can itself be late.
	return max(0, time.Duration(info.Last_data_recv)*time.Millisecond-2*longestTick)
}
