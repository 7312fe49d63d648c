package rig

import (
	"harborlane.example/spliced/internal/network/named"
	"harborlane.example/spliced/internal/network/route"
)

// SetRouting gives a hub its routing peers and its route search, as of its next start.
func (n *Node) SetRouting(peers named.Peers, routes route.Finder) {
	n.Named, n.shard.Named, n.shard.Routes = peers, peers, routes
}
