// Package wan makes a loopback connection behave like a distant one.
package wan

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/sys/socket"
)

// window is how many bytes may be on their way in one direction before the sender has to wait.
const window = 1 << 20

type buffer [64 << 10]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// Conn adds at least half a round trip in each direction. Data in flight overlaps, as on a real link.
// Close returns at once: the other side gets what was written, then the end of the stream.
type Conn struct {
	socket.Driven
	path path
}

// Dial connects over TCP, taking one round trip to do so. It calls closed when the Conn is closed.
func Dial(ctx context.Context, addr string, rtt time.Duration, closed func()) (*Conn, error) {
	select {
	case <-time.After(rtt):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	tcp, err := dialer(addr).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return delay(tcp, func() time.Duration { return rtt / 2 }, closed), nil
}

func delay(tcp net.Conn, oneWay func() time.Duration, closed func()) *Conn {
	c := new(Conn)
	p := &c.path
	c.Wire, p.tcp, p.closed, p.receiver = p, socket.Adopt(tcp), closed, p.receive
	p.in = line{delay: oneWay, arrived: c.Readable.Raise, drained: p.listen}
	p.out = line{delay: oneWay, arrived: p.send, drained: c.Writable.Raise}
	p.listen()
	return c
}

// Vanish closes the connection without notice: the other side hears nothing, not even that it has
// ended, until the given time.
func (c *Conn) Vanish(until time.Time) {
	c.path.silentUntil.Store(&until)
	c.Close()
}

// path is the socket.Wire of a Conn: a socket with a line in each direction.
type path struct {
	tcp      socket.Conn
	in, out  line
	receiver func() // receive, bound once
	once     sync.Once
	closed   func()
	// sends counts the calls of send that its one runner has yet to cover.
	sends atomic.Int32
	// silentUntil, if set, is when the other side may learn that this one has gone.
	silentUntil atomic.Pointer[time.Time]
	// frost guards closing, and changes of frozen.
	frost   sync.Mutex
	frozen  atomic.Bool
	closing bool
}

func (p *path) listen() { p.tcp.OnReadable(socket.Func(p.receiver)) }

// receive moves input from the socket to its line.
func (p *path) receive() {
	buf := buffers.Get().(*buffer)
	defer buffers.Put(buf)
	n, err := p.tcp.TryRead(buf[:])
	// Once the line is cut, what arrives is thrown away.
	_ = p.in.put(buf[:n])
	if err != nil {
		p.in.finish(err)
	} else if !p.in.full() {
		p.listen()
	}
}

// send moves the output that is due from its line to the socket.
func (p *path) send() {
	if p.sends.Add(1) == 1 {
		p.sendDue()
	}
}

func (p *path) sendDue() {
	buf := buffers.Get().(*buffer)
	defer buffers.Put(buf)
	for {
		covered := p.sends.Load()
		n, more, err := p.out.get(buf[:])
		sent := 0
		if n > 0 {
			sent, err = p.tcp.TryWrite(buf[:n])
		}
		switch {
		case err != nil:
			p.hangUp(err)
			return
		case sent < n:
			go p.sendSlowly(append([]byte(nil), buf[sent:n]...))
			return
		case !more && p.sends.Add(-covered) == 0:
			return
		}
	}
}

// sendSlowly waits for the socket to have room.
func (p *path) sendSlowly(rest []byte) {
	if _, err := p.tcp.Write(rest); err != nil {
		p.hangUp(err)
		return
	}
	p.sendDue()
}

func (p *path) hangUp(err error) {
	p.out.cut(err)
	if until := p.silentUntil.Load(); until != nil {
		time.AfterFunc(time.Until(*until), func() { p.tcp.Close() })
		return
	}
	p.tcp.Close()
}

func (p *path) Receive(data []byte) (int, bool, error) {
	if p.frozen.Load() {
		return 0, false, nil
	}
	return p.in.get(data)
}

func (p *path) Send(data []byte) (int, error) {
	if p.frozen.Load() || p.out.full() {
		return 0, nil
	}
	if err := p.out.put(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (p *path) Close() error {
	if p.noteClosing() {
		return nil
	}
	p.once.Do(func() {
		p.in.cut(net.ErrClosed)
		p.out.finish(net.ErrClosed)
		p.closed()
	})
	return nil
}

func (p *path) CloseWrite() error { return errors.ErrUnsupported }

func (p *path) LocalAddr() net.Addr { return p.tcp.LocalAddr() }

func (p *path) RemoteAddr() net.Addr { return p.tcp.RemoteAddr() }
