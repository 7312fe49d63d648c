// Package wan makes a loopback connection behave like a distant one.
package wan

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

// window is how many bytes may be on their way in one direction before the sender has to wait.
const window = 1 << 20

// Conn adds half a round trip in each direction. Data in flight overlaps, as on a real link.
type Conn struct {
	net.Conn
	in, out *line
	once    sync.Once
	closed  func()

	mu sync.Mutex
	// silentUntil, if set, is when the other side may learn that this one has gone.
	silentUntil time.Time
}

// Dial connects over TCP, taking one round trip to do so. It calls closed when the Conn is closed.
func Dial(ctx context.Context, addr string, rtt time.Duration, closed func()) (*Conn, error) {
	select {
	case <-time.After(rtt):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: socket, in: newLine(rtt / 2), out: newLine(rtt / 2), closed: closed}
	go c.receive()
	go c.send()
	return c, nil
}

func (c *Conn) receive() {
	buf := make([]byte, 4096)
	for {
		n, err := c.Conn.Read(buf)
		// Once the line is cut, what arrives is thrown away.
		_ = c.in.put(buf[:n])
		if err != nil {
			c.in.finish(err)
			return
		}
	}
}

func (c *Conn) send() {
	for {
		data, err := c.out.get(window)
		if err == nil {
			_, err = c.Conn.Write(data)
		}
		if err != nil {
			c.out.cut(err)
			c.mu.Lock()
			defer c.mu.Unlock()
			time.AfterFunc(time.Until(c.silentUntil), func() { c.Conn.Close() })
			return
		}
	}
}

func (c *Conn) Read(p []byte) (int, error) {
	data, err := c.in.get(len(p))
	return copy(p, data), err
}

func (c *Conn) Write(p []byte) (int, error) {
	if err := c.out.put(p); err != nil {
		return 0, err
	}
	return len(p), nil
}

// Close returns at once. The other side gets what was written, then the end of the stream.
func (c *Conn) Close() error {
	c.once.Do(func() {
		c.in.cut(net.ErrClosed)
		c.out.finish(net.ErrClosed)
		c.closed()
	})
	return nil
}

// Vanish closes the connection without notice: the other side hears nothing, not even that it has
// ended, until the given time.
func (c *Conn) Vanish(until time.Time) {
	c.mu.Lock()
	c.silentUntil = until
	c.mu.Unlock()
	c.Close()
}

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(t time.Time) error { return c.in.setDeadline(&c.in.reader, t) }

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(t time.Time) error { return c.out.setDeadline(&c.out.writer, t) }
