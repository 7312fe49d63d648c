package simchain

import (
	"errors"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
)

// Source returns a view for nodes in this process. Callbacks run before the call returns, except
// that a Next with no block yet is answered from inside Mine or Reorg, in the order of asking.
func (c *Chain) Source() chain.Source { return source{c} }

type source struct{ c *Chain }

type waiter struct {
	after   chain.Cursor
	deliver func(*chain.Block)
}

func (s source) Tip() chain.Cursor { return s.c.Tip() }

func (source) Lookout() *chain.Lookout { return nil }

func (s source) FeeRate() ln.FeeRate { return max(s.c.FeeRate(), ln.MinFeeRate) }

func (s source) Next(after chain.Cursor, deliver func(*chain.Block)) {
	s.c.mu.Lock()
	b := s.c.following(after)
	if b == nil {
		s.c.waiting = append(s.c.waiting, waiter{after, deliver})
	}
	s.c.mu.Unlock()
	if b != nil {
		deliver(b)
	}
}

func (s source) Outputs(outpoints []wire.OutPoint, done func([]chain.Output)) {
	outputs := make([]chain.Output, len(outpoints))
	s.c.mu.RLock()
	for i, o := range outpoints {
		outputs[i] = s.c.describe(s.c.utxos[o])
	}
	s.c.mu.RUnlock()
	done(outputs)
}

func (s source) Mempool(outpoints []wire.OutPoint, done func([]*wire.MsgTx)) {
	var txs []*wire.MsgTx
	for _, o := range outpoints {
		for _, r := range s.c.Spenders(o) {
			if r.InMempool && !slices.ContainsFunc(txs, func(tx *wire.MsgTx) bool { return tx.TxHash() == r.ID }) {
				txs = append(txs, r.Tx)
			}
		}
	}
	done(txs)
}

func (s source) Broadcast(tx *wire.MsgTx, done func(error)) {
	err := s.c.Submit(tx)
	if errors.Is(err, errMined) {
		err = nil
	}
	if done != nil {
		done(err)
	}
}

// following returns nil for a block of some other chain, which nothing here follows.
func (c *Chain) following(after chain.Cursor) *chain.Block {
	height := after.Height
	if after.Hash != (chainhash.Hash{}) {
		b := c.blocks[after.Hash]
		if b == nil {
			return nil
		}
		for !c.onBest(b) {
			b = b.parent
		}
		height = b.Height
	}
	if height < -1 || height >= c.tip().Height {
		return nil
	}
	return c.best[height+1].Block
}

// notify answers those who wait for a block. It runs without the lock, so that they may call back.
func (c *Chain) notify() {
	c.mu.Lock()
	waiting := c.waiting
	c.waiting = nil
	c.mu.Unlock()
	for _, w := range waiting {
		source{c}.Next(w.after, w.deliver)
	}
}
