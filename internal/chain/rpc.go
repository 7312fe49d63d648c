package chain

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

var (
	errPassword  = errors.New("the chain server refused the user name or password")
	errSilence   = errors.New("the chain server has stopped answering")
	errTooLong   = errors.New("the chain server's answer is too long")
	errForbidden = errors.New("the chain server forbids this user to call")
)

// The error codes of bitcoind, which btcd shares.
const (
	CodeMisc           = -1
	CodeNotFound       = -5
	CodeBadParameter   = -8
	CodeUndecodable    = -22
	CodeVerify         = -25
	CodeRejected       = -26
	CodeAlreadyInChain = -27
	CodeWarmingUp      = -28
	CodeBadRequest     = -32600
	CodeNoMethod       = -32601
	CodeParse          = -32700
)

// RPCError is a server's refusal of one call.
type RPCError struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

func (e *RPCError) Error() string { return fmt.Sprintf("%q (code %d)", e.Message, e.Code) }

// HasCode reports whether err is a refusal with that code.
func HasCode(err error, code int) bool {
	var refusal *RPCError
	return errors.As(err, &refusal) && refusal.Code == code
}

const (
	// rpcSilence is how long an exchange may go without a byte. It has no other limit, since a slow link needs minutes for a block.
	rpcSilence = 30 * time.Second
	// maxReply is several times the largest block in hexadecimal.
	maxReply   = 64 << 20
	maxRefusal = 4 << 10
)

// RPC makes JSON-RPC calls in bitcoind's dialect. It is safe for concurrent use.
type RPC struct {
	url, user, password string
	cookieFile          string
	http                *http.Client
	silence             time.Duration
	// ahead is by how much our clock was ahead of the server's, when that last told the time.
	ahead atomic.Int64
}

// NewRPC does not connect yet.
func NewRPC(address, user, password string) *RPC {
	// A transport of its own, so that the password never goes to a proxy named in the environment.
	transport := &http.Transport{IdleConnTimeout: 20 * time.Second}
	return &RPC{url: address, user: user, password: password, http: &http.Client{Transport: transport}, silence: rpcSilence}
}

// noteDate takes the time at which we asked, so that neither a slow answer nor a sleep can pass for a fast clock.
func (r *RPC) noteDate(asked, theirs time.Time) { r.ahead.Store(int64(asked.Round(0).Sub(theirs))) }

// Close drops idle connections.
func (r *RPC) Close() { r.http.CloseIdleConnections() }

// call is one request of a batch. Its answer goes to result, unless that is nil, or to err.
type call struct {
	method string
	params []any
	result any
	err    error
}

func newCall(result any, method string, params ...any) *call {
	return &call{method: method, params: append([]any{}, params...), result: result}
}

// Call decodes the answer into result, unless that is nil. A refusal wraps an *RPCError.
func (r *RPC) Call(ctx context.Context, result any, method string, params ...any) error {
	return callAt(ctx, r, result, method, params...)
}

// batcher is one server, or whichever of several is in use.
type batcher interface {
	batch(context.Context, ...*call) error
}

func callAt(ctx context.Context, at batcher, result any, method string, params ...any) error {
	c := newCall(result, method, params...)
	if err := at.batch(ctx, c); err != nil {
		return err
	}
	return c.err
}

// batch makes calls in one round trip. It fails only if the exchange as a whole did.
func (r *RPC) batch(ctx context.Context, calls ...*call) error {
	return r.run(ctx, exchange{calls: calls})
}

// exchange is one round trip.
type exchange struct {
	calls []*call
	// most, if set, is the longest answer that is wanted.
	most int
	// heard, if set, is called whenever some of the answer has come.
	heard func()
}

// progress reports each read that brings something.
type progress struct {
	io.Reader
	made func()
}

func (p progress) Read(b []byte) (int, error) {
	n, err := p.Reader.Read(b)
	if n > 0 {
		p.made()
	}
	return n, err
}

func (r *RPC) run(ctx context.Context, x exchange) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(r.silence, func() { cancel(errSilence) })
	defer silence.Stop()
	err := r.post(ctx, x.calls, cmp.Or(x.most, maxReply), func() {
		silence.Reset(r.silence)
		if x.heard != nil {
			x.heard()
		}
	})
	// Its text has the whole URL, whose path or query may be a secret.
	if named, ok := errors.AsType[*url.Error](err); ok {
		return named.Err
	}
	if errors.Is(err, errForbidden) {
		return fmt.Errorf("%w %s (HTTP status 403); check its rpcwhitelist", err, strings.Join(r.forbidden(ctx, x.calls), " and "))
	}
	return err
}

// forbidden finds the methods for which a batch was refused. bitcoind refuses all of a batch, and does not say for which.
func (r *RPC) forbidden(ctx context.Context, calls []*call) []string {
	var all, refused []string
	for _, c := range calls {
		if slices.Contains(all, c.method) {
			continue
		}
		all = append(all, c.method)
		// Without its parameters a call does nothing.
		if len(calls) > 1 && errors.Is(r.post(ctx, []*call{newCall(nil, c.method)}, maxRefusal, func() {}), errForbidden) {
			refused = append(refused, c.method)
		}
	}
	if refused == nil {
		return all
	}
	return refused
}

func (r *RPC) post(ctx context.Context, calls []*call, most int, heard func()) error {
	type request struct {
		Version string `json:"jsonrpc"`
		ID      int    `json:"id"`
		Method  string `json:"method"`
		Params  []any  `json:"params"`
	}
	requests := make([]request, len(calls))
	for i, c := range calls {
		requests[i] = request{"1.0", i, c.method, c.params}
	}
	body, err := json.Marshal(requests)
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, r.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	user, password, err := r.credentials()
	if err != nil {
		return err
	}
	if user != "" || password != "" {
		req.SetBasicAuth(user, password)
	}
	asked := time.Now()
	resp, err := r.http.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if date, err := http.ParseTime(resp.Header.Get("Date")); err == nil {
		r.noteDate(asked, date)
	}
	switch resp.StatusCode {
	case http.StatusOK:
	case http.StatusUnauthorized:
		return errPassword
	case http.StatusForbidden:
		return errForbidden
	default:
		// A server may refuse a whole batch in the way that it does a single call.
		var reply struct{ Error *RPCError }
		if json.NewDecoder(io.LimitReader(resp.Body, maxRefusal)).Decode(&reply) == nil && reply.Error != nil && reply.Error.Code == CodeWarmingUp {
			return reply.Error
		}
		return fmt.Errorf("the chain server answered with HTTP status %d", resp.StatusCode)
	}
	if body, err = io.ReadAll(io.LimitReader(progress{resp.Body, heard}, int64(most)+1)); err != nil {
		return err
	} else if len(body) > most {
		return errTooLong
	}
	return matchReplies(body, calls)
}

// matchReplies gives each call its answer. A server may send them in any order.
func matchReplies(body []byte, calls []*call) error {
	var replies []struct {
		ID     int
		Result json.RawMessage
		Error  *RPCError
	}
	if err := json.Unmarshal(body, &replies); err != nil {
		return fmt.Errorf("the chain server's answer is not JSON-RPC: %w", err)
	}
	if len(replies) != len(calls) {
		return fmt.Errorf("the chain server gave %d answers to %d calls", len(replies), len(calls))
	}
	answered := make([]bool, len(calls))
	for _, reply := range replies {
		if reply.ID < 0 || reply.ID >= len(calls) || answered[reply.ID] {
			return fmt.Errorf("the chain server answered call %d, which was not open", reply.ID)
		}
		answered[reply.ID] = true
		c := calls[reply.ID]
		if reply.Error != nil {
			c.err = fmt.Errorf("%s: %w", c.method, reply.Error)
		} else if c.result != nil {
			if err := json.Unmarshal(reply.Result, c.result); err != nil {
				return fmt.Errorf("%s: unreadable answer: %w", c.method, err)
			}
		}
	}
	return nil
}

// Hex is bytes that JSON shows in hexadecimal.
type Hex []byte

// MarshalText implements encoding.TextMarshaler.
func (h Hex) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hex) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}
