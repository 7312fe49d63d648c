package tower

import (
	"context"
	"errors"
	"sync"
	"time"

	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/link"
)

// callWithin bounds a call, with its handshake.
const callWithin = 20 * time.Second

// Caller is how a phone reaches its tower.
type Caller interface {
	// Update sends one as the holder of a secret key. It does not block, and done may run on any goroutine.
	// The caller has one in flight for each key, and does not change it. hungUp follows a Report if the
	// connection then ends before the next Update, as when the tower restarts, perhaps from a backup.
	Update(as curve.Scalar, u *Update, done func(*Report, error), hungUp func())
}

// Client is a Caller over the network. It keeps a connection for each key until the tower closes that.
type Client struct {
	dialer link.Dialer
	ctx    context.Context
	stop   context.CancelFunc

	mu      sync.Mutex
	idle    map[curve.Scalar]idleConn
	running sync.WaitGroup
}

// idleConn is watched until taken is closed.
type idleConn struct {
	conn  *link.Conn
	taken chan struct{}
}

// NewClient does not connect. It sets the dialer's Protocol and Secret.
func NewClient(dialer link.Dialer) *Client {
	dialer.Protocol = Protocol
	c := &Client{dialer: dialer, idle: map[curve.Scalar]idleConn{}}
	c.ctx, c.stop = context.WithCancel(context.Background())
	return c
}

// Update implements Caller.
func (c *Client) Update(as curve.Scalar, u *Update, done func(*Report, error), hungUp func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return
	}
	kept := c.take(as)
	c.running.Go(func() {
		ctx, cancel := context.WithTimeoutCause(c.ctx, callWithin, errors.New("it has not answered in time"))
		defer cancel()
		conn, report, err := c.call(ctx, kept, as, u)
		taken := c.keep(as, conn)
		done(report, err)
		if conn == nil {
			return
		}
		select {
		case <-taken:
		case <-c.ctx.Done():
		case <-conn.Done():
			hungUp()
		}
	})
}

// take returns nil if no connection is kept. It needs mu.
func (c *Client) take(as curve.Scalar) *link.Conn {
	kept, ok := c.idle[as]
	if ok {
		delete(c.idle, as)
		close(kept.taken)
	}
	return kept.conn
}

// keep replaces the connection of a call that was given up, if that has been answered after all.
func (c *Client) keep(as curve.Scalar, conn *link.Conn) (taken <-chan struct{}) {
	if conn == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if other := c.take(as); other != nil {
		other.Close()
	}
	c.idle[as] = idleConn{conn, make(chan struct{})}
	return c.idle[as].taken
}

// call returns the connection that has brought a Report, or nil.
func (c *Client) call(ctx context.Context, kept *link.Conn, as curve.Scalar, u *Update) (*link.Conn, *Report, error) {
	dialer := c.dialer
	dialer.Secret = as
	conn, answer, err := dialer.Call(ctx, kept, u)
	report, err := link.As[Report](u, answer, err)
	if err != nil && conn != nil {
		conn.Close()
		conn = nil
	}
	return conn, report, err
}

// Close ends the calls in flight, and returns once no done can run any more.
func (c *Client) Close() {
	c.mu.Lock()
	c.stop()
	c.mu.Unlock()
	c.running.Wait()
	for _, kept := range c.idle {
		kept.conn.Close()
	}
}
