package api

import (
	"context"

	"connectrpc.com/connect"

	"harborlane.example/spliced/internal/contract/op"
)

// Stopped is for a call to a node that its app has to start again. It has a code of its own, since an app would retry an
// unavailable node for ever, and take a final code of the API's for the outcome of the payment that it is retrying.
func Stopped(cause string) *op.Error {
	return op.Errorf("stopped", "%s; an earlier call that got no answer may still take effect", cause)
}

// UnlessStopped is a client's option that fails its calls while stopped gives a cause.
func UnlessStopped(stopped func() (cause string)) connect.ClientOption {
	return connect.WithInterceptors(stopGate(stopped))
}

type stopGate func() string

func (g stopGate) check() error {
	if cause := g(); cause != "" {
		return wireError(Stopped(cause))
	}
	return nil
}

func (g stopGate) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := g.check(); err != nil {
			return nil, err
		}
		return next(ctx, request)
	}
}

func (g stopGate) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		return gatedStream{next(ctx, spec), g}
	}
}

func (stopGate) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return next
}

type gatedStream struct {
	connect.StreamingClientConn
	gate stopGate
}

func (s gatedStream) Send(request any) error {
	if err := s.gate.check(); err != nil {
		return err
	}
	return s.StreamingClientConn.Send(request)
}
