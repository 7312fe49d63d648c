package electrum

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

const (
	// maxOutbox bounds the transactions that wait for a server, and the callbacks that wait for one of them.
	maxOutbox = 2048
	// offerFor is how long a transaction that has its verdict is kept for the servers that were away.
	offerFor = 10 * time.Minute
	// maxCheap bounds the transactions that wait for a child. Each is sent again in the next block.
	maxCheap = 64
)

type outgoing struct {
	tx        *wire.MsgTx
	id, wtxid chainhash.Hash
	// moves is the sum of its outputs.
	moves int64
	done  []func(error)
	// verdicts has nil for a server that has taken it.
	verdicts map[*server]error
	// judged is when the first independent server gave one.
	judged, concluded time.Time
}

// Broadcast implements chain.Source. Every server is given every transaction, since any may only pretend to relay it.
func (c *Client) Broadcast(tx *wire.MsgTx, done func(error)) {
	id, wtxid := tx.TxHash(), tx.WitnessHash()
	var moves int64
	for _, out := range tx.TxOut {
		moves += out.Value
	}
	if done == nil {
		done = func(error) {}
	}
	c.cache.addSent(tx)
	c.update(func() {
		full := len(c.outbox) >= maxOutbox
		c.outbox = slices.DeleteFunc(c.outbox, func(out *outgoing) bool { return !out.concluded.IsZero() && (full || out.wtxid == wtxid) })
		switch i := slices.IndexFunc(c.outbox, func(out *outgoing) bool { return out.wtxid == wtxid }); {
		case i < 0 && len(c.outbox) < maxOutbox:
			c.outbox = append(c.outbox, &outgoing{tx: tx, id: id, wtxid: wtxid, moves: moves, done: []func(error){done}, verdicts: map[*server]error{}})
		case i >= 0 && len(c.outbox[i].done) < maxOutbox:
			c.outbox[i].done = append(c.outbox[i].done, done)
		default:
			c.callbacks = append(c.callbacks, func() { done(chain.ErrBacklog) })
		}
		for _, one := range c.servers {
			if one.session != nil {
				one.session.posted.Ring()
			}
		}
	})
}

func (c *Client) concludeBroadcasts(now time.Time) {
	c.outbox = slices.DeleteFunc(c.outbox, func(out *outgoing) bool {
		if out.judged.IsZero() && c.hasIndependentVerdict(out) {
			out.judged = now
		}
		if by := c.decider(out, now); by != nil && out.concluded.IsZero() {
			out.concluded = now
			verdict := out.verdicts[by]
			for _, done := range out.done {
				c.callbacks = append(c.callbacks, func() { done(verdict) })
			}
		}
		answered := len(out.verdicts) == len(c.servers) && !slices.ContainsFunc(c.servers, func(one *server) bool { return isHeldBack(out.verdicts[one]) })
		return !out.concluded.IsZero() && (answered || now.Sub(out.concluded) > offerFor)
	})
}

func (c *Client) hasIndependentVerdict(out *outgoing) bool {
	return slices.ContainsFunc(c.servers, func(one *server) bool { _, given := out.verdicts[one]; return given && one.Independent })
}

// decider returns the server whose verdict counts, or nil if a better one may come. An independent server's counts before the
// hub's, and then an acceptance before a refusal. The wait for a better one is bounded, or one server could fill the outbox of all.
func (c *Client) decider(out *outgoing, now time.Time) (best *server) {
	awaited := false
	for _, one := range c.servers {
		switch verdict, given := out.verdicts[one]; {
		case !given:
			awaited = awaited || one.answering()
		case one.Independent && verdict == nil:
			return one
		case best == nil || !best.Independent && (one.Independent || verdict == nil):
			best = one
		}
	}
	if awaited && (out.judged.IsZero() || now.Sub(out.judged) < silence) {
		return nil
	}
	return best
}

func (c *Client) unsent(to *server) *outgoing {
	for _, out := range c.outbox {
		if _, sent := out.verdicts[to]; !sent {
			return out
		}
	}
	return nil
}

// nextFor returns the unsent transaction that moves the most, since a short run may end among a peer's many small claims.
// None goes ahead of its parent, or of one that it replaces.
func (c *Client) nextFor(to *server) (next *outgoing) {
	earlier, spent := map[chainhash.Hash]bool{}, map[wire.OutPoint]bool{}
	for _, out := range c.outbox {
		if _, sent := out.verdicts[to]; sent {
			continue
		}
		waits := false
		for _, in := range out.tx.TxIn {
			waits = waits || earlier[in.PreviousOutPoint.Hash] || spent[in.PreviousOutPoint]
			spent[in.PreviousOutPoint] = true
		}
		if earlier[out.id] = true; next == nil || !waits && out.moves > next.moves {
			next = out
		}
	}
	return next
}

// drainOutbox waits for the connected servers' verdicts. An app may close the node as soon as it has read a revoked commitment,
// and not run it again for a day.
func (c *Client) drainOutbox() {
	for enough := time.After(chain.DrainPatience); ; {
		c.mu.Lock()
		owed := slices.ContainsFunc(c.servers, func(one *server) bool { return one.session != nil && one.failure == nil && c.unsent(one) != nil })
		updated := c.updated
		c.mu.Unlock()
		if !owed {
			return
		}
		select {
		case <-updated:
		case <-enough:
			return
		}
	}
}

// broadcast runs until the session ends. metered says that the server charges for refusals.
func (s *session) broadcast(metered bool) error {
	for cheap := (txSet{}); s.ctx.Err() == nil; {
		var held error
		s.client.mu.Lock()
		out := s.client.nextFor(s.server)
		if out != nil && metered {
			held = s.client.holdBack(s.server, out.tx)
		}
		s.client.mu.Unlock()
		if out == nil {
			select {
			case <-s.posted:
			case <-s.ctx.Done():
			}
			continue
		}
		verdict := s.offer(out.tx, held, cheap)
		if s.ctx.Err() == nil {
			s.client.update(func() {
				out.verdicts[s.server] = verdict
				s.server.sent.note(out, verdict)
			})
		}
	}
	return context.Cause(s.ctx)
}

// offer keeps in cheap what the mempool refuses for its own fee. A commitment cannot raise that, and gets in only together with its child.
// held, if set, stands in for the server's refusal of the transaction by itself.
func (s *session) offer(tx *wire.MsgTx, held error, cheap txSet) error {
	refusal := held
	if held == nil {
		refusal = s.submit(new(json.RawMessage), "blockchain.transaction.broadcast", chain.Hex(chain.EncodeTx(tx)))
	}
	switch {
	case refusal == nil || chain.AlreadyKnown(refusal) || chain.Says(refusal, "already in block chain", "already in utxo set"):
		delete(cheap, tx.TxHash())
		return nil
	case chain.BelowFloor(refusal):
		if len(cheap) >= maxCheap {
			clear(cheap)
		}
		cheap[tx.TxHash()] = tx
		return refusal
	}
	var txs []chain.Hex
	for id, parent := range cheap {
		if slices.ContainsFunc(tx.TxIn, func(in *wire.TxIn) bool { return in.PreviousOutPoint.Hash == id }) {
			txs = append(txs, chain.EncodeTx(parent))
		}
	}
	if len(txs) == 0 || !chain.Says(refusal, missingInput...) {
		return refusal
	}
	var result struct {
		Success bool
		Errors  json.RawMessage
	}
	if err := s.submit(&result, "blockchain.transaction.broadcast_package", append(txs, chain.EncodeTx(tx))); err != nil || result.Success {
		return err
	}
	return fmt.Errorf("the package is refused: %.*q", maxReason, result.Errors)
}

// submit makes a call, and charges its refusal to the allowance for broadcasts.
func (s *session) submit(result any, method string, txs any) error {
	err := s.call(result, method, txs)
	if _, refused := errors.AsType[*chain.RPCError](err); refused {
		s.server.broadcasts.spend(refusalCost)
	}
	return err
}
