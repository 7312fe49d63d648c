package socket

import (
	"errors"
	"net"
)

const (
	// smallRead is the buffer that an idle connection waits on. It holds an HTLC and its commitment.
	smallRead = 2 << 10
	largeRead = 64 << 10
)

// plain makes a Conn of a connection that can only block.
type plain struct {
	net.Conn
	buffer []byte
	filled bool // the last read left no room, so more is likely to follow

	// What the last read brought, until it is handed on.
	unread []byte
	err    error
}

func (c *plain) OnReadable(w Waiter) {
	go func() {
		if len(c.unread) == 0 && c.err == nil {
			c.await()
		}
		w.Wake()
	}()
}

func (c *plain) await() {
	size := smallRead
	if c.filled {
		size = largeRead
	}
	if len(c.buffer) != size {
		c.buffer = make([]byte, size)
	}
	n, err := readPlain(c.Conn, c.buffer)
	c.unread, c.err, c.filled = c.buffer[:n], err, n == size
}

func (c *plain) TryRead(p []byte) (n int, err error) {
	if len(c.unread) == 0 {
		err, c.err = c.err, nil
		return 0, err
	}
	n = copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *plain) Read(p []byte) (int, error) {
	if len(c.unread) > 0 {
		return c.TryRead(p)
	}
	// A deadline may have moved since, and any other error comes again.
	c.err = nil
	return readPlain(c.Conn, p)
}

func (c *plain) TryWrite([]byte) (int, error) { return 0, nil }

func (c *plain) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}
