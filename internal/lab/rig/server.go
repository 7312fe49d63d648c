package rig

import (
	"errors"

	"harborlane.example/spliced/internal/chain"
)

// Server is how a Watchful node's chain server behaves while the node is ChainUnsynced.
type Server uint8

const (
	// Stalled says that its old tip is the best.
	Stalled Server = iota
	// Syncing knows the headers that it lacks blocks for.
	Syncing
	// Dead answers nothing.
	Dead
	// Pruned knows the tip, and gives no block.
	Pruned
	// Estimating has the tip, and has yet to give a fee estimate.
	Estimating
)

// Lose is ChainUnsynced for a Watchful node, whose server behaves as given until See.
func (n *Node) Lose(as Server) {
	n.Unsync()
	n.view.server = as
	n.view.Lookout()
}

// Reveal lets a ChainUnsynced node have one more block.
func (n *Node) Reveal() {
	v := n.view
	v.blindAt = &n.world.Chain.Block(v.blindAt.Height + 1).Cursor
	held := v.held
	v.held = nil
	for _, deliver := range held {
		deliver()
	}
}

// Wake is See for a Watchful node that was suspended.
func (n *Node) Wake() {
	n.view.lookout.Woke(n.world.Now())
	n.See()
}

// Sight is a Watchful node's judgement of its server.
func (n *Node) Sight() chain.Sight { return n.view.Lookout().Sight(n.world.Now()) }

// Lookout polls the server, as a node's client would have just done.
func (v *view) Lookout() *chain.Lookout {
	l := v.lookout
	if l == nil {
		return nil
	}
	w := v.node.world
	report := chain.Report{Height: v.Tip().Height, Stamp: w.Chain.Block(v.Tip().Height).Stamp, Unpriced: v.is(Estimating)}
	if v.is(Syncing) {
		report.Headers = w.Chain.Tip().Height
	}
	l.Asked(w.Now())
	if v.is(Dead) {
		l.Failed(errors.New("connection refused"))
	} else {
		l.Answered(w.Now(), report)
	}
	return l
}

func (v *view) is(s Server) bool { return v.blindAt != nil && v.server == s }
