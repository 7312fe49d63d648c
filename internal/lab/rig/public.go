package rig

import (
	"crypto/sha256"
	"slices"

	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/keys"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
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

// announce holds the node to BOLT 7: its gossip is well signed, and an update follows its announcement and is dated after the last.
func (n *Node) announce(messages ...lnwire.Message) {
	for _, message := range messages {
		if !n.mayAnnounce(message) {
			n.world.T.Errorf("%s has made gossip that others would drop: %+v", n.Name, message)
		}
		n.Gossip = append(n.Gossip, message)
	}
}

func (n *Node) mayAnnounce(message lnwire.Message) bool {
	switch m := message.(type) {
	case *lnwire.ChannelAnnouncement:
		signed := func(i int) bool {
			return curve.Verify(m.Nodes[i], m.SigHash(), m.NodeSignatures[i]) && curve.Verify(m.FundingKeys[i], m.SigHash(), m.FundingSignatures[i])
		}
		return signed(0) && signed(1) && string(m.Nodes[0][:]) < string(m.Nodes[1][:])
	case *lnwire.ChannelUpdate:
		announced := slices.ContainsFunc(n.Gossip, func(earlier lnwire.Message) bool {
			a, ok := earlier.(*lnwire.ChannelAnnouncement)
			return ok && a.ShortID == m.ShortID && a.Nodes[m.ChannelFlags&lnwire.UpdateFromSecondNode] == n.ID
		})
		last := n.Update(m.ShortID)
		return announced && curve.Verify(n.ID, m.SigHash(), m.Signature) && m.MessageFlags&lnwire.UpdateDontForward == 0 &&
			(last == nil || last.Timestamp < m.Timestamp || last.Signature == m.Signature)
	case *lnwire.NodeAnnouncement:
		return curve.Verify(n.ID, m.SigHash(), m.Signature)
	}
	return false
}

// Update returns the latest channel_update that the node has given the network for a channel, or nil.
func (n *Node) Update(id ln.ShortID) *lnwire.ChannelUpdate {
	for _, m := range slices.Backward(n.Gossip) {
		if u, ok := m.(*lnwire.ChannelUpdate); ok && u.ShortID == id {
			return u
		}
	}
	return nil
}
