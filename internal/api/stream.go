package api

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/internal/op"
)

// MaxStreams is how many streams a machine serves at once.
const MaxStreams = 16

// streamGuard does for streams what guard.intercept does for calls. A stream has no default deadline.
type streamGuard struct {
	// The embedded interceptor lets calls pass.
	connect.UnaryInterceptorFunc
	guard *guard
	slots chan struct{}
}

func newStreamGuard(g *guard) streamGuard {
	return streamGuard{passCalls, g, make(chan struct{}, MaxStreams)}
}

func passCalls(next connect.UnaryFunc) connect.UnaryFunc { return next }

func (s streamGuard) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(caller context.Context, conn connect.StreamingHandlerConn) error {
		select {
		case s.slots <- struct{}{}:
			defer func() { <-s.slots }()
		default:
			return wireError(op.Errorf(op.Busy, "this machine serves %d streams already", cap(s.slots)))
		}
		ctx, cancel := context.WithCancel(caller)
		defer cancel()
		defer context.AfterFunc(s.guard.stop, cancel)()
		err := next(ctx, strictConn{conn})
		if _, described := err.(*connect.Error); err == nil || described { //nolint:errorlint // Only an unwrapped one is Connect's own.
			return err
		}
		return wireError(s.guard.explain(conn.Spec().Procedure, err))
	}
}

// strictConn refuses a request that was not wholly understood.
type strictConn struct{ connect.StreamingHandlerConn }

func (c strictConn) Receive(request any) error {
	if err := c.StreamingHandlerConn.Receive(request); err != nil {
		return err
	}
	if err := decodingError(request.(proto.Message)); err != nil {
		return err
	}
	return nil
}

// streamSigner puts the token on a client's streams.
type streamSigner struct {
	connect.UnaryInterceptorFunc
	token string
}

func (s streamSigner) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		conn := next(ctx, spec)
		conn.RequestHeader().Set("Authorization", "Bearer "+s.token)
		return conn
	}
}
