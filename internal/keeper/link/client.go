package link

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"harborlane.example/spliced/internal/bolt/noise"
	"harborlane.example/spliced/internal/crypto/curve"
)

// maxPipelined bounds the calls that are in flight on one connection. Any more wait.
const maxPipelined = 16

// Dialer says whom to call, and as whom.
type Dialer struct {
	Protocol *Protocol
	Address  Address
	// Network is the name of the caller's chain. A service of another refuses it.
	Network string
	// Secret is the caller's key.
	Secret curve.Scalar
	// Connect opens the socket, perhaps through a proxy. Nil means TCP.
	Connect func(ctx context.Context, host string) (net.Conn, error)
	// OnNotice, if set, is given each notice. It must not block.
	OnNotice func(any)
}

// Conn is a caller's connection. It is safe for concurrent use. Calls are pipelined, and the service answers them in order.
type Conn struct {
	protocol *Protocol
	socket   net.Conn
	stream   *noise.Conn
	// sending keeps the frames in the order of awaited, which has a place for each answer that is due.
	sending sync.Mutex
	awaited chan chan<- any
	// life ends, with its cause, when the connection does.
	life context.Context
	end  context.CancelCauseFunc
	// took is the time of the last call that a Dialer has made on it.
	took atomic.Int64
}

// Dial connects and shakes hands. ctx bounds only that.
func (d Dialer) Dial(ctx context.Context) (*Conn, error) {
	connect := d.Connect
	if connect == nil {
		connect = func(ctx context.Context, host string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", host)
		}
	}
	greeting, err := d.Protocol.encode(&hello{d.Protocol.Name, d.Network}, false)
	if err != nil {
		return nil, err
	}
	socket, err := connect(ctx, d.Address.Host)
	if err != nil {
		return nil, err
	}
	c := &Conn{protocol: d.Protocol, socket: socket, awaited: make(chan chan<- any, maxPipelined)}
	c.life, c.end = context.WithCancelCause(context.Background())
	defer c.failWith(ctx)()
	if c.stream, err = noise.NewIdentity(d.Secret).Initiate(socket, d.Address.Key, greeting...); err != nil {
		return nil, c.fail(fmt.Errorf("no handshake, so the %s is busy or has another key: %w", d.Protocol.Name, err))
	}
	go c.read(d.OnNotice)
	return c, nil
}

// fail ends the connection, and returns the first reason that was given.
func (c *Conn) fail(reason error) error {
	c.end(reason)
	c.socket.Close()
	return context.Cause(c.life)
}

func (c *Conn) failWith(ctx context.Context) (stop func() bool) {
	return context.AfterFunc(ctx, func() { _ = c.fail(context.Cause(ctx)) })
}

func (c *Conn) read(onNotice func(any)) {
	for c.life.Err() == nil {
		var message any
		h, body, err := c.protocol.readHeader(c.stream)
		if err == nil {
			message, err = c.protocol.readBody(c.stream, h, body)
		}
		c.stream.Rest()
		refusal, refused := message.(*Refusal)
		switch {
		case h.notice && errors.Is(err, errUnknownMessage):
		case err != nil: // A garbled answer is no refusal: the call may have taken effect.
			_ = c.fail(fmt.Errorf("the connection to the %s has ended: %v", c.protocol.Name, err)) //nolint:errorlint // see above
		case h.notice && refused:
			_ = c.fail(refusal)
		case h.notice && onNotice != nil:
			onNotice(message)
		case !h.notice:
			c.deliver(message)
		}
	}
}

func (c *Conn) deliver(answer any) {
	select {
	case place := <-c.awaited:
		place <- answer
	default:
		_ = c.fail(fmt.Errorf("the %s answered what was not asked", c.protocol.Name))
	}
}

// Call sends a request and waits for its answer. After any error but a *Refusal, the call may or may not have taken
// effect. The connection ends if ctx does first, since every later call would wait behind this one.
func (c *Conn) Call(ctx context.Context, request any) (any, error) {
	frame, err := c.protocol.encode(request, false)
	if err != nil {
		return nil, err
	}
	return c.call(ctx, frame)
}

func (c *Conn) call(ctx context.Context, frame [][]byte) (any, error) {
	defer c.failWith(ctx)()
	select {
	case answer := <-c.send(frame):
		if refusal, refused := answer.(*Refusal); refused {
			return nil, refusal
		}
		return answer, nil
	case <-c.life.Done():
		return nil, context.Cause(c.life)
	}
}

func (c *Conn) send(frame [][]byte) (answer <-chan any) {
	place := make(chan any, 1)
	c.sending.Lock()
	defer c.sending.Unlock()
	select {
	case c.awaited <- place:
		// If this fails, so does the reader, which first reads any reason that the service gave for hanging up.
		_ = c.stream.Write(frame)
	case <-c.life.Done():
	}
	return place
}

// Done is closed when the connection has ended.
func (c *Conn) Done() <-chan struct{} { return c.life.Done() }

// Close ends the connection, and any call that is in flight.
func (c *Conn) Close() { _ = c.fail(net.ErrClosed) }

// Caller makes calls. A Conn is one.
type Caller interface {
	Call(ctx context.Context, request any) (any, error)
}

// Ask is Call for a request whose answer is an *A.
func Ask[A any](ctx context.Context, c Caller, request any) (*A, error) {
	answer, err := c.Call(ctx, request)
	return As[A](request, answer, err)
}

// As takes the end of a call whose answer is an *A.
func As[A any](request, answer any, err error) (*A, error) {
	if err != nil {
		return nil, err
	}
	if typed, ok := answer.(*A); ok {
		return typed, nil
	}
	return nil, fmt.Errorf("a %T was answered with a %T", request, answer)
}
