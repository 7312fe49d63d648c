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

// servePeeks answers the oldest calls of Mempool together, in at most two round trips.
func (c *Client) servePeeks(ctx context.Context) error {
	var outpoints []wire.OutPoint
	var peeks []peek
	c.mu.Lock()
	for len(peeks) < len(c.peeks) && len(outpoints) < outputsPerCall {
		outpoints, peeks = append(outpoints, c.peeks[len(peeks)].outpoints...), c.peeks[:len(peeks)+1]
	}
	c.mu.Unlock()
	if len(peeks) == 0 {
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

// cannotSay reports whether asking again would not help: the server lacks the call, or has long failed it while it answers others.
func (c *Client) cannotSay(err error) bool {
	now := time.Now()
	if sight := c.lookout.Sight(now); c.peeksFail.IsZero() || sight.Blind == Silent || sight.Waking {
		c.peeksFail = now
	}
	return HasCode(err, CodeNoMethod) || now.Sub(c.peeksFail) > peekPatience
}

func (c *Client) readSpenders(ctx context.Context, outpoints []wire.OutPoint) (map[wire.OutPoint]*wire.MsgTx, error) {
	type prevout struct {
		TxID     chainhash.Hash  `json:"txid"`
		Vout     uint32          `json:"vout"`
		Spending *chainhash.Hash `json:"spendingtxid,omitempty"`
	}
	var asked, answers []prevout
	for _, o := range outpoints {
		asked = append(asked, prevout{TxID: o.Hash, Vout: o.Index})
	}
	if err := c.rpc.Call(ctx, &answers, "gettxspendingprevout", asked); err != nil {
		return nil, err
	}
	var calls []*call
	raw := map[chainhash.Hash]*Hex{}
	for _, a := range answers {
		if a.Spending != nil && raw[*a.Spending] == nil {
			raw[*a.Spending] = new(Hex)
			calls = append(calls, newCall(raw[*a.Spending], "getrawtransaction", a.Spending, 0))
		}
	}
	if len(calls) == 0 {
		return nil, nil
	}
	if err := c.rpc.batch(ctx, calls...); err != nil {
		return nil, err
	}
	spenders := map[wire.OutPoint]*wire.MsgTx{}
	for _, data := range raw {
		// One that has left the mempool since the first call has no data.
		if tx, err := DecodeTx(*data); err == nil {
			for _, in := range tx.TxIn {
				spenders[in.PreviousOutPoint] = tx
			}
		}
	}
	return spenders, nil
}
