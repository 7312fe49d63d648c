// Package api serves a node over Connect, gRPC and gRPC-Web, and reaches one that is served.
//
// It only translates: text to types on the way in, and back on the way out. Package node holds the
// rules for what a request may say.
package api

import (
	"compress/gzip"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/internal/node"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/proto/spliced/v1/splicedv1connect"
)

// Limits on calls.
const (
	// MaxRequestBytes is the largest request, after decompression.
	MaxRequestBytes = 1 << 20
	// MaxCalls is how many calls a machine works on at once.
	MaxCalls = 10_000
	// DefaultTimeout applies to a call that brings no deadline of its own.
	DefaultTimeout = time.Minute
	// MaxPageSize is the most items in one page.
	MaxPageSize = 1000
)

// service implements splicedv1connect.NodeServiceHandler.
type service struct{ node *node.Node }

// NewServer returns a server for n that answers to token and those derived from it. Cancelling ctx
// ends the calls that are waiting, so that Shutdown need not wait for a held payment.
func NewServer(ctx context.Context, n *node.Node, token string, log *slog.Logger, routes ...Route) *http.Server {
	g := &guard{stop: ctx, slots: make(chan struct{}, MaxCalls), log: log}
	mux, tokens := http.NewServeMux(), newAccess(token)
	for _, route := range routes {
		mux.Handle(route.Pattern, tokens.protect(route))
	}
	mux.Handle(splicedv1connect.NewNodeServiceHandler(&service{n},
		connect.WithRequestGate(tokens.gate),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(g.intercept), newStreamGuard(g)),
		connect.WithReadMaxBytes(MaxRequestBytes),
		connect.WithCompressMinBytes(4096),
		connect.WithCompression("gzip", func() connect.Decompressor { return &gzip.Reader{} }, quickGzip),
		connect.WithCodec(jsonCodec{"json"}),
		connect.WithCodec(jsonCodec{"json; charset=utf-8"}),
	))
	// gRPC needs HTTP/2, and on loopback there is no TLS to negotiate it.
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	conns := newConnections(MaxConnections)
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if tokens.find(r.Header) != nil {
				conns.trust(r.Context())
			}
			mux.ServeHTTP(w, r)
		}),
		ConnContext:       conns.opened,
		ConnState:         conns.changed,
		Protocols:         protocols,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       5 * time.Minute,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
}

// quickGzip makes a page of hashes about as small as the default level does, in a third of the time.
func quickGzip() connect.Compressor {
	w, _ := gzip.NewWriterLevel(io.Discard, gzip.BestSpeed) // the level is valid
	return w
}

// guard is what every call passes through.
type guard struct {
	stop  context.Context
	slots chan struct{}
	log   *slog.Logger
}

func (g *guard) intercept(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := decodingError(request.Any().(proto.Message)); err != nil {
			return nil, wireError(err)
		}
		select {
		case g.slots <- struct{}{}:
			defer func() { <-g.slots }()
		default:
			return nil, wireError(op.Errorf(op.Busy, "this machine is working on %d calls already", cap(g.slots)))
		}
		deadline, ok := ctx.Deadline()
		if !ok {
			deadline = time.Now().Add(DefaultTimeout)
		}
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		defer context.AfterFunc(g.stop, cancel)()

		response, err := next(ctx, request)
		if err != nil {
			return nil, wireError(g.explain(request.Spec().Procedure, err))
		}
		return response, nil
	}
}

func (g *guard) explain(procedure string, err error) *op.Error {
	if failure, ok := errors.AsType[*op.Error](err); ok {
		return failure
	}
	switch {
	case errors.Is(err, context.Canceled):
		return op.Errorf(NoAnswer, "this machine is stopping; the request may still take effect")
	case errors.Is(err, context.DeadlineExceeded):
		return op.Errorf(NoAnswer, "no answer before the deadline; the request may still take effect")
	}
	g.log.Error("API call failed", "procedure", procedure, "err", err)
	return op.Errorf(Internal, "%v", err)
}
