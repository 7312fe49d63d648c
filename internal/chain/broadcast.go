package chain

import (
	"context"
	"errors"
	"slices"
	"strings"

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
)

// ErrBacklog says that too many broadcasts are waiting for the server.
var ErrBacklog = errors.New("too many transactions are waiting for the chain server")

type outgoing struct {
	raw Hex
	// parent made its first input, which is where a child that pays for another spends it.
	id, wtxid, parent chainhash.Hash
	done              []func(error)
}

// Broadcast implements Source. Transactions leave in order, and wait while the server is away. One
// that is already waiting is not queued twice.
func (c *Client) Broadcast(tx *wire.MsgTx, done func(error)) {
	out := &outgoing{raw: EncodeTx(tx), id: tx.TxHash(), wtxid: tx.WitnessHash()}
	if len(tx.TxIn) > 0 {
		out.parent = tx.TxIn[0].PreviousOutPoint.Hash
	}
	if !c.enqueue(out, done) && done != nil {
		done(ErrBacklog)
	}
}

func (c *Client) enqueue(fresh *outgoing, done func(error)) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	out := c.sending[fresh.wtxid]
	if out == nil && len(c.outbox) < maxOutbox {
		out = fresh
		c.sending[out.wtxid], c.outbox = out, append(c.outbox, out)
		c.posted.Ring()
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
		return nil
	}
	calls := make([]*call, len(batch))
	for i, out := range batch {
		calls[i] = newCall(nil, "sendrawtransaction", out.raw, anyFeeRate)
	}
	if err := c.rpc.batch(ctx, calls...); err != nil {
		return err
	}
	for i, out := range batch {
		err := calls[i].err
		if HasCode(err, CodeWarmingUp) {
			return err
		}
		if alreadyKnown(err) {
			err = nil
		} else if err != nil {
			err = c.sendWithParent(ctx, out, err)
		}
		c.mu.Lock()
		c.outbox[0], c.outbox = nil, c.outbox[1:]
		delete(c.sending, out.wtxid)
		c.mu.Unlock()
		for _, done := range out.done {
			done(err)
		}
	}
	c.posted.Ring()
	return nil
}

// alreadyKnown reads the text, because neither server has a code for "in the mempool".
func alreadyKnown(err error) bool {
	return HasCode(err, CodeAlreadyInChain) ||
		says(err, "txn-already-in-mempool", "txn-already-known", "already have transaction", "transaction already exists")
}

// says reports whether err is a refusal with any of the phrases in its text.
func says(err error, phrases ...string) bool {
	var refusal *RPCError
	return errors.As(err, &refusal) && slices.ContainsFunc(phrases, func(phrase string) bool { return strings.Contains(refusal.Message, phrase) })
}
