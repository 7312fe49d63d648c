// Package graphtest signs gossip for invented nodes.
package graphtest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
)

// Chain is the chain that all the gossip is for.
var Chain = *chaincfg.RegressionNetParams.GenesisHash

// Node is an invented node. It uses its one key for its fundings too.
type Node struct {
	Key curve.Scalar
	ID  ln.NodeID
}

// NewNode returns the same node for the same number.
func NewNode(number int) Node {
	key := sha256.Sum256(fmt.Append(nil, "graphtest ", number))
	return Node{key, curve.Public(key)}
}

func (n Node) sign(hash [32]byte) curve.Signature {
	signature, _ := curve.SignRecoverable(n.Key, hash, curve.Scalar{})
	return signature
}

// Announcement has no address, so nobody can dial one.
func (n Node) Announcement(at time.Time, alias string, required ...lnwire.Feature) *lnwire.NodeAnnouncement {
	m := &lnwire.NodeAnnouncement{Node: n.ID, Timestamp: uint32(at.Unix()), Features: lnwire.Features(nil).Offer(lnwire.VarOnion).Require(required...)}
	copy(m.Alias[:], alias)
	m.Signature = n.sign(m.SigHash())
	return m
}

// Channel is an invented channel.
type Channel struct {
	ID ln.ShortID
	// Ends has the lesser node id first.
	Ends     [2]Node
	Capacity ln.Sat
}

// NewChannel leaves the ID to whoever funds it.
func NewChannel(a, b Node, capacity ln.Sat) Channel {
	if bytes.Compare(a.ID[:], b.ID[:]) > 0 {
		a, b = b, a
	}
	return Channel{Ends: [2]Node{a, b}, Capacity: capacity}
}

// Script is its funding output's.
func (c Channel) Script() []byte { return bolt3.FundingOutput(c.Ends[0].ID, c.Ends[1].ID) }

// Announcement is signed by both ends.
func (c Channel) Announcement() *lnwire.ChannelAnnouncement {
	ids := [2]ln.NodeID{c.Ends[0].ID, c.Ends[1].ID}
	m := &lnwire.ChannelAnnouncement{Chain: Chain, ShortID: c.ID, Nodes: ids, FundingKeys: ids}
	m.NodeSignatures = [2]curve.Signature{c.Ends[0].sign(m.SigHash()), c.Ends[1].sign(m.SigHash())}
	m.FundingSignatures = m.NodeSignatures
	return m
}

// Update states one end's fee. The changes are made before it is signed.
func (c Channel) Update(end int, at time.Time, feePPM uint32, changes ...func(*lnwire.ChannelUpdate)) *lnwire.ChannelUpdate {
	m := &lnwire.ChannelUpdate{
		Chain: Chain, ShortID: c.ID, Timestamp: uint32(at.Unix()), MessageFlags: lnwire.UpdateMustBeOne, ChannelFlags: uint8(end),
		Policy: ln.Policy{FeePPM: feePPM, ExpiryDelta: 40}, HTLCMinimum: 1, HTLCMaximum: uint64(c.Capacity.Msat()),
	}
	for _, change := range changes {
		change(m)
	}
	m.Signature = c.Ends[end].sign(m.SigHash())
	return m
}

// Gossip is its announcement, both updates with a fee of 100 ppm, and both nodes' announcements.
func (c Channel) Gossip(at time.Time) []lnwire.Message {
	return []lnwire.Message{
		c.Announcement(), c.Update(0, at, 100), c.Update(1, at, 100), c.Ends[0].Announcement(at, "invented"), c.Ends[1].Announcement(at, "invented"),
	}
}
