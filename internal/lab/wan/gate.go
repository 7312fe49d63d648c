package wan

import (
	"context"
	"net"
	"sync"
	"time"

	"harborlane.example/spliced/internal/sys/socket"
)

var longAgo = time.Unix(1, 0)

// Gate is a part of the network that can fail silently. While it is shut nothing passes, not even
// news that a connection has ended. What was sent meanwhile arrives afterwards, as with TCP. The zero
// Gate is open.
type Gate struct {
	mu sync.Mutex
	// opened is nil while the gate is open.
	opened chan struct{}
}

// Set shuts or opens the gate.
func (g *Gate) Set(shut bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if shut && g.opened == nil {
		g.opened = make(chan struct{})
	} else if !shut && g.opened != nil {
		close(g.opened)
		g.opened = nil
	}
}

// wait returns when the gate is open, or the context ends.
func (g *Gate) wait(ctx context.Context) error {
	g.mu.Lock()
	opened := g.opened
	g.mu.Unlock()
	if opened != nil {
		select {
		case <-opened:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// Dial connects over TCP through the gate.
func (g *Gate) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if err := g.wait(ctx); err != nil {
		return nil, err
	}
	conn, err := socket.DialShallow(ctx, addr)
	if err != nil {
		return nil, err
	}
	return g.guard(conn), nil
}

// Listener puts a listener and all its connections behind the gate.
func (g *Gate) Listener(l net.Listener) net.Listener { return &gatedListener{l, g, g.guard} }

// Door makes only new connections wait at the gate.
func (g *Gate) Door(l net.Listener) net.Listener {
	return &gatedListener{l, g, func(conn net.Conn) net.Conn { return conn }}
}

type gatedListener struct {
	net.Listener
	gate *Gate
	wrap func(net.Conn) net.Conn
}

func (l *gatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.wrap(conn), l.gate.wait(context.Background())
}

// NetListener lets package socket reach the socket.
func (l *gatedListener) NetListener() net.Listener { return l.Listener }

type gatedConn struct {
	net.Conn
	gate *Gate
	ctx  context.Context
	end  context.CancelFunc
}

func (g *Gate) guard(conn net.Conn) net.Conn {
	conn = socket.AdoptExpress(conn) // as the mesh would, if the gate were not in the way
	c := &gatedConn{Conn: conn, gate: g}
	c.ctx, c.end = context.WithCancel(context.Background())
	context.AfterFunc(c.ctx, func() {
		_ = g.wait(context.Background()) // that context never ends
		conn.Close()
	})
	return c
}

// NetConn lets package socket reach the socket.
func (c *gatedConn) NetConn() net.Conn { return c.Conn }

func (c *gatedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.gate.wait(c.ctx) != nil {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *gatedConn) Write(p []byte) (int, error) {
	if c.gate.wait(c.ctx) != nil {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(p)
}

// Close ends this side's reads and writes at once.
func (c *gatedConn) Close() error {
	defer c.end()
	return c.SetDeadline(longAgo)
}
