package rig

import (
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// view is the chain as one node sees it.
type view struct {
	chain.Source
	node    *Node
	blindAt *chain.Cursor
	held    []func()
	lookout *chain.Lookout
	server  Server
	lags    bool
}

// Unsync keeps new blocks, and the answers to look-ups, from the node until See.
func (n *Node) Unsync() { n.view.blindAt = new(n.view.Tip()) }

// Lag is ChainUnsynced with a server that is some blocks behind, and answers look-ups. Lookups must make those old.
func (n *Node) Lag(blocks int32) {
	n.view.blindAt, n.view.lags = new(n.world.Chain.Block(n.view.Tip().Height-blocks).Cursor), true
}

// See ends ChainUnsynced.
func (n *Node) See() {
	held := n.view.held
	n.view.blindAt, n.view.held, n.view.lags = nil, nil, false
	for _, deliver := range held {
		deliver()
	}
}

func (v *view) whenSeeing(deliver func()) {
	if v.blindAt == nil {
		deliver()
	} else {
		v.held = append(v.held, func() { v.whenSeeing(deliver) })
	}
}

func (v *view) Tip() chain.Cursor {
	if v.blindAt != nil && !v.is(Pruned) {
		return *v.blindAt
	}
	return v.Source.Tip()
}

func (v *view) Next(after chain.Cursor, deliver func(*chain.Block)) {
	if v.node.Stranger && after.Hash != (chainhash.Hash{}) && v.node.world.Chain.Block(after.Height).Hash != after.Hash {
		after = chain.Cursor{Height: after.Height - (chain.FinalDepth - 1)}
	}
	v.Source.Next(after, func(b *chain.Block) { v.pass(b, deliver) })
}

func (v *view) pass(b *chain.Block, deliver func(*chain.Block)) {
	if v.blindAt == nil || b.Height <= v.blindAt.Height {
		deliver(b) // a restarted group catches up with what the node had seen
	} else {
		v.held = append(v.held, func() { v.pass(b, deliver) })
	}
}

func (v *view) Outputs(outpoints []wire.OutPoint, done func([]chain.Output)) {
	answer := done
	if pass := v.node.Lookups; pass != nil {
		answer = func(outputs []chain.Output) { pass(outputs, done) }
	}
	if v.blindAt != nil && v.lags {
		v.Source.Outputs(outpoints, answer)
		return
	}
	v.whenSeeing(func() { v.Source.Outputs(outpoints, answer) })
}

func (v *view) Mempool(outpoints []wire.OutPoint, done func([]*wire.MsgTx)) {
	if v.node.EmptyMempool {
		outpoints = nil
	}
	if !v.node.NoMempool {
		shown := v.node.ShownUnmined
		v.whenSeeing(func() { v.Source.Mempool(outpoints, func(txs []*wire.MsgTx) { done(append(txs, shown...)) }) })
	}
}

func (v *view) Broadcast(tx *wire.MsgTx, done func(error)) {
	v.node.Broadcast = append(v.node.Broadcast, tx)
	if !v.node.Mute {
		v.Source.Broadcast(tx, done)
	} else if done != nil {
		done(nil)
	}
}
