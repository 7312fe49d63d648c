package chain

import (
	"context"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// peekPatience is long enough for a server that fails every call to be known as silent.
const peekPatience = 2 * hangingFor

// firstLookBy is how long after a start a look is taken for the one that the node's channels wait for.
const firstLookBy = time.Minute

// peek is one call of Mempool.
type peek struct {
	outpoints []wire.OutPoint
	done      func([]*wire.MsgTx)
}

// Mempool implements Source.
func (c *Client) Mempool(outpoints []wire.OutPoint, done func([]*wire.MsgTx)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.peeks = append(c.peeks, peek{slices.Clone(outpoints), done})
	c.peeked.Ring()
}

// servePeeks answers the oldest calls of Mempool together.
func (c *Client) servePeeks(ctx context.Context) error {
	var outpoints []wire.OutPoint
	var peeks []peek
	c.mu.Lock()
	for len(peeks) < len(c.peeks) && len(outpoints) < outputsPerCall {
		outpoints, peeks = append(outpoints, c.peeks[len(peeks)].outpoints...), c.peeks[:len(peeks)+1]
	}
	c.mu.Unlock()
	// A server that is syncing has nothing in its mempool, and one that has only just been reached may be syncing.
	if sight := c.lookout.Sight(time.Now()); len(peeks) == 0 || sight.Waking || sight.ChainUnsynced == Silent || sight.ChainUnsynced == Syncing {
		return nil
	}
	spenders, err := c.readSpenders(ctx, outpoints)
	if err != nil && !c.cannotSay(err) {
		return err
	} else if err != nil {
		c.log.Warn("cannot look into the mempool", "error", err)
	} else {
		c.peeksFail = time.Time{}
	}
	c.mu.Lock()
	c.peeks = c.peeks[len(peeks):]
	c.mu.Unlock()
	for _, p := range peeks {
		var txs []*wire.MsgTx
		for _, o := range p.outpoints {
			if tx := spenders[o]; tx != nil && !slices.Contains(txs, tx) {
				txs = append(txs, tx)
			}
		}
		p.done(txs)
	}
	c.peeked.Ring()
	return nil
}

// cannotSay reports whether asking again would not help: the server lacks both ways to look, or has long failed them while it answers others.
func (c *Client) cannotSay(err error) bool {
	now := time.Now()
	if sight := c.lookout.Sight(now); c.peeksFail.IsZero() || sight.ChainUnsynced == Silent || sight.Waking {
		c.peeksFail = now
	}
	return HasCode(err, CodeNoMethod) || now.Sub(c.peeksFail) > peekPatience
}

// readSpenders turns to the other servers if the active one fails. If all do, it returns what that one gave before failing.
func (c *Client) readSpenders(ctx context.Context, outpoints []wire.OutPoint) (map[wire.OutPoint]*wire.MsgTx, error) {
	spenders, err := c.readSpendersAt(ctx, c.rpc, outpoints)
	if err == nil {
		return spenders, nil
	}
	for _, other := range c.rpc.standby() {
		if c.rpc.trails(other) {
			continue
		}
		if spenders, err := c.readSpendersAt(ctx, other, outpoints); err == nil {
			return spenders, nil
		}
	}
	return spenders, err
}

func (c *Client) readSpendersAt(ctx context.Context, at batcher, outpoints []wire.OutPoint) (map[wire.OutPoint]*wire.MsgTx, error) {
	ids, err := c.findSpenders(ctx, at, outpoints)
	if err != nil {
		return nil, err
	}
	spenders := map[wire.OutPoint]*wire.MsgTx{}
	return spenders, readTxs(ctx, at, ids, func(_ chainhash.Hash, tx *wire.MsgTx) {
		for _, in := range tx.TxIn {
			spenders[in.PreviousOutPoint] = tx
		}
	})
}

// findSpenders reads the whole mempool of a server that will not search it.
func (c *Client) findSpenders(ctx context.Context, at batcher, outpoints []wire.OutPoint) ([]chainhash.Hash, error) {
	ids, refusal := askSpenders(ctx, at, outpoints)
	if refusal != nil && !HasCode(refusal, CodeNoMethod) { // A passing fault is no reason for that.
		ids, refusal = askSpenders(ctx, at, outpoints)
	}
	if refusal == nil {
		return ids, nil
	}
	defer c.lookout.downloading(0)
	ids, err := c.pool.spenders(ctx, at, outpoints, func(unseen int) {
		// Until their first look has been answered channels sign nothing, so a payment would hang.
		if unseen > txsPerCall && time.Since(c.dialled) < firstLookBy {
			c.lookout.downloading(unseen)
		}
	})
	if HasCode(err, CodeNoMethod) {
		err = refusal
	}
	return ids, err
}

func askSpenders(ctx context.Context, at batcher, outpoints []wire.OutPoint) (ids []chainhash.Hash, err error) {
	type prevout struct {
		TxID     chainhash.Hash  `json:"txid"`
		Vout     uint32          `json:"vout"`
		Spending *chainhash.Hash `json:"spendingtxid,omitempty"`
	}
	var asked, answers []prevout
	for _, o := range outpoints {
		asked = append(asked, prevout{TxID: o.Hash, Vout: o.Index})
	}
	if err := callAt(ctx, at, &answers, "gettxspendingprevout", asked); err != nil {
		return nil, err
	}
	for _, a := range answers {
		if a.Spending != nil && !slices.Contains(ids, *a.Spending) {
			ids = append(ids, *a.Spending)
		}
	}
	return ids, nil
}

// Most transactions are small, so txsPerCall are tried. largeTxsPerCall keeps an answer within maxReply if each is of the largest standard size.
const txsPerCall, largeTxsPerCall = 1024, 64

// readTxs skips those that have left the mempool. It fails for one that is corrupt, but only after it has found the rest.
func readTxs(ctx context.Context, at batcher, ids []chainhash.Hash, found func(chainhash.Hash, *wire.MsgTx)) error {
	var corruption error
	for rest, atOnce := ids, txsPerCall; len(rest) > 0; {
		ids := rest[:min(len(rest), atOnce)]
		raw, calls := make([]Hex, len(ids)), make([]*call, len(ids))
		for i, id := range ids {
			calls[i] = newCall(&raw[i], "getrawtransaction", id, 0)
		}
		if err := at.batch(ctx, calls...); err != nil && len(ids) > largeTxsPerCall && ctx.Err() == nil {
			atOnce = largeTxsPerCall // The answer, or for a proxy the request, may have been too long.
			continue
		} else if err != nil {
			return err
		}
		rest = rest[len(ids):]
		for i, c := range calls {
			if HasCode(c.err, CodeNotFound) {
				continue
			} else if c.err != nil {
				return c.err
			}
			if tx, err := verifyTx(ids[i], raw[i]); err != nil {
				corruption = err
			} else {
				found(ids[i], tx)
			}
		}
	}
	return corruption
}
