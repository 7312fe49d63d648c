package simchain

import (
	"bufio"
	"context"
	"encoding/json"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// Lie is a way for an Electrum server to misbehave.
type Lie string

// The Lies.
const (
	Honest Lie = "honest"
	// Hide shows every block, but no transaction, and only pretends to broadcast.
	Hide Lie = "hide"
	// Lag answers all else, but shows no block that comes from now on.
	Lag Lie = "lag"
	// Stall keeps its connections open, and sends nothing.
	Stall Lie = "stall"
	// ForgeProofs lists the mempool's transactions as mined, and gives false Merkle branches.
	ForgeProofs Lie = "forge-proofs"
	// ForgeWitnesses gives transactions with their true ids, but with every witness item empty.
	ForgeWitnesses Lie = "forge-witnesses"
	// ForgeHeaders announces a block that lacks its proof of work.
	ForgeHeaders Lie = "forge-headers"
)

// Lies lists them all.
var Lies = []Lie{Honest, Hide, Lag, Stall, ForgeProofs, ForgeWitnesses, ForgeHeaders}

// Electrum puts a Chain behind version 1.6 of the Electrum protocol. It is safe for concurrent use.
type Electrum struct {
	chain *Chain
	// MaxHistory, if set before it serves, is the longest history that it gives.
	MaxHistory int
	// Outpoints, if set before it serves, has it offer version 1.7 as well, of which it has only the look-up by outpoint.
	Outpoints bool
	// Bytes counts all that it has read and written.
	Bytes atomic.Int64

	mu    sync.Mutex
	index scriptIndex
	lie   Lie
	// lagsAt is the tip at which the present Lie began.
	lagsAt int32
}

// NewElectrum returns an honest server.
func NewElectrum(c *Chain) *Electrum { return &Electrum{chain: c, lie: Honest} }

// Tell has the server misbehave in this way from now on.
func (e *Electrum) Tell(lie Lie) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.lie, e.lagsAt = lie, e.chain.Tip().Height
	e.chain.mu.Lock()
	defer e.chain.mu.Unlock()
	e.chain.noteChange()
}

// Serve accepts clients until ctx ends, and then closes the listener and their connections.
func (e *Electrum) Serve(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		go e.ServeConn(ctx, socket)
	}
}

type electrumRequest struct {
	ID     json.RawMessage
	Method string
	Params []json.RawMessage
}

// electrumClient is what one connection has subscribed to, and was last told.
type electrumClient struct {
	*Electrum
	// newer says that it speaks version 1.7.
	newer    bool
	tip      *electrumTip
	statuses map[chainhash.Hash]any
}

// ServeConn serves one client until it leaves or ctx ends.
func (e *Electrum) ServeConn(ctx context.Context, socket net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { socket.Close() })
	counted := countedConn{socket, e}
	requests := make(chan electrumRequest, 1024)
	go func() {
		defer cancel()
		lines := bufio.NewScanner(counted)
		for lines.Buffer(nil, 2*wire.MaxBlockPayload); lines.Scan(); {
			var r electrumRequest
			if json.Unmarshal(lines.Bytes(), &r) != nil {
				return
			}
			select {
			case requests <- r:
			case <-ctx.Done():
			}
		}
	}()
	client, out := &electrumClient{Electrum: e, statuses: map[chainhash.Hash]any{}}, bufio.NewWriter(counted)
	for changed := e.chain.nextChange(); ; {
		var messages []any
		select {
		case <-ctx.Done():
			return
		case r := <-requests:
			messages = e.reading(func() []any { return []any{client.reply(r)} })
		case <-changed:
			changed = e.chain.nextChange()
			messages = e.reading(client.news)
		}
		_ = socket.SetWriteDeadline(time.Now().Add(time.Minute)) // Flush reports a closed socket.
		for _, m := range messages {
			_ = json.NewEncoder(out).Encode(m) // As above.
		}
		if len(requests) == 0 && out.Flush() != nil {
			return
		}
	}
}

// reading runs read with the chain locked and the index current.
func (e *Electrum) reading(read func() []any) []any {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.lie == Stall {
		return nil
	}
	e.chain.mu.RLock()
	defer e.chain.mu.RUnlock()
	e.index.update(e.chain)
	return read()
}

func (c *electrumClient) reply(r electrumRequest) any {
	result, err := c.answer(r.Method, r.Params)
	if err != nil {
		return map[string]any{"jsonrpc": "2.0", "id": r.ID, "error": &chain.RPCError{Code: 1, Message: err.Error()}}
	}
	return map[string]any{"jsonrpc": "2.0", "id": r.ID, "result": result}
}

// news tells of a block before the scripts in it, as real servers do.
func (c *electrumClient) news() (messages []any) {
	notify := func(method string, params ...any) {
		messages = append(messages, map[string]any{"jsonrpc": "2.0", "method": method, "params": params})
	}
	if tip := c.announcement(); c.tip != nil && *c.tip != tip {
		c.tip = &tip
		notify("blockchain.headers.subscribe", tip)
	}
	for script, told := range c.statuses {
		if status := c.status(script); status != told {
			c.statuses[script] = status
			notify("blockchain.scripthash.subscribe", script, status)
		}
	}
	return messages
}

type countedConn struct {
	net.Conn
	by *Electrum
}

func (c countedConn) Read(into []byte) (int, error)  { return c.count(c.Conn.Read(into)) }
func (c countedConn) Write(data []byte) (int, error) { return c.count(c.Conn.Write(data)) }

func (c countedConn) count(n int, err error) (int, error) {
	c.by.Bytes.Add(int64(n))
	return n, err
}

// nextChange returns a channel that is closed when a block or a transaction next comes.
func (c *Chain) nextChange() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	return c.changed
}

func (c *Chain) noteChange() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}
