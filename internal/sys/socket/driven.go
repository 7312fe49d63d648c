package socket

import (
	"net"
	"time"
)

// Wire is a byte stream that never waits. It raises its Driven's signals as data or room appears.
type Wire interface {
	// Receive returns what has arrived, and whether it may have left data or an error behind.
	Receive(p []byte) (n int, more bool, err error)
	// Send takes what there is room for.
	Send(p []byte) (int, error)
	CloseWrite() error
	Close() error
	LocalAddr() net.Addr
	RemoteAddr() net.Addr
}

// Driven makes a Conn of a Wire, by adding the waiting and the deadlines.
type Driven struct {
	Wire
	Readable, Writable Signal
}

// TryRead implements Conn. It leaves the wire alone unless Readable has been raised.
func (c *Driven) TryRead(p []byte) (int, error) {
	if raised, err := c.Readable.take(); !raised || err != nil {
		return 0, err
	}
	n, more, err := c.Receive(p)
	if more || err != nil {
		c.Readable.Raise()
	}
	return n, err
}

// TryWrite implements Conn.
func (c *Driven) TryWrite(p []byte) (int, error) {
	if _, err := c.Writable.take(); err != nil {
		return 0, err
	}
	return c.Send(p)
}

// OnReadable implements Conn.
func (c *Driven) OnReadable(w Waiter) { c.Readable.notify(w) }

func (c *Driven) Read(p []byte) (int, error) {
	for {
		if n, err := c.TryRead(p); n > 0 || err != nil || len(p) == 0 {
			return n, err
		}
		c.Readable.wait()
	}
}

func (c *Driven) Write(p []byte) (sent int, _ error) {
	for {
		n, err := c.TryWrite(p[sent:])
		sent += n
		if err != nil || sent == len(p) {
			return sent, err
		}
		if n == 0 {
			c.Writable.wait()
		}
	}
}

// Close closes the wire and ends all waiting.
func (c *Driven) Close() error {
	c.Readable.close()
	c.Writable.close()
	return c.Wire.Close()
}

// SetDeadline implements net.Conn.
func (c *Driven) SetDeadline(t time.Time) error {
	if err := c.SetReadDeadline(t); err != nil {
		return err
	}
	return c.SetWriteDeadline(t)
}

// SetReadDeadline implements net.Conn. The deadline ends the wait of OnReadable too.
func (c *Driven) SetReadDeadline(t time.Time) error { return c.Readable.setDeadline(t) }

// SetWriteDeadline implements net.Conn.
func (c *Driven) SetWriteDeadline(t time.Time) error { return c.Writable.setDeadline(t) }
