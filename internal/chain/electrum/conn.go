package electrum

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
)

const (
	// maxLine has room for the largest transaction, in hex.
	maxLine = 2*wire.MaxBlockPayload + 1024
	// maxAnswers bounds the bytes that answer one batch. Any linesAtOnce answers fit.
	linesAtOnce = 4
	maxAnswers  = linesAtOnce * maxLine
	// A server is given up if it owes an answer and sends nothing for silence, or has not answered a window after slowest.
	silence = 15 * time.Second
	slowest = 3 * time.Minute
	// An answer of largeAnswer, such as a full run of headers, begins that time anew. maxAnswers bounds how often.
	largeAnswer = 256 << 10
)

// request is one call. After its batch, either refusal is set or result has been filled in.
type request struct {
	Version string `json:"jsonrpc"`
	ID      uint64 `json:"id"`
	Method  string `json:"method"`
	Params  []any  `json:"params"`

	result  any
	refusal error
}

func newRequest(result any, method string, params ...any) *request {
	return &request{Version: "2.0", Method: method, Params: append([]any{}, params...), result: result}
}

// conn is one connection to a server. It is safe for concurrent use. Any fault but a refusal ends it.
type conn struct {
	*link
	// allowance, if set, pays for its requests.
	allowance *allowance
}

// link is what all the conns of one connection share.
type link struct {
	// ctx ends with the connection, and its cause says why.
	ctx    context.Context
	end    context.CancelCauseFunc
	stream net.Conn
	// window is how many requests are sent before their answers are awaited.
	window atomic.Int64
	// tooLarge has the ids of the transactions that the server will not give for their size.
	tooLarge sync.Map
	// refused has the server's refusal for each watched script whose status or history it has not given.
	refused sync.Map

	mu      sync.Mutex
	lastID  uint64
	waiting map[uint64]chan<- message
}

func newConn(ctx context.Context, socket, stream net.Conn) *conn {
	c := &conn{link: &link{stream: stream, waiting: map[uint64]chan<- message{}}}
	c.window.Store(linesAtOnce)
	c.ctx, c.end = context.WithCancelCause(ctx)
	context.AfterFunc(c.ctx, func() { socket.Close() })
	return c
}

// fail ends the connection, and returns the first reason for that.
func (c *conn) fail(err error) error {
	c.end(err)
	return context.Cause(c.ctx)
}

// read runs until the connection ends, and shows each notification to notify.
func (c *conn) read(notify func(message)) error {
	lines := bufio.NewScanner(c)
	lines.Buffer(nil, maxLine)
	for lines.Scan() && lines.Err() == nil {
		m, err := parseMessage(lines.Bytes())
		if err != nil {
			return fmt.Errorf("it has sent a malformed message: %.*s", maxReason, err.Error())
		}
		if m.ignored {
			continue
		}
		if m.tip != nil || m.script != nil {
			notify(m)
			continue
		}
		if throttles(m.refusal) { // Each request that is still open would fail too, and add to our cost.
			return fmt.Errorf("%w: %w", errThrottled, m.refusal)
		}
		c.mu.Lock()
		asker := c.waiting[m.id]
		delete(c.waiting, m.id)
		c.mu.Unlock()
		if asker == nil {
			return errors.Join(errors.New("it has answered what was not asked"), m.refusal)
		}
		select {
		case asker <- m:
		case <-c.ctx.Done():
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return errOversized
	}
	return cmp.Or(lines.Err(), io.EOF)
}

// Read is the stream's, with a deadline while an answer is owed.
func (c *conn) Read(into []byte) (int, error) {
	c.mu.Lock()
	c.setDeadline()
	c.mu.Unlock()
	return c.stream.Read(into)
}

// owes reports whether a request has yet to be answered.
func (c *conn) owes() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.waiting) > 0
}

func (c *conn) setDeadline() {
	var deadline time.Time
	if len(c.waiting) > 0 {
		deadline = time.Now().Add(silence)
	}
	_ = c.stream.SetReadDeadline(deadline) // The read reports a closed socket.
}

// call makes one request, and returns its refusal as an error.
func (c *conn) call(result any, method string, params ...any) error {
	return c.demand(newRequest(result, method, params...))
}

// demand is batch for requests of which none may be refused.
func (c *conn) demand(requests ...*request) error {
	if err := c.batch(requests...); err != nil {
		return err
	}
	if i := slices.IndexFunc(requests, func(r *request) bool { return r.refusal != nil }); i >= 0 {
		return requests[i].refusal
	}
	return nil
}

// batch pipelines requests, and waits for all their answers.
func (c *conn) batch(requests ...*request) error {
	if len(requests) > 0 && !c.allowance.covers(len(requests)) {
		return errOverdrawn
	}
	for room := maxAnswers; len(requests) > 0; {
		count, began := min(len(requests), int(c.window.Load())), time.Now()
		if err := c.exchange(requests[:count], &room); err != nil {
			return c.fail(err)
		}
		c.window.Store(int64(nextWindow(count, time.Since(began))))
		requests = requests[count:]
	}
	return nil
}

func (c *conn) exchange(requests []*request, room *int) error {
	answers, late := c.send(requests), time.After(slowest)
	for range requests {
		var m message
		select {
		case m = <-answers:
		case <-late:
			return errors.New("it answers too slowly")
		case <-c.ctx.Done():
			return context.Cause(c.ctx)
		}
		r := requests[m.id-requests[0].ID]
		if len(m.result) >= largeAnswer {
			late = time.After(slowest)
		}
		*room -= len(m.result)
		if *room < 0 {
			return errOversized
		}
		if c.allowance.charge(m); !c.allowance.covers(-overdraft) {
			return errOverdrawn
		}
		if m.refusal != nil {
			r.refusal = fmt.Errorf("%s: %w", r.Method, m.refusal)
			continue
		}
		if err := json.Unmarshal(m.result, r.result); errors.Is(err, errOversized) {
			return err
		} else if err != nil {
			return fmt.Errorf("its answer to %s is malformed: %.*s", r.Method, maxReason, err.Error())
		}
	}
	return nil
}

func (c *conn) send(requests []*request) <-chan message {
	c.mu.Lock()
	defer c.mu.Unlock()
	var lines []byte
	answers, idle := make(chan message), len(c.waiting) == 0
	for _, r := range requests {
		c.lastID++
		r.ID, c.waiting[c.lastID] = c.lastID, answers
		line, _ := json.Marshal(r) // Our parameters all have an encoding.
		lines = append(append(lines, line...), '\n')
	}
	if idle {
		c.setDeadline()
	}
	// A server may stop reading until its first answers have been taken.
	go func() {
		if _, err := c.stream.Write(lines); err != nil {
			c.end(err)
		}
	}()
	return answers
}
