package chain

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

const (
	// maxOutbox has room for the commitment of every channel of a large hub.
	maxOutbox = 1 << 16
	// maxSharers bounds the callbacks that wait for one transaction.
	maxSharers  = 1 << 12
	sendsAtOnce = 16
	// anyFeeRate lifts bitcoind's cap of 10,000 sat/vB, which the small child of a large parent can pass.
	anyFeeRate = 0
	// relayPatience is how long an accepted transaction may take to enter the server's own mempool. With -privatebroadcast,
	// Bitcoin Core has it only once the network has brought it back.
	relayPatience = 2 * time.Minute
)

// ErrBacklog says that too many broadcasts are waiting for the server.
var ErrBacklog = errors.New("too many transactions are waiting for the chain server")

type outgoing struct {
	raw       Hex
	id, wtxid chainhash.Hash
	spends    []wire.OutPoint
	done      []func(error)
}

// Broadcast implements Source. Transactions leave in order, and wait while the server is away. One
// that is already waiting is not queued twice. One whose request fails or hangs on a server that answers others
// is set aside and tried again, so that it holds up nothing but its children.
func (c *Client) Broadcast(tx *wire.MsgTx, done func(error)) {
	out := &outgoing{raw: EncodeTx(tx), id: tx.TxHash(), wtxid: tx.WitnessHash()}
	for _, in := range tx.TxIn {
		out.spends = append(out.spends, in.PreviousOutPoint)
	}
	if !c.enqueue(out, done) && done != nil {
		done(ErrBacklog)
	}
}

func (c *Client) enqueue(fresh *outgoing, done func(error)) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	out := c.sending[fresh.wtxid]
	if out == nil && len(c.sending) < maxOutbox {
		out = fresh
		c.sending[out.wtxid], c.outbox = out, append(c.outbox, out)
		c.posted.Ring()
		c.copyToOthers(out)
	}
	if out == nil || len(out.done) >= maxSharers {
		return false
	}
	if done != nil {
		out.done = append(out.done, done)
	}
	return true
}

// send is one turn of the broadcasting goroutine.
func (c *Client) send(ctx context.Context) error {
	c.mu.Lock()
	batch := slices.Clone(c.outbox[:min(len(c.outbox), sendsAtOnce)])
	c.mu.Unlock()
	if len(batch) == 0 {
		c.retryAside(ctx)
		return nil
	}
	calls := make([]*call, len(batch))
	for i, out := range batch {
		calls[i] = out.call()
	}
	failure := c.sendYielding(ctx, batch[0], calls...)
	for i, out := range batch {
		verdict, err := calls[i].err, failure
		if failure != nil {
			// A server that answers other calls is not away. It, or a proxy, minds something in this request.
			if c.rpc.Call(ctx, nil, "getblockcount") != nil {
				return failure
			}
			verdict, err = c.sendAlone(ctx, out)
		}
		if HasCode(verdict, CodeWarmingUp) {
			return verdict
		}
		c.mu.Lock()
		c.outbox[0], c.outbox = nil, c.outbox[1:]
		c.mu.Unlock()
		if err != nil {
			c.log.Warn("no chain server takes the request for a transaction; trying again", "txid", out.id, "error", err)
			c.aside = append(c.aside, out)
		} else {
			c.conclude(ctx, out, verdict)
		}
	}
	c.posted.Ring()
	return nil
}

func (out *outgoing) childOf(other *outgoing) bool {
	return slices.ContainsFunc(out.spends, func(o wire.OutPoint) bool { return o.Hash == other.id })
}

func (out *outgoing) call() *call { return newCall(nil, "sendrawtransaction", out.raw, anyFeeRate) }

// sendYielding gives up a request that takes long while any transaction but first waits for it.
func (c *Client) sendYielding(ctx context.Context, first *outgoing, calls ...*call) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for holdsUp := false; !holdsUp; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(c.rpc.patience):
			}
			c.mu.Lock()
			holdsUp = slices.ContainsFunc(c.outbox, func(out *outgoing) bool { return out != first })
			c.mu.Unlock()
		}
	}()
	return c.rpc.batch(ctx, calls...)
}

// sendAlone returns the verdict of the first server that gives one, or why the active one gave none.
func (c *Client) sendAlone(ctx context.Context, out *outgoing) (verdict, err error) {
	one := out.call()
	if err = c.sendYielding(ctx, out, one); err == nil {
		return one.err, nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.rpc.patience)
	defer cancel()
	for _, other := range c.rpc.standby() {
		if one = out.call(); other.batch(ctx, one) == nil {
			return one.err, nil
		}
	}
	return nil, err
}

// retryAside gives one of the transactions that were set aside its turn.
func (c *Client) retryAside(ctx context.Context) {
	if len(c.aside) == 0 {
		return
	}
	out := c.aside[0]
	c.aside[0], c.aside = nil, c.aside[1:]
	verdict, err := c.sendAlone(ctx, out)
	if err != nil || HasCode(verdict, CodeWarmingUp) {
		c.aside = append(c.aside, out)
	} else if c.conclude(ctx, out, verdict) {
		c.posted.Ring()
	}
}

// conclude reports a verdict to those who wait for it. A child that is refused while its parent is aside, or on its
// way to the mempool, is set aside instead.
func (c *Client) conclude(ctx context.Context, out *outgoing, verdict error) (reported bool) {
	c.accepted.note(out.id, verdict)
	switch {
	case verdict == nil || AlreadyKnown(verdict):
		verdict = nil
		c.recent.add(out.id, out.raw)
	case slices.ContainsFunc(c.aside, out.childOf) || HasCode(verdict, CodeVerify) && c.awaitsParent(ctx, out):
		c.aside = append(c.aside, out)
		return false
	default:
		verdict = c.sendWithParent(ctx, out, verdict)
	}
	c.mu.Lock()
	delete(c.sending, out.wtxid)
	c.mu.Unlock()
	for _, done := range out.done {
		done(verdict)
	}
	return true
}

// acceptedTxs has when the server first accepted each of its latest transactions.
type acceptedTxs map[chainhash.Hash]time.Time

// note takes the server's latest verdict. A transaction that it now refuses, as after an eviction, is not on its way.
func (a *acceptedTxs) note(id chainhash.Hash, verdict error) {
	if verdict != nil {
		delete(*a, id)
		return
	}
	if *a == nil || len(*a) >= maxOutbox {
		*a = acceptedTxs{}
	}
	if !a.lately(id) {
		(*a)[id] = time.Now()
	}
}

func (a *acceptedTxs) lately(id chainhash.Hash) bool { return time.Since((*a)[id]) < relayPatience }

// awaitsParent reports whether the server has just accepted a parent of a transaction, and has not shown it since.
// A parent that has arrived is forgotten, and the child gets one more try, since it may have been sent a moment too soon.
func (c *Client) awaitsParent(ctx context.Context, child *outgoing) (awaits bool) {
	for _, spent := range child.spends {
		if !c.accepted.lately(spent.Hash) {
			continue
		}
		if c.hasParent(ctx, spent) {
			delete(c.accepted, spent.Hash)
		} else if c.evicted(ctx, spent.Hash) {
			continue
		}
		awaits = true
	}
	return awaits
}

// evicted sends a missing parent once more, and reports whether the server now refuses it. One that is on its way is accepted again.
func (c *Client) evicted(ctx context.Context, id chainhash.Hash) bool {
	parent := &outgoing{id: id, raw: c.recent.take(id)}
	if parent.raw == nil {
		return false
	}
	verdict, err := c.sendAlone(ctx, parent)
	if err != nil || verdict == nil || AlreadyKnown(verdict) {
		return false
	}
	if c.accepted.note(id, verdict); BelowFloor(verdict) {
		c.cheap.add(id, parent.raw)
	}
	return true
}

// hasParent reports whether the server has the transaction of an output, in its mempool or in a block.
// A rival in the mempool may spend that output, so gettxout is asked about the blocks alone.
func (c *Client) hasParent(ctx context.Context, spent wire.OutPoint) bool {
	var mined *struct{}
	return c.rpc.Call(ctx, nil, "getrawtransaction", spent.Hash, 1) == nil ||
		c.rpc.Call(ctx, &mined, "gettxout", spent.Hash, spent.Index, false) == nil && mined != nil
}

// AlreadyKnown reads the text, because neither server has a code for "in the mempool".
func AlreadyKnown(err error) bool {
	return HasCode(err, CodeAlreadyInChain) ||
		Says(err, "txn-already-in-mempool", "txn-already-known", "already have transaction", "transaction already exists")
}

// Says reports whether err is a refusal with any of the phrases in its text.
func Says(err error, phrases ...string) bool {
	var refusal *RPCError
	return errors.As(err, &refusal) && slices.ContainsFunc(phrases, func(phrase string) bool { return strings.Contains(refusal.Message, phrase) })
}
