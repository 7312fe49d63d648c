package rig

import "harborlane.example/spliced/internal/chain"

// Lookout is a Watchful node's.
func (n *Node) Lookout() *chain.Lookout { return n.view.lookout }
