package rig

import (
	"crypto/sha256"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/network/named"
)

// IDOf returns the id that a node of that name will have.
func IDOf(name string) ln.NodeID { return keys.NewRing(sha256.Sum256([]byte(name))).NodeID() }

// Routing names nodes as routing peers, with the default trust.
func Routing(names ...string) named.Peers {
	peers := named.Peers{}
	for _, name := range names {
		peers[IDOf(name)] = named.Peer{Routing: true, Risk: named.DefaultRisk}
	}
	return peers
}

func (n *Node) describe() *lnwire.NodeAnnouncement {
	if len(n.Named.Routing()) == 0 {
		return nil
	}
	alias, _ := lnwire.NewNodeAlias(n.Name)
	return &lnwire.NodeAnnouncement{Features: n.Features, Alias: alias}
}

func (n *Node) announce(messages ...lnwire.Message) {
	if err := n.Gossip.Add(n.ID, n.world.Now(), messages...); err != nil {
		n.world.T.Errorf("%s: %v", n.Name, err)
	}
}
