// Package owngossip holds a node's own gossip to BOLT 7, for the test rig and the simulator.
package owngossip

import (
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
)

// Log is all that one node has announced, in order.
type Log []lnwire.Message

// Add returns an error unless each message is well signed, and an update follows its announcement and is dated after the last.
// That does not count if it is too far ahead of now, the true time, for anybody to hold it.
func (l *Log) Add(node ln.NodeID, now time.Time, messages ...lnwire.Message) (err error) {
	for _, m := range messages {
		if !l.allows(node, now, m) {
			err = fmt.Errorf("other nodes would drop its %v: %+v", m.Type(), m)
		}
		*l = append(*l, m)
	}
	return err
}

func (l Log) allows(node ln.NodeID, now time.Time, message lnwire.Message) bool {
	switch m := message.(type) {
	case *lnwire.ChannelAnnouncement:
		signed := func(i int) bool {
			return curve.Verify(m.Nodes[i], m.SigHash(), m.NodeSignatures[i]) && curve.Verify(m.FundingKeys[i], m.SigHash(), m.FundingSignatures[i])
		}
		return signed(0) && signed(1) && string(m.Nodes[0][:]) < string(m.Nodes[1][:])
	case *lnwire.ChannelUpdate:
		announced := slices.ContainsFunc(l, func(earlier lnwire.Message) bool {
			a, ok := earlier.(*lnwire.ChannelAnnouncement)
			return ok && a.ShortID == m.ShortID && a.Nodes[m.ChannelFlags&lnwire.UpdateFromSecondNode] == node
		})
		last := l.Update(m.ShortID)
		return announced && curve.Verify(node, m.SigHash(), m.Signature) && m.MessageFlags&lnwire.UpdateDontForward == 0 &&
			(last == nil || last.Timestamp < m.Timestamp || last.Signature == m.Signature || lnwire.Postdated(last.Timestamp, now))
	case *lnwire.NodeAnnouncement:
		return curve.Verify(node, m.SigHash(), m.Signature)
	}
	return false
}

// Update returns the latest channel_update that the node has given the network for a channel, or nil.
func (l Log) Update(id ln.ShortID) *lnwire.ChannelUpdate {
	for _, m := range slices.Backward(l) {
		if u, ok := m.(*lnwire.ChannelUpdate); ok && u.ShortID == id {
			return u
		}
	}
	return nil
}

// Forget drops the updates, from a position on, of the channels with one peer. It is for a node that has lost its record
// of them. Its next update must still be dated after those that it has kept.
func (l *Log) Forget(from int, peer ln.NodeID) {
	shared := map[ln.ShortID]bool{}
	for _, m := range *l {
		if a, ok := m.(*lnwire.ChannelAnnouncement); ok && slices.Contains(a.Nodes[:], peer) {
			shared[a.ShortID] = true
		}
	}
	kept := slices.DeleteFunc((*l)[from:], func(m lnwire.Message) bool {
		u, ok := m.(*lnwire.ChannelUpdate)
		return ok && shared[u.ShortID]
	})
	*l = (*l)[:from+len(kept)]
}
