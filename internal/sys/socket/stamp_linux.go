package socket

import (
	"encoding/binary"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// StampArrivals has the kernel note when data comes on the listener's connections. If it refuses, they have no stamps.
func StampArrivals(l *net.TCPListener) {
	if raw, err := l.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1) })
	}
}

// stampSize is that of two 64-bit numbers: seconds and nanoseconds.
const stampSize = 16

// ReadStamped is conn.Read. It also returns a time by which the kernel had all of those bytes, or the zero time.
func ReadStamped(conn *net.TCPConn, p []byte) (n int, by time.Time, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, by, err
	}
	var control [unix.SizeofCmsghdr + stampSize]byte
	var size int
	var failure error
	err = raw.Read(func(fd uintptr) bool {
		for failure = unix.EINTR; failure == unix.EINTR; {
			n, size, _, _, failure = unix.Recvmsg(int(fd), p, control[:], 0)
		}
		return failure != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, by, err
	case failure != nil:
		return 0, by, &net.OpError{Op: "read", Net: "tcp", Source: conn.LocalAddr(), Addr: conn.RemoteAddr(), Err: os.NewSyscallError("recvmsg", failure)}
	case n == 0 && len(p) > 0:
		return 0, by, io.EOF
	case size == len(control): // no other kind has been asked for
		stamp := control[unix.SizeofCmsghdr:]
		by = time.Unix(int64(binary.NativeEndian.Uint64(stamp)), int64(binary.NativeEndian.Uint64(stamp[8:])))
	}
	return n, by, nil
}
