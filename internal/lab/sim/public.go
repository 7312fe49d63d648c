package sim

import (
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/named"
)

// routes reports whether a peer and the hub are each other's routing peers.
func (n *node) routes() bool { return n.corner.public && slices.Index(n.nodes, n)%2 == 1 }

func (n *node) nameRoutingPeers(table named.Peers) {
	if n.routes() {
		table[n.hub.ring.NodeID()] = named.Peer{Routing: true}
	}
	for _, peer := range n.peers() {
		if n == n.hub && peer.routes() {
			table[peer.ring.NodeID()] = named.Peer{Routing: true}
		}
	}
}

// checkGossip excuses a node that has lost flushed writes, since that repeats an older update.
func (n *node) checkGossip(messages ...lnwire.Message) {
	if err := n.gossip.Add(n.ring.NodeID(), epoch.Add(n.now), messages...); err != nil && n.sound() {
		n.fail("%v: %v", n, err)
	}
}

// forgetUpdates excuses the hub from the updates that a shard has given out since the state to which it is taken back.
// Their dates are lost with them, so its clock alone dates the next. See docs/known-issues.md.
func (w *world) forgetUpdates(index group.Index, from int) {
	for _, peer := range w.peers() {
		if w.hub.shardOfPeer(peer) == index {
			w.hub.gossip.Forget(from, peer.ring.NodeID())
		}
	}
}

func (w *world) awaitAnnouncements() {
	if !w.corner.public {
		return
	}
	w.await(convergeWithin, "every public channel must be announced on its present funding", func() string {
		for _, c := range w.live() {
			for _, e := range c.ends {
				if (e.node.routes() || e.other().node.routes()) && !e.announced() {
					return fmt.Sprintf("%v has %+v", e, e.view().Routing)
				}
			}
		}
		return ""
	})
}

func (e *end) announced() bool {
	v := e.view()
	if v == nil || v.Status != op.ChannelOpen {
		return true
	}
	mined, _ := e.chain.Lookup(v.Funding.Hash)
	index := e.chain.Block(mined.Height).Tx(v.Funding.Hash).Index
	e.count("looks at a public channel")
	return v.Routing.Announced == ln.NewShortID(uint32(mined.Height), uint32(index), uint16(v.Funding.Index)) && !v.Routing.Disabled
}
