package control

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/protocol/letters"
)

// announceNode signs a new node_announcement if the node no longer matches the last, or anew is set. It runs at a leader's
// start and at each block. One group signs them all, so that their timestamps only rise.
func (c *control) announceNode(anew bool) {
	if c.Describe == nil {
		return
	}
	m := c.Describe()
	if m == nil {
		return
	}
	m.Node = c.Ring.NodeID()
	key := []byte(keyspace.NodeAnnouncement)
	if stored := c.env.Get(key); stored != nil {
		last := codec.Stored[letters.NodeAnnounced](stored).Message()
		m.Timestamp = last.Timestamp
		if !anew && m.SigHash() == last.SigHash() && !lnwire.Postdated(last.Timestamp, c.env.Now()) {
			return
		}
	}
	m.Timestamp = lnwire.NextTimestamp(m.Timestamp, c.env.Now())
	c.env.Curve().Sign(c.Ring.NodeKey(), m.SigHash(), &m.Signature)
	c.env.Curve().Wait()
	letter := &letters.NodeAnnounced{Encoded: lnwire.Encode(nil, m)}
	c.env.Put(key, codec.Marshal(letter))
	for _, shard := range c.slots.Owners() {
		c.tellGroup(shard, letter)
	}
}
