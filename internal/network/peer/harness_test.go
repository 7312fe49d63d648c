package peer

import (
	"context"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/noise"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/sys/socket"
)

const (
	// patience is how long a test waits for something that must happen.
	patience = 20 * time.Second
	// moment is how long it watches for something that must not.
	moment = 400 * time.Millisecond

	hubKey, phoneKey, otherKey = 1, 2, 3
)

var testChain = chainhash.Hash{7}

func secret(key int) curve.Scalar { return curve.Scalar{30: byte(key >> 8), 31: byte(key)} }

func id(key int) ln.NodeID { return curve.Public(secret(key)) }

// machine is a Manager on a real socket, with a channel in place of its shards.
type machine struct {
	*Manager
	t      testing.TB
	addr   string
	events chan any
	leader atomic.Pointer[machine] // nil while unknown

	dialsMu sync.Mutex
	dials   []string
}

func start(t testing.TB, key int, adjust ...func(*Config)) *machine {
	// All tests have the same keys, so the port of a machine that is closed must not go to another test's.
	port, err := proc.ReservePort()
	require.NoError(t, err)
	t.Cleanup(func() { port.Close() })
	listener, err := socket.Listen(port.Addr)
	require.NoError(t, err)
	m := &machine{t: t, addr: listener.Addr().String(), events: make(chan any, 1<<15)}
	m.leader.Store(m)
	cfg := Config{
		Key: secret(key), Chain: testChain, Coordinator: key == hubKey,
		Deliver: func(_ ln.NodeID, event any) { m.events <- event },
		Locate: func(ln.NodeID) (bool, string) {
			if leader := m.leader.Load(); leader != nil {
				return leader == m, leader.addr
			}
			return false, ""
		},
		Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			m.dialsMu.Lock()
			m.dials = append(m.dials, addr)
			m.dialsMu.Unlock()
			return dialTCP(ctx, addr)
		},
	}
	for _, f := range adjust {
		f(&cfg)
	}
	m.Manager = NewManager(cfg)
	served := make(chan error)
	go func() { served <- m.Serve(listener) }()
	t.Cleanup(func() {
		m.Close()
		require.NoError(t, <-served)
		require.Empty(t, m.sockets)
		require.Empty(t, m.links)
	})
	return m
}

func limited(l Limits) func(*Config) { return func(c *Config) { c.Limits = l } }

// cluster starts two machines of one hub.
func cluster(t testing.TB, adjust ...func(*Config)) (front, leader *machine) {
	front, leader = start(t, hubKey, adjust...), start(t, hubKey, adjust...)
	front.leader.Store(leader)
	return front, leader
}

// takeDials returns the addresses dialled since the last call.
func (m *machine) takeDials() (dials []string) {
	m.dialsMu.Lock()
	defer m.dialsMu.Unlock()
	dials, m.dials = m.dials, nil
	return dials
}

func next[E any](m *machine) *E {
	m.t.Helper()
	select {
	case event := <-m.events:
		require.IsType(m.t, (*E)(nil), event)
		return event.(*E)
	case <-time.After(patience):
		require.FailNow(m.t, "no event", "wanted %T", (*E)(nil))
		return nil
	}
}

func (m *machine) quiet(d time.Duration) {
	m.t.Helper()
	select {
	case event := <-m.events:
		require.FailNow(m.t, "unexpected event", "%T", event)
	case <-time.After(d):
	}
}

func (m *machine) collect(n int) (messages []lnwire.Message) {
	m.t.Helper()
	for len(messages) < n {
		r := next[Received](m)
		messages = append(messages, r.Messages...)
		r.Done()
	}
	return messages
}

// connect has phone keep hub, and returns each one's link.
func connect(phone, hub *machine, addrs ...string) (near, far Link) {
	phone.Keep(hub.identity.Public(), addrs)
	return next[Up](phone).Link, next[Up](hub).Link
}

// client is another implementation, driven by hand.
type client struct {
	*conn
	t testing.TB
}

func (m *machine) socket() net.Conn {
	socket, err := net.Dial("tcp", m.addr)
	require.NoError(m.t, err)
	m.t.Cleanup(func() { socket.Close() })
	require.NoError(m.t, socket.SetDeadline(time.Now().Add(patience)))
	return socket
}

func (m *machine) shake(key int) client {
	socket := m.socket()
	secured, err := noise.NewIdentity(secret(key)).Initiate(socket, m.identity.Public())
	require.NoError(m.t, err)
	return client{&conn{Conn: secured, socket: socket}, m.t}
}

func standardInit() *lnwire.Init {
	return &lnwire.Init{Features: lnwire.AnchorChannel().Offer(lnwire.Splice)}
}

func (m *machine) visit(key int) client {
	c := m.shake(key)
	c.say(standardInit())
	hear[*lnwire.Init](c)
	return c
}

func (c client) say(messages ...lnwire.Message) { require.NoError(c.t, c.send(messages...)) }

func hear[M lnwire.Message](c client) (want M) {
	c.t.Helper()
	m, err := c.receive()
	require.NoError(c.t, err)
	require.IsType(c.t, want, m)
	return m.(M)
}

func (c client) warned(about string) {
	c.t.Helper()
	require.Contains(c.t, string(hear[*lnwire.Warning](c).Data), about)
	c.hungUp()
}

func (c client) hungUp() {
	c.t.Helper()
	hungUp(c.t, c.socket)
}

// hungUp requires that the other side closes socket with no more to say.
func hungUp(t testing.TB, socket net.Conn) {
	t.Helper()
	_, err := socket.Read(make([]byte, 1))
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	socket.Close()
}

func numbered(n, size int) (messages []lnwire.Message) {
	for i := range n {
		messages = append(messages, &lnwire.UpdateFailHTLC{HTLC: uint64(i), Reason: make([]byte, size)})
	}
	return messages
}
