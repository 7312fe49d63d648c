package rig

import (
	"os"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/simchain"
)

// allLight makes every phone a light one, to show that any scenario finds all that it needs in filtered blocks.
var allLight = os.Getenv("SPLICED_RIG_LIGHT") != ""

type lightView struct {
	simchain.Light
	node *Node
}

// source returns the view as the node's kind of Source.
func (v *groupView) source() chain.Source {
	n := v.node
	if !n.Light {
		return v
	}
	hidden := func(_ *chain.Block, tx *chain.Tx) bool { return n.Hidden != nil && n.Hidden(tx) }
	flooded := func(at wire.OutPoint) bool { return n.Flooded[at] }
	unlisted := func(tx *chain.Tx) bool { return n.Unlisted != nil && n.Unlisted(tx) }
	return lightView{simchain.Light{Source: v, Chain: n.world.Chain, Hidden: hidden, Flooded: flooded, Unlisted: unlisted, Replayed: func() { n.Replays++ }}, n}
}

// SetLight takes effect at the node's next start.
func (n *Node) SetLight(light bool) {
	n.Light = light
	n.shard.Chain = n.shardView.source()
}

func (v lightView) OutputsPaying(outpoints []wire.OutPoint, scripts [][]byte, done func([]chain.Output)) {
	v.node.Hints = append(v.node.Hints, scripts...)
	v.Outputs(outpoints, done)
}
