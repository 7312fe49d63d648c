package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/contract/op"
)

const (
	// copies is how often a request's bytes may be in memory: as read, in Connect's buffer, and decoded.
	copies = 4
	// maxInflation is the most that gzip can make of one byte.
	maxInflation = 1032
	// maxBody leaves room for a request's envelope, and for gzip to make it longer.
	maxBody = MaxRequestBytes + 1<<10
	// maxListRequest is ample, since those have only short fields. A longer one would cost megabytes to decode.
	maxListRequest = 16 << 10
	// fieldOverhead is what a header's field costs in a map.
	fieldOverhead = 96
)

// visit is one request, from its headers until its answer has left. It charges what the request
// holds to its token's quota. Its methods are called one at a time.
type visit struct {
	http.ResponseWriter
	control *http.ResponseController
	// bearer is what the request gives as its token, and caller the address that it came from.
	bearer, caller string
	connections    *connections
	// grant is nil without a token. admitted says that its quota had room.
	grant    *grant
	admitted bool
	held     usage
	turn     *semaphore.Weighted
	// tab keeps all that until the groups have done with what the request asked of them.
	tab node.Tab

	source     io.Reader
	compressed bool
	body       bytes.Reader
	bodyCharge int
	writing    bool
	// enveloped says that a stream's request came as plain JSON, and must be given its envelope.
	enveloped bool
}

type visitKey struct{}

func visitOf(ctx context.Context) *visit { return ctx.Value(visitKey{}).(*visit) }

// front is what every request passes first.
type front struct {
	tokens      access
	connections *connections
	// overflow holds the requests that have no token.
	overflow overflowPool
	// dated gives a request the node's word on its age, which covers a freeze that later input hides from the kernel's.
	dated func(context.Context) context.Context
	next  http.Handler
}

func (f *front) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	conn := connOf(r.Context())
	ctx := f.dated(stamped(r.Context(), conn))
	placed := arrive(conn)
	v := &visit{
		ResponseWriter: w, control: http.NewResponseController(w), bearer: bearerOf(r.Header), caller: r.RemoteAddr, connections: f.connections,
		source: r.Body, compressed: isCompressed(r.Header),
	}
	v.grant = f.tokens.find(v.bearer)
	size, overflow := headerBytes(r), &f.overflow
	if v.grant != nil && v.grant.claim == nil {
		f.connections.trust(conn, v.grant.scope)
	}
	if v.grant != nil {
		v.admitted, overflow = v.take(usage{calls: 1, bytes: size}), &v.grant.quota.overflow
	}
	if v.admitted {
		defer v.tab.Settle(v.release)
		growStack(0)
	} else {
		defer overflow.enter(conn, size)()
	}
	placed(v.grant != nil)
	inner := r.WithContext(context.WithValue(v.tab.Context(ctx), visitKey{}, v))
	inner.Body = io.NopCloser(&v.body)
	var answer http.ResponseWriter = v
	if wantsLines(r) {
		v.enveloped, answer = true, asLines(v, inner)
	}
	f.next.ServeHTTP(answer, inner)

	v.startWriteClock()
	if r.ProtoMajor > 1 {
		// Or the server would wait for a slow reader after we return, where nobody counts the requests.
		v.Flush()
	}
}

func isCompressed(header http.Header) bool {
	return slices.ContainsFunc([]string{"Content-Encoding", "Connect-Content-Encoding", "Grpc-Encoding"}, func(name string) bool {
		return header.Get(name) != "" && header.Get(name) != "identity"
	})
}

// headerBytes counts the path twice, since the server keeps it parsed as well.
func headerBytes(r *http.Request) int {
	size := 2*len(r.RequestURI) + len(r.Host) + len(r.Method) + fieldOverhead*len(r.Trailer)
	for name, values := range r.Header {
		for _, value := range values {
			size += fieldOverhead + len(name) + len(value)
		}
	}
	return size
}

func (v *visit) take(more usage) bool {
	if !v.grant.quota.take(more) {
		return false
	}
	v.held = v.held.plus(more)
	return true
}

func (v *visit) release() {
	v.grant.quota.add(v.held.negated())
	if v.turn != nil {
		v.turn.Release(1)
	}
}

func (v *visit) errNoRoom() *op.Error {
	most := v.grant.quota.most
	return op.Errorf(op.Busy, "the %s token may have %d calls, %d streams and %d MiB in progress", v.grant.scope, most.calls, most.streams, most.bytes>>20)
}

// awaitTurn is for a method whose answer may be large. The turn lasts until that has been sent.
func (v *visit) awaitTurn(ctx context.Context, method string) (err error) {
	v.turn, err = v.grant.quota.awaitTurn(ctx, method)
	return err
}

// chargeBody sets what is held for the body to that for a request of the given size.
func (v *visit) chargeBody(size int) bool {
	more := usage{bytes: copies*size - v.bodyCharge}
	if more.bytes <= 0 {
		v.grant.quota.add(more)
		v.held = v.held.plus(more)
	} else if !v.take(more) {
		return false
	}
	v.bodyCharge += more.bytes
	return true
}

// readBody takes in the whole body before Connect sees any, since a stalled one would hold a buffer
// of any size from Connect's pool. A compressed one is charged for the most that it could become.
func (v *visit) readBody(method string) error {
	var data []byte
	for {
		if len(data) == cap(data) {
			size := min(max(2*len(data), 512), maxBody+1)
			if !v.chargeBody(size) {
				return wireError(v.errNoRoom())
			}
			data = append(make([]byte, 0, size), data...)
		}
		n, err := v.source.Read(data[len(data):cap(data)])
		data = data[:len(data)+n]
		switch {
		case len(data) > maxBody:
			v.skipBody()
			return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("the request is larger than %d bytes", MaxRequestBytes))
		case len(data) > maxListRequest && strings.HasPrefix(method, "List"):
			v.skipBody()
			return wireError(op.Errorf(op.Invalid, "a request for a list may have at most %d bytes", maxListRequest))
		case errors.Is(err, io.EOF):
			if v.compressed && !v.chargeBody(min(maxInflation*len(data), maxBody)) {
				return wireError(v.errNoRoom())
			}
			if v.enveloped {
				data = envelope(data)
			}
			v.body.Reset(data)
			return nil
		case err != nil:
			return wireError(op.Errorf(op.Unavailable, "the request did not arrive whole within %v, and was not carried out", RequestTimeout))
		}
	}
}

// skipBody is for a refusal, which a caller that is still sending might not hear.
func (v *visit) skipBody() { _, _ = io.CopyN(io.Discard, v.source, 16*MaxRequestBytes) }

// decoded lets go of the body, and charges no more than the request that was made of it.
func (v *visit) decoded(size int) {
	v.body.Reset(nil)
	v.chargeBody(min(size, v.bodyCharge/copies))
}

func (v *visit) startWriteClock() {
	if !v.writing {
		v.writing = true
		_ = v.control.SetWriteDeadline(time.Now().Add(AnswerTimeout)) // It fails if the caller has gone.
	}
}

// Write gives a stream's reader all the time that it wants.
func (v *visit) Write(p []byte) (int, error) {
	if v.held.streams == 0 {
		v.startWriteClock()
	}
	defer v.chargeAnswer(len(p))()
	return v.ResponseWriter.Write(p)
}

// Flush is an http.Flusher's.
func (v *visit) Flush() {
	defer v.chargeAnswer(0)()
	_ = v.control.Flush()
}

// chargeAnswer makes answers that wait for their reader stop their token's new calls.
func (v *visit) chargeAnswer(size int) (refund func()) {
	if !v.admitted {
		return func() {}
	}
	answer := usage{bytes: requestOverhead + 2*size}
	v.grant.quota.add(answer)
	return func() { v.grant.quota.add(answer.negated()) }
}
