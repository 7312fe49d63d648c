package api

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/groupkit/refusal"
	"harborlane.example/spliced/internal/sys/descriptors"
)

// MaxConnections is how many connections a machine's API holds, given enough descriptors.
const MaxConnections = descriptors.MaxAPI

// grace is how long a new connection has to show a token before another may take its place.
const grace = 500 * time.Millisecond

// connections bounds a server's connections. Strangers give way to new ones, so that whoever fills
// the places cannot lock the operator out. A stranger has shown no token, or a lesser one that
// holds its share of the places already.
type connections struct {
	most int

	mu sync.Mutex
	// holders has every open connection, with the scope that keeps its place, or none for a stranger.
	holders map[net.Conn]config.Scope
	held    map[config.Scope]int
	// strangers are oldest first.
	strangers []arrival
}

type arrival struct {
	conn net.Conn
	at   time.Time
}

type connKey struct{}

func connOf(ctx context.Context) net.Conn { return ctx.Value(connKey{}).(net.Conn) }

func newConnections(most int) *connections {
	return &connections{most: most, holders: map[net.Conn]config.Scope{}, held: map[config.Scope]int{}}
}

// opened is a server's ConnContext. While it waits, later callers keep their order in the kernel's queue.
func (c *connections) opened(ctx context.Context, conn net.Conn) context.Context {
	for wait := c.place(conn); wait > 0; wait = c.place(conn) {
		time.Sleep(min(wait, grace/10))
	}
	return context.WithValue(ctx, connKey{}, conn)
}

// place gives conn a place or closes it, or says how long to wait for one.
func (c *connections) place(conn net.Conn) (wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.holders) >= c.most {
		if len(c.strangers) == 0 {
			sever(conn)
			return 0
		}
		oldest := c.strangers[0]
		if wait := grace - time.Since(oldest.at); wait > 0 {
			return wait
		}
		c.forget(oldest.conn)
		sever(oldest.conn)
	}
	c.holders[conn], c.strangers = "", append(c.strangers, arrival{conn, time.Now()})
	return 0
}

// changed is a server's ConnState.
func (c *connections) changed(conn net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.forget(conn)
	}
}

// trust notes that conn has brought a token.
func (c *connections) trust(conn net.Conn, scope config.Scope) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if holder, open := c.holders[conn]; open && holder == "" && c.held[scope] < c.share(scope) {
		c.forget(conn)
		c.holders[conn] = scope
		c.held[scope]++
	}
}

// namedHolders stands for all the named tokens, which keep their places together.
const namedHolders config.Scope = "named tokens"

// share leaves some places that only the admin token can keep.
func (c *connections) share(scope config.Scope) int {
	switch scope {
	case config.Admin:
		return c.most
	case namedHolders:
		return c.most / 8
	case config.Metrics:
		return c.most / 16
	}
	return c.most / 4
}

func (c *connections) forget(conn net.Conn) {
	if holder := c.holders[conn]; holder != "" {
		c.held[holder]--
	}
	delete(c.holders, conn)
	c.strangers = slices.DeleteFunc(c.strangers, func(a arrival) bool { return a.conn == conn })
}

// sever closes conn without TLS's goodbye, which may block.
func sever(conn net.Conn) {
	if d, ok := conn.(*door); ok {
		conn = d.socket
	}
	conn.Close()
}

// stamped gives a request the kernel's word on its age, since it may have waited while this process did not run.
func stamped(ctx context.Context, conn net.Conn) context.Context {
	d, ok := conn.(*door)
	if !ok {
		return ctx
	}
	return refusal.ArrivedBy(ctx, d.socket.arrivedBy())
}
