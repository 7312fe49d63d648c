package socket

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// longestTick is that of the kernel's clock.
const longestTick = 10 * time.Millisecond

// Quiet returns a time for which the kernel has surely had all that a connection has brought, read or not.
func Quiet(conn *net.TCPConn) (quiet time.Duration) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(fd uintptr) { // fails only on a connection that is over
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			// Twice, since a tick can itself be late.
			quiet = max(0, time.Duration(info.Last_data_recv)*time.Millisecond-2*longestTick)
		}
	})
	return quiet
}
