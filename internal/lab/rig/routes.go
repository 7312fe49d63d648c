package rig

import (
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/named"
	"harborlane.example/spliced/internal/network/route"
)

// SetRouting gives a hub its routing peers and its route search, as of its next start.
func (n *Node) SetRouting(peers named.Peers, routes route.Finder) {
	n.Named, n.shard.Named, n.shard.Routes = peers, peers, routes
}

// Reload changes the node's prices as it runs. Its init goes on naming the old ones, like that of a machine that has yet to reload.
func (n *Node) Reload(p op.Prices) {
	n.shard.NewPrices.Store(&p)
	for _, g := range n.Groups[1:] {
		g.Ask(&op.GetTotals{}) // A shard takes them up in its next Step.
	}
}
