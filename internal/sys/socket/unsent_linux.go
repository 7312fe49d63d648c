package socket

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsent is what the kernel holds for a peer that does not read. Its own limit is megabytes, from a pool that all sockets share.
const maxUnsent = 64 << 10

// limitUnsent is for a socket or a listener, whose connections inherit the setting. They work as well without it.
func limitUnsent(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) })
}
