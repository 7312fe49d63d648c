// Package api serves a node over Connect, gRPC and gRPC-Web, and reaches one that is served.
//
// It only translates: text to types on the way in, and back on the way out. Package node holds the
// rules for what a request may say.
package api

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/sys/descriptors"
	"harborlane.example/spliced/proto/spliced/v1/splicedv1connect"
)

// Limits on calls.
const (
	// MaxRequestBytes is the largest request, after decompression.
	MaxRequestBytes = 1 << 20
	// MaxRequestValues is the most fields and list items in a request. Each takes far more memory than bytes.
	MaxRequestValues = 8192
	// RequestTimeout is how long a request may take to arrive, and AnswerTimeout its answer to be read.
	RequestTimeout = 20 * time.Second
	AnswerTimeout  = 30 * time.Second
	// DefaultTimeout applies to a call that brings no deadline of its own.
	DefaultTimeout = time.Minute
	// MaxPageSize is the most items in one page.
	MaxPageSize = 1000
)

// service implements splicedv1connect.NodeServiceHandler.
type service struct {
	node    *node.Node
	issuers []issuer
	// local says that the node runs inside an app, so the admin token was made up for this run.
	local bool
}

// NewServer returns a server for n that answers to the admin tokens and those derived from them. Cancelling ctx
// ends the calls that are waiting, so that Shutdown need not wait for a held payment.
func NewServer(ctx context.Context, n *node.Node, admins []string, log *slog.Logger, routes ...Route) *http.Server {
	return newServer(ctx, &service{node: n}, admins, log, routes...)
}

func newServer(ctx context.Context, s *service, admins []string, log *slog.Logger, routes ...Route) *http.Server {
	g := &guard{node: s.node, stop: ctx, log: log}
	mux, tokens := http.NewServeMux(), newAccess(admins...)
	s.issuers = tokens.named.issuers
	for _, route := range routes {
		mux.Handle(route.Pattern, g.protect(route))
	}
	mux.Handle(splicedv1connect.NewNodeServiceHandler(s,
		connect.WithRequestGate(gate),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(g.intercept), streamGuard{passCalls, g}),
		connect.WithReadMaxBytes(MaxRequestBytes),
		connect.WithCompressMinBytes(4096),
		connect.WithCompression("gzip", func() connect.Decompressor { return &boundedGunzip{} }, quickGzip),
		connect.WithCodec(binaryCodec{}),
		connect.WithCodec(jsonCodec{"json"}),
		connect.WithCodec(jsonCodec{"json; charset=utf-8"}),
	))
	// gRPC needs HTTP/2, which the server knows by its preface, since it sees no TLS.
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	conns := newConnections(descriptors.Ours().API)
	return &http.Server{
		Handler:           &front{tokens: tokens, connections: conns, dated: s.node.Dated, next: mux},
		ConnContext:       conns.opened,
		ConnState:         conns.changed,
		Protocols:         protocols,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       RequestTimeout,
		IdleTimeout:       5 * time.Minute,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelDebug),
		// A connection holds a frame and a window before any token is seen. By default each is 1 MiB.
		HTTP2: &http.HTTP2Config{
			MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerConnection: 64 << 10, MaxReceiveBufferPerStream: 64 << 10,
			WriteByteTimeout: AnswerTimeout,
		},
	}
}

// guard is what every call passes through.
type guard struct {
	node *node.Node
	stop context.Context
	log  *slog.Logger
}

func (g *guard) intercept(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := accept(ctx, request.Any()); err != nil {
			return nil, err
		}
		ctx, fault := withAttempt(ctx, request.Any())
		if fault != nil {
			return nil, wireError(fault)
		}
		deadline, ok := ctx.Deadline()
		if !ok {
			deadline = time.Now().Add(DefaultTimeout)
		}
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		defer context.AfterFunc(g.stop, cancel)()

		response, err := g.call(ctx, request, next)
		if err != nil {
			return nil, wireError(g.explain(request.Spec().Procedure, err))
		}
		return response, nil
	}
}

// call carries out a request if its token may, and has it recorded.
func (g *guard) call(ctx context.Context, request connect.AnyRequest, next connect.UnaryFunc) (response connect.AnyResponse, _ error) {
	v, method := visitOf(ctx), path.Base(request.Spec().Procedure)
	named, err := v.authorize(ctx, g.node, method)
	if err == nil && answersAtLength(method) {
		err = v.awaitTurn(ctx, method)
	}
	if err != nil {
		return nil, err
	}
	record := audited(v, g.node, method, request.Any().(proto.Message))
	err = checkAdminOnly(v.grant.scope, request.Any().(proto.Message))
	if err == nil {
		err = ownKey(ctx, g.node, v.grant.scope, named, request.Any().(proto.Message))
	}
	if err == nil {
		response, err = inHistory(ctx, g.node, request.Any(), func(ctx context.Context) (connect.AnyResponse, error) {
			if record == nil {
				return next(ctx, request)
			}
			ctx, err := record.begin(ctx, named)
			if err != nil {
				return nil, err
			}
			return next(ctx, request)
		})
	}
	if record == nil {
		return response, err
	}
	if failure := g.explain(request.Spec().Procedure, err); failure != nil {
		record.end(ctx, nil, failure, g.log)
		return nil, failure
	}
	record.end(ctx, response.Any(), nil, g.log)
	return response, nil
}

// accept takes a request from its codec.
func accept(ctx context.Context, decoded any) error {
	request := decoded.(proto.Message)
	visitOf(ctx).decoded(proto.Size(request))
	if fault := cmp.Or(decodingError(request), checkLengths(request.ProtoReflect())); fault != nil {
		return wireError(fault)
	}
	return nil
}

// answersAtLength reports whether the memory behind a method's answer grows with the node.
func answersAtLength(method string) bool {
	return strings.HasPrefix(method, "List") || slices.Contains([]string{"GetBalance", "GetWallet", "GetSettlement", "GetCluster"}, method)
}

func (g *guard) explain(procedure string, err error) *op.Error {
	if failure, ok := errors.AsType[*op.Error](err); ok {
		return failure
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, context.Canceled):
		return op.Errorf(NoAnswer, "this machine is stopping; the request may still take effect")
	case errors.Is(err, context.DeadlineExceeded):
		return op.Errorf(NoAnswer, "no answer before the deadline; the request may still take effect")
	}
	g.log.Error("API call failed", "procedure", procedure, "err", err)
	return op.Errorf(Internal, "%v", err)
}
