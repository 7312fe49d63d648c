// Package socket lets a process hold many connections without a goroutine or a buffer for each.
//
// On Linux, TCP connections leave Go's poller for one that serves them in batches when the process
// is busy. Any other connection, and any on another system, gets the same interface from a goroutine.
package socket

import (
	"context"
	"net"

	"harborlane.example/spliced/internal/sys/prefetch"
)

// Conn is a connection that can also be used without waiting. It has one reader and one writer.
type Conn interface {
	net.Conn
	// TryRead returns what has arrived, which may be nothing.
	TryRead(p []byte) (int, error)
	// TryWrite sends what the connection takes at once, which may be nothing.
	TryWrite(p []byte) (int, error)
	// OnReadable wakes w once, from another goroutine, when TryRead may have data or an error. Until
	// then the caller must not read.
	OnReadable(w Waiter)
	// CloseWrite ends the stream that the other side reads, or returns errors.ErrUnsupported.
	CloseWrite() error
}

// Waiter is told of a connection's input.
type Waiter interface {
	// Wake must not block, since other connections wait while it runs.
	Wake()
	// Prefetch may be called shortly before Wake, to start loading the memory that it will use.
	Prefetch()
}

// Func is a Waiter with nothing to prefetch.
type Func func()

// Wake calls f.
func (f Func) Wake() { f() }

// Prefetch does nothing.
func (Func) Prefetch() {}

// Prefetch starts to load the memory that a write to conn will use.
func Prefetch(conn Conn) {
	if driven, ok := conn.(*Driven); ok {
		prefetch.Value(driven)
	}
}

// Adopt takes charge of conn, which the caller must not use again.
func Adopt(conn net.Conn) Conn { return adopt(conn, poll) }

// AdoptExpress is Adopt for one of the few connections whose input must not wait for a batch.
func AdoptExpress(conn net.Conn) Conn { return adopt(conn, pollExpress) }

func adopt(conn net.Conn, poll func(net.Conn) Conn) Conn {
	if adopted, ok := conn.(Conn); ok {
		return adopted
	}
	if polled := poll(conn); polled != nil {
		return polled
	}
	return &plain{Conn: conn}
}

// Listen listens for TCP connections, which cost less to Adopt than those of net.Listen.
func Listen(addr string) (net.Listener, error) {
	l, err := (&net.ListenConfig{Control: limitUnsent}).Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, err
	}
	return pollListener(l), nil
}

// DialShallow makes a TCP connection whose writes block once the kernel has a little that it cannot send yet, so that the caller can see its queue.
func DialShallow(ctx context.Context, addr string) (net.Conn, error) {
	return (&net.Dialer{Control: limitUnsent}).DialContext(ctx, "tcp", addr)
}
