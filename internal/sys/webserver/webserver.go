// Package webserver makes HTTP servers for callers that have no token.
package webserver

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"harborlane.example/spliced/internal/sys/fair"
)

// transferWithin is how long a request may take to arrive, and its answer to be read.
const transferWithin = 20 * time.Second

// New returns a server whose handler answers within a time. At the most connections, a new one takes the place of one from the source that has most.
func New(handler http.Handler, answersWithin time.Duration, most int) *http.Server {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true) // A connection then holds one request.
	return &http.Server{
		Handler: handler, Protocols: protocols, ConnState: (&connections{most: max(most, 1)}).changed, MaxHeaderBytes: 16 << 10,
		ReadHeaderTimeout: transferWithin / 2, ReadTimeout: transferWithin, WriteTimeout: answersWithin + transferWithin, IdleTimeout: time.Minute,
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError), // Strangers cause its lines.
	}
}

type connections struct {
	most int
	mu   sync.Mutex
	open fair.Places[fair.Source, net.Conn]
}

func (c *connections) changed(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch state {
	case http.StateClosed, http.StateHijacked:
		c.open.Remove(conn)
	case http.StateNew:
		if c.open.Len() >= c.most {
			evicted := c.open.Evict()
			if secured, ok := evicted.(*tls.Conn); ok { // Its goodbye may block.
				evicted = secured.NetConn()
			}
			evicted.Close()
		}
		c.open.Put(fair.SourceOf(conn), conn)
	}
}
