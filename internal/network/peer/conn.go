package peer

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/noise"
	"harborlane.example/spliced/internal/sys/socket"
)

// linger is how long a closing connection may take to hand over its last words.
const linger = 2 * time.Second

// conn is a socket after the handshake. It implements Stream.
type conn struct {
	*noise.Conn
	socket  net.Conn
	began   time.Time
	dialled bool
	relayed bool   // it comes through another of our machines
	addr    string // that was dialled
	// roundTrip is how long the handshake took, if we dialled.
	roundTrip time.Duration
	// owed goes first in the next write. So our init shares one with what a link advertises.
	owed []lnwire.Message
}

func (c *conn) Close() error { return c.socket.Close() }

// closeWith closes the socket when ctx ends. Its result prevents that, or reports that it is too late.
func (c *conn) closeWith(ctx context.Context) func() bool {
	return context.AfterFunc(ctx, func() { c.Close() })
}

func (c *conn) send(messages ...lnwire.Message) error {
	if len(c.owed)+len(messages) == 0 {
		return nil
	}
	b := batches.Get().(*batch)
	defer b.recycle()
	b.add(c.owed)
	b.add(messages)
	c.owed = nil
	return c.Write(b.split())
}

// arrived reports whether receive would return at once.
func (c *conn) arrived() bool {
	polled, ok := c.socket.(socket.Conn)
	return ok && c.Poll(polled.TryRead)
}

// receive reads one message of the exchange that comes before a link.
func (c *conn) receive() (lnwire.Message, error) {
	defer c.Rest() // thousands may wait next, for a leader or for admission
	data, err := c.Next()
	if err != nil {
		return nil, err
	}
	m, err := lnwire.Decode(data)
	if err != nil {
		return nil, c.refuse(err)
	}
	return m, nil
}

// refuse tells the peer why the connection ends, and returns the reason.
func (c *conn) refuse(reason error) error {
	if c.send(warning(reason)) == nil {
		c.drain()
	}
	return reason
}

func warning(reason error) *lnwire.Warning { return &lnwire.Warning{Data: []byte(reason.Error())} }

// closeWrite lets the peer read to the end of what was sent, and gives it a while to hang up.
func (c *conn) closeWrite() bool {
	half, ok := c.socket.(socket.Conn)
	return ok && half.CloseWrite() == nil && c.socket.SetReadDeadline(time.Now().Add(linger)) == nil
}

// drain waits for the peer to hang up. Closing a socket with input unread resets it, and that
// discards what we sent last.
func (c *conn) drain() {
	if c.closeWrite() {
		_, _ = io.CopyN(io.Discard, c.socket, 1<<20) // however it ends, the socket closes next
	}
}

// open dials addr and shakes hands with peer, and sends the first messages. The socket's deadline is then
// timeout from the start.
func (m *Manager) open(ctx context.Context, addr string, peer ln.NodeID, timeout time.Duration, first ...lnwire.Message) (*conn, error) {
	c := &conn{began: time.Now(), dialled: true, addr: addr}
	deadline := c.began.Add(timeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	most := m.cfg.Limits.Sockets // a relay is a caller's second socket
	if peer != m.identity.Public() {
		most += m.cfg.Limits.Dials
	}
	var err error
	c.socket, err = m.dialWithin(ctx, addr, most)
	if err != nil {
		return nil, err
	}
	defer c.closeWith(ctx)()
	connected := time.Now()
	if err = c.socket.SetDeadline(deadline); err == nil {
		b := batches.Get().(*batch)
		defer b.recycle()
		b.add(first)
		c.Conn, err = m.identity.Initiate(c.socket, peer, b.split()...)
	}
	c.roundTrip = time.Since(connected)
	if err != nil {
		m.release(c.socket)
		return nil, err
	}
	return c, nil
}

// ourInit is made for each connection, since a cluster offers more features once its format has risen.
func (m *Manager) ourInit() *lnwire.Init {
	cfg := m.cfg
	cfg.Trampoline = *cmp.Or(m.trampoline.Load(), &cfg.Trampoline)
	return initFor(&cfg)
}

// SetTrampoline changes the price that new connections are told. The shards tell the others.
func (m *Manager) SetTrampoline(price ln.Policy) { m.trampoline.Store(&price) }

func initFor(cfg *Config) *lnwire.Init {
	features := lnwire.Offered()
	if !format.Has(format.JoinedPushes) {
		features = features.Without(lnwire.JoinedPushes)
	}
	if cfg.Metered {
		features = features.Offer(lnwire.Metered)
	}
	if cfg.Gossiper != nil {
		features = features.Offer(lnwire.GossipQueries, lnwire.GossipQueriesEx)
	}
	return cfg.spoken(&lnwire.Init{Features: features, Networks: &[]chainhash.Hash{cfg.Chain}, Coordinator: cfg.Coordinator, Version: lnwire.OurVersion, Trampoline: cfg.Trampoline})
}

// spoken returns as much of either end's init as this node acts on.
func (cfg *Config) spoken(init *lnwire.Init) *lnwire.Init {
	if cfg.StandardOnly {
		return init.Standard()
	}
	if cfg.FullReserve {
		spoken := *init
		spoken.Features = init.Features.Without(lnwire.SmallReserve)
		return &spoken
	}
	return init
}

// checkInit accepts a connection's first message if it is an init that we can work with.
func (m *Manager) checkInit(c *conn, first lnwire.Message) (*lnwire.Init, error) {
	if w, ok := first.(*lnwire.Warning); ok {
		return nil, fmt.Errorf("the peer refused us: %.200q", w.Data)
	}
	init, ok := first.(*lnwire.Init)
	if !ok {
		return nil, c.refuse(fmt.Errorf("expected init, got %v", first.Type()))
	}
	if init.Networks != nil && !slices.Contains(*init.Networks, m.cfg.Chain) {
		return nil, c.refuse(fmt.Errorf("init: networks lacks our chain %v", m.cfg.Chain))
	}
	ours := m.ourInit().Features
	for _, features := range []lnwire.Features{init.Features, init.GlobalFeatures} {
		if bit, found := features.Unsupported(ours); found {
			return nil, c.refuse(fmt.Errorf("init: required feature %d is not supported", bit))
		}
	}
	init = m.cfg.spoken(init.Known())
	if err := init.CheckVersion(); err != nil {
		return nil, c.refuse(fmt.Errorf("init: %w", err))
	}
	return init, nil
}
