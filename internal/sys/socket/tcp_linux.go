package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// tcp is the Wire of a TCP socket that a poller watches.
type tcp struct {
	// mu is held across each system call, so that none reaches a descriptor that has been reused.
	mu sync.Mutex
	fd int // -1 once closed
	// drain says that a short read may leave something behind, of which no later event will tell: the
	// stream's end, or the bytes after an urgent mark, at which a read stops.
	drain atomic.Bool
	heard mark // the poller's own
	// conn begins in the cache line of those, so that Prefetch brings them too.
	conn          Driven
	poller        *poller
	local, remote net.Addr
	// arrivedAfter is a time since epoch, before which the latest input had not come. With it a tcp is 256 bytes, which the allocator aligns.
	arrivedAfter atomic.Int64
}

// poll moves a TCP connection to one of our pollers. It returns nil, and leaves conn as it was, if it cannot.
func poll(conn net.Conn) Conn { return pollOn(nextPoller, conn) }

func pollOn(choose func() *poller, conn net.Conn) Conn {
	original, ok := conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	if t := takeOver(choose(), original, conn.LocalAddr(), conn.RemoteAddr()); t != nil {
		return &t.conn
	}
	return nil
}

// descriptor is a socket in Go's poller.
type descriptor interface {
	syscall.Conn
	io.Closer
}

// takeOver closes original, unless it returns nil.
func takeOver(poller *poller, original descriptor, local, remote net.Addr) *tcp {
	raw, err := original.SyscallConn()
	if poller == nil || err != nil {
		return nil
	}
	// Go's poller lets go of a socket only when its descriptor is closed.
	var own int
	if raw.Control(func(fd uintptr) { own, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }) != nil || err != nil {
		return nil
	}
	t, err := watch(poller, own, local, remote)
	if err != nil {
		return nil
	}
	original.Close()
	return t
}

// watch takes charge of fd, even if it fails.
func watch(p *poller, fd int, local, remote net.Addr) (*tcp, error) {
	t := &tcp{poller: p, fd: fd, local: local, remote: remote}
	t.conn.Wire = t
	if err := p.add(t); err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

// transfer makes a system call that cannot block, so the scheduler need not hear of it. It returns
// -1 if the socket is not ready.
func (t *tcp) transfer(name string, call uintptr, p []byte, flags uintptr) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.fd >= 0 {
		n, _, errno := unix.RawSyscall6(call, uintptr(t.fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
		switch errno {
		case 0:
			return int(n), nil
		case unix.EAGAIN:
			return -1, nil
		case unix.EINTR:
		default:
			return 0, os.NewSyscallError(name, errno)
		}
	}
	return 0, net.ErrClosed
}

// Receive trusts a short read to have emptied the socket, which saves the read that would say so.
func (t *tcp) Receive(p []byte) (n int, more bool, err error) {
	if len(p) == 0 {
		return 0, true, nil
	}
	if n, err = t.transfer("read", unix.SYS_RECVFROM, p, 0); n == 0 && err == nil {
		err = io.EOF
	}
	return max(n, 0), n == len(p) || t.drain.Load() && (n > 0 || n < 0 && t.hasInput()), err
}

// hasInput checks a read that found nothing. At an urgent mark, Linux says that too if the thread has a signal pending.
func (t *tcp) hasInput() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.fd >= 0 && rawReadable(t.fd)
}

func (t *tcp) Send(p []byte) (int, error) {
	n, err := t.transfer("write", unix.SYS_SENDTO, p, unix.MSG_NOSIGNAL)
	return max(n, 0), err
}

func (t *tcp) CloseWrite() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.fd < 0 {
		return net.ErrClosed
	}
	return os.NewSyscallError("shutdown", rawCloseWrite(t.fd))
}

func (t *tcp) Close() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	fd := t.fd
	if fd < 0 {
		return net.ErrClosed
	}
	t.fd = -1
	t.poller.remove(fd)
	return os.NewSyscallError("close", rawClose(fd))
}

func (t *tcp) LocalAddr() net.Addr { return t.local }

func (t *tcp) RemoteAddr() net.Addr { return t.remote }

// signal passes on what the poller learnt, and returns the reader that is to be woken, or nil.
func (t *tcp) signal(events uint32) Waiter {
	const failed = unix.EPOLLHUP | unix.EPOLLERR
	if events&(unix.EPOLLRDHUP|unix.EPOLLPRI|failed) != 0 {
		t.drain.Store(true)
	}
	if events&(unix.EPOLLOUT|failed) != 0 {
		t.conn.Writable.Raise()
	}
	if events&(unix.EPOLLIN|unix.EPOLLRDHUP|unix.EPOLLPRI|failed) != 0 {
		return t.conn.Readable.raise()
	}
	return nil
}
