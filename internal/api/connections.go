package api

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
)

// MaxConnections is how many connections a machine's API holds. The rest of its descriptors are for peers.
const MaxConnections = 1000

// connections bounds a server's connections. Those that have shown no token give way to new ones,
// so that strangers who fill the places cannot lock the operator out.
type connections struct {
	most int

	mu sync.Mutex
	// trusted has every open connection, and says whether it has shown a token.
	trusted map[net.Conn]bool
	// strangers are those that have not, oldest first.
	strangers []net.Conn
}

type connKey struct{}

func newConnections(most int) *connections {
	return &connections{most: most, trusted: map[net.Conn]bool{}}
}

// opened is a server's ConnContext.
func (c *connections) opened(ctx context.Context, conn net.Conn) context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.trusted[conn], c.strangers = false, append(c.strangers, conn)
	if len(c.trusted) > c.most {
		oldest := c.strangers[0]
		c.forget(oldest)
		go oldest.Close() // TLS says goodbye, which may block
	}
	return context.WithValue(ctx, connKey{}, conn)
}

// changed is a server's ConnState.
func (c *connections) changed(conn net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.forget(conn)
	}
}

// trust takes the context of a request that brought a token.
func (c *connections) trust(ctx context.Context) {
	conn, _ := ctx.Value(connKey{}).(net.Conn)
	c.mu.Lock()
	defer c.mu.Unlock()
	if trusted, open := c.trusted[conn]; open && !trusted {
		c.forget(conn)
		c.trusted[conn] = true
	}
}

func (c *connections) forget(conn net.Conn) {
	delete(c.trusted, conn)
	c.strangers = slices.DeleteFunc(c.strangers, func(other net.Conn) bool { return other == conn })
}
