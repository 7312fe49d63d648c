package proc

import (
	"errors"
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"
)

// Port is a loopback address set aside for a child. The child can listen on it. While it does not,
// connections are refused and the system gives the port to nobody else, so a child that is killed
// can come back at the same address.
type Port struct {
	Addr string
	fd   int
}

// ReservePort sets a free port aside.
func ReservePort() (*Port, error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		return nil, err
	}
	unix.CloseOnExec(fd)
	// Linux lets a listener share the address of a socket that is bound but does not listen.
	reuseErr := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	bindErr := unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}})
	bound, err := unix.Getsockname(fd)
	if err := errors.Join(reuseErr, bindErr, err); err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("reserving a port: %w", err)
	}
	return &Port{Addr: fmt.Sprint("127.0.0.1:", bound.(*unix.SockaddrInet4).Port), fd: fd}, nil
}

// Close gives the port up.
func (p *Port) Close() error { return unix.Close(p.fd) }
