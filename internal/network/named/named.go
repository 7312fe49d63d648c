// Package named is the table of peers that the operator has named in the settings. Naming a peer says how far it is
// trusted, where it is reached, and whether it connects this node to the rest of the Lightning network.
package named

import (
	"bytes"
	"maps"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
)

// DefaultRisk is the Risk of a peer whose entry in the settings gives none.
const DefaultRisk ln.Sat = 2_000_000

// Peer is one entry of the table.
type Peer struct {
	// Addrs are where the node dials it, and keeps it connected. With none, the peer has to dial us.
	Addrs []string
	// Risk is the most that the peer could take from one channel by holding up its close. The channel's limits on
	// HTLCs follow from it. Zero leaves the limits as for any other peer.
	Risk ln.Sat
	// Routing makes it a routing peer: its new channels are public, and its gossip is read.
	Routing bool
	// Balance, unless it is zero, is what splices keep our side of its public channels near. RebalanceFee is the most that one may cost.
	Balance, RebalanceFee ln.Sat
}

// Peers is the table. It never changes while a node runs, so any goroutine may read it. A nil one names nobody.
type Peers map[ln.NodeID]Peer

// Has reports whether a peer is named.
func (p Peers) Has(id ln.NodeID) bool {
	_, has := p[id]
	return has
}

// Routes reports whether a peer is a routing peer.
func (p Peers) Routes(id ln.NodeID) bool { return p[id].Routing }

// IDs lists the peers in the order of their ids.
func (p Peers) IDs() []ln.NodeID {
	return slices.SortedFunc(maps.Keys(p), func(a, b ln.NodeID) int { return bytes.Compare(a[:], b[:]) })
}

// Routing lists the routing peers in the order of their ids.
func (p Peers) Routing() []ln.NodeID {
	return slices.DeleteFunc(p.IDs(), func(id ln.NodeID) bool { return !p.Routes(id) })
}
