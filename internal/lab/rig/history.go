package rig

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/groupkit/forwards"
)

// History collects the forwards that a hub's shards commit, as a machine's archive does.
type History struct {
	Forwards []forwards.Forward
	world    *World
}

// KeepHistory begins to watch a hub's present groups.
func KeepHistory(hub *Node) *History {
	h := &History{world: hub.world}
	for _, g := range hub.Groups {
		h.Watch(g)
	}
	return h
}

// Watch adds a group, and fails the test if its batches ever leave a gap or overlap.
func (h *History) Watch(g *grouptest.Group) {
	var head forwards.Stamp
	g.OnWrite = func(key string, value []byte) {
		if key == keyspace.LatestForwards {
			b := codec.Stored[forwards.Batch](value)
			h.world.Must(b.After == head && b.Through > head, "each batch of forwards follows the last", head, b.Span)
			head, h.Forwards = b.Through, append(h.Forwards, b.Forwards...)
		}
	}
}
