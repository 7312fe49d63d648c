package socket

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Event is an eventfd that the express poller watches, so that a busy process soon notices it.
type Event struct{ watched *tcp }

// NewEvent returns one that has not been signalled.
func NewEvent() (*Event, error) {
	p := expressPoller()
	if p == nil {
		return nil, errors.New("the system gives us no poller")
	}
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	t, err := watch(p, fd, nil, nil)
	if err != nil {
		return nil, os.NewSyscallError("epoll_ctl", err)
	}
	return &Event{t}, nil
}

// Fd returns the descriptor that the kernel should signal, or -1 after Close.
func (e *Event) Fd() int {
	e.watched.mu.Lock()
	defer e.watched.mu.Unlock()
	return e.watched.fd
}

// Wait returns once the event may have been signalled since the last Wait, or with an error once it is closed.
// The poller is edge-triggered, so the counter need never be read.
func (e *Event) Wait() error {
	signal := &e.watched.conn.Readable
	signal.wait()
	_, err := signal.take()
	return err
}

// Close ends any Wait.
func (e *Event) Close() error { return e.watched.conn.Close() }
