package node

import (
	"slices"
	"sync"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
)

// heirs is what the peers of each shard are told, whenever it leads here, of who would take it over.
type heirs struct {
	mu      sync.Mutex
	byShard map[group.Index]*lnwire.Heirs
}

func (n *Node) heirsOf(id ln.NodeID) *lnwire.Heirs {
	n.heirs.mu.Lock()
	defer n.heirs.mu.Unlock()
	return n.heirs.byShard[n.shardOf(id[:])]
}

func (n *Node) reviewHeirs() {
	if n.heirs.update(n) {
		n.peers.Readvertise()
	}
}

func (h *heirs) update(n *Node) (changed bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.byShard == nil {
		h.byShard = map[group.Index]*lnwire.Heirs{}
	}
	members := n.members()
	var addrs []string
	for _, shard := range n.slots().Owners() {
		machines, cutOff := n.cfg.Host.Heirs(n.groupID(shard))
		addrs = addrs[:0]
		for _, machine := range machines {
			if machine < len(members) && members[machine].Peer != "" {
				addrs = append(addrs, members[machine].Peer)
			}
		}
		if old := h.byShard[shard]; len(addrs) > 0 && (old == nil || old.CutOff != cutOff || !slices.Equal(old.Addrs, addrs)) {
			h.byShard[shard], changed = &lnwire.Heirs{CutOff: cutOff, Addrs: slices.Clone(addrs)}, true
		}
	}
	return changed
}

func (n *Node) moved(id ln.NodeID) <-chan struct{} {
	return n.cfg.Host.Moved(n.groupID(n.shardOf(id[:])))
}
