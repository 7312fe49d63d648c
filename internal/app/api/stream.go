package api

import (
	"context"
	"path"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/emptypb"
)

// streamGuard does for streams what guard.intercept does for calls. A stream has no default deadline.
type streamGuard struct {
	// The embedded interceptor lets calls pass.
	connect.UnaryInterceptorFunc
	guard *guard
}

func passCalls(next connect.UnaryFunc) connect.UnaryFunc { return next }

func (s streamGuard) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(caller context.Context, conn connect.StreamingHandlerConn) error {
		ctx, cancel := context.WithCancel(caller)
		defer cancel()
		defer context.AfterFunc(s.guard.stop, cancel)()
		v, method := visitOf(ctx), path.Base(conn.Spec().Procedure)
		err := v.whileAuthorized(ctx, s.guard.node, method, func(ctx context.Context) error {
			record := audited(v, s.guard.node, method, &emptypb.Empty{})
			if record == nil {
				return next(ctx, strictConn{conn, ctx})
			}
			s.guard.node.AuditSpool().Add(record.AuditRecord)
			err := next(ctx, strictConn{conn, ctx})
			record.end(ctx, nil, s.guard.explain(conn.Spec().Procedure, err), s.guard.log)
			return err
		})
		if _, described := err.(*connect.Error); err == nil || described { //nolint:errorlint // Only an unwrapped one is Connect's own.
			return err
		}
		return wireError(s.guard.explain(conn.Spec().Procedure, err))
	}
}

// strictConn refuses a request that was not wholly understood.
type strictConn struct {
	connect.StreamingHandlerConn
	ctx context.Context
}

func (c strictConn) Receive(request any) error {
	if err := c.StreamingHandlerConn.Receive(request); err != nil {
		return err
	}
	return accept(c.ctx, request)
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
