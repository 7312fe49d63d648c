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
	// The caller has one in flight for each key, and does not change it.
	Update(as curve.Scalar, u *Update, done func(*Report, error))
}

// Client is a Caller over the network. It keeps a connection for each key until the tower closes that.
type Client struct {
	dialer link.Dialer
	ctx    context.Context
	stop   context.CancelFunc

	mu      sync.Mutex
	idle    map[curve.Scalar]*link.Conn
	running sync.WaitGroup
}

// NewClient does not connect. It sets the dialer's Protocol and Secret.
func NewClient(dialer link.Dialer) *Client {
	dialer.Protocol = Protocol
	c := &Client{dialer: dialer, idle: map[curve.Scalar]*link.Conn{}}
	c.ctx, c.stop = context.WithCancel(context.Background())
	return c
}

// Update implements Caller.
func (c *Client) Update(as curve.Scalar, u *Update, done func(*Report, error)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return
	}
	conn := c.idle[as]
	delete(c.idle, as)
	c.running.Go(func() {
		ctx, cancel := context.WithTimeoutCause(c.ctx, callWithin, errors.New("it has not answered in time"))
		defer cancel()
		done(c.call(ctx, conn, as, u))
	})
}

// call tries any kept connection first. That may have died unnoticed while the phone slept, so it gets little time.
func (c *Client) call(ctx context.Context, kept *link.Conn, as curve.Scalar, u *Update) (*Report, error) {
	const keptWithin = 1500 * time.Millisecond
	if kept != nil {
		brief, cancel := context.WithTimeout(ctx, keptWithin)
		defer cancel()
		report, err := c.ask(brief, kept, as, u)
		if _, refused := errors.AsType[*link.Refusal](err); err == nil || refused {
			return report, err
		}
	}
	dialer := c.dialer
	dialer.Secret = as
	conn, err := dialer.Dial(ctx)
	if err != nil {
		return nil, err
	}
	return c.ask(ctx, conn, as, u)
}

func (c *Client) ask(ctx context.Context, conn *link.Conn, as curve.Scalar, u *Update) (*Report, error) {
	report, err := link.Ask[Report](ctx, conn, u)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil || c.idle[as] != nil {
		conn.Close()
	} else {
		c.idle[as] = conn
	}
	return report, err
}

// Close ends the calls in flight, and returns once no done can run any more.
func (c *Client) Close() {
	c.mu.Lock()
	c.stop()
	c.mu.Unlock()
	c.running.Wait()
	for _, conn := range c.idle {
		conn.Close()
	}
}
