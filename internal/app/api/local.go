package api

import (
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"net"
	"net/http"

	"connectrpc.com/connect"

	"harborlane.example/spliced/internal/app/node"
)

// Local serves n to this process alone, over pipes, so that its client meets the same checks and
// errors as a remote one. Closing it ends the calls under way.
func Local(n *node.Node, log *slog.Logger, options ...connect.ClientOption) (Client, io.Closer) {
	token, listener := rand.Text(), &pipes{accepted: make(chan net.Conn)}
	listener.open, listener.close = context.WithCancel(context.Background())
	server := newServer(listener.open, &service{node: n, local: true}, []string{token}, log)
	go server.Serve(listener) //nolint:errcheck // Only Close ends it.
	go DeliverWebhooks(listener.open, n)
	return WithAttemptTokens(clientOver(&http.Transport{DialContext: listener.dial}, "http://local", token, options...)), server
}

// pipes is a net.Listener that only its own dial can reach.
type pipes struct {
	accepted chan net.Conn
	open     context.Context
	close    context.CancelFunc
}

func (p *pipes) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case p.accepted <- far:
		return near, nil
	case <-p.open.Done():
		return nil, &net.OpError{Op: "dial", Net: "pipe", Err: net.ErrClosed}
	}
}

func (p *pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.accepted:
		return conn, nil
	case <-p.open.Done():
		return nil, net.ErrClosed
	}
}

func (p *pipes) Close() error {
	p.close()
	return nil
}

func (p *pipes) Addr() net.Addr { return &net.UnixAddr{Net: "pipe"} }
