package rig

import (
	"os"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// allLight makes every phone a light one, to show that any scenario finds all that it needs in filtered blocks.
var allLight = os.Getenv("SPLICED_RIG_LIGHT") != ""

// lightView is a chain.LightSource. Its blocks hold exactly what a group has asked for.
type lightView struct{ *groupView }

// source returns the view as the node's kind of Source.
func (v *groupView) source() chain.Source {
	if v.node.Light {
		return lightView{v}
	}
	return v
}

// SetLight takes effect at the node's next start.
func (n *Node) SetLight(light bool) {
	n.Light = light
	n.shard.Chain = n.shardView.source()
}

func (v lightView) NextMatching(q chain.Query, deliver func(*chain.Block)) {
	best := v.node.world.Chain.Block(q.After.Height)
	if missed := v.missed(q); missed != nil && best != nil && best.Cursor == q.After {
		v.Next(chain.Cursor{Height: missed.Height - 1}, func(*chain.Block) { deliver(missed) })
		return
	}
	v.Next(q.After, func(b *chain.Block) {
		if missed := v.missed(q); missed != nil && b.Prev == q.After.Hash {
			deliver(missed)
		} else {
			deliver(v.filter(b, q.Filter))
		}
	})
}

// missed returns the first block that the reader must read again, or nil.
func (v lightView) missed(q chain.Query) *chain.Block {
	for height := q.Read.Since; height > 0 && height <= q.After.Height; height++ {
		whole := v.node.world.Chain.Block(height)
		if whole == nil || len(whole.Txs) == 1 {
			continue
		}
		b := v.filter(whole, q.Filter)
		if slices.ContainsFunc(b.Txs, func(tx *chain.Tx) bool { return q.Unread(chain.Receipt{Height: height, ID: tx.ID}) }) {
			b.Replay = true
			v.node.Replays++
			return b
		}
	}
	return nil
}

func (v lightView) filter(b *chain.Block, f *chain.Filter) *chain.Block {
	resolved := f.Clone()
	for id := range f.Parents {
		if parent, ok := v.node.world.Chain.Lookup(id); ok {
			resolved.ResolveParent(id, parent.Tx)
		}
	}
	txs := b.Txs
	if v.node.Hidden != nil {
		txs = slices.DeleteFunc(slices.Clone(txs), v.node.Hidden)
	}
	return chain.NewFilteredBlock(b.Height, v.node.world.Chain.Header(b.Hash), f, resolved.Select(txs))
}

func (v lightView) OutputsPaying(outpoints []wire.OutPoint, scripts [][]byte, done func([]chain.Output)) {
	v.node.Hints = append(v.node.Hints, scripts...)
	v.Outputs(outpoints, done)
}
