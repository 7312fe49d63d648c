package route

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
)

// SetRelaysMessages says whether a node has announced that it forwards onion messages.
func (g *Graph) SetRelaysMessages(id ln.NodeID, relays bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	n := g.intern(id)
	g.nodes[n].relaysMessages = relays
	g.release(n)
}

// MessageRoutes returns, for each peer that has been given room, the shortest route for an onion message from it to a node.
// A route has both its ends. The shortest comes first, but a peer with no room may be offline, and comes last.
func (g *Graph) MessageRoutes(to ln.NodeID) (routes [][]ln.NodeID) {
	g.mu.RLock()
	defer g.mu.RUnlock()
	target, known := g.index[to]
	if !known || target == self {
		return nil
	}
	// next is each node's step toward the target, and self for one that has not been reached.
	next := make([]nodeIndex, len(g.nodes))
	next[target] = target
	var reached []nodeIndex
	for queue := []nodeIndex{target}; len(queue) > 0 && len(reached) < len(g.peers); queue = queue[1:] {
		at := &g.nodes[queue[0]]
		if len(at.own) > 0 {
			reached = append(reached, queue[0])
		}
		for i := range at.in {
			if from := at.in[i].from; next[from] == self && g.nodes[from].relaysMessages {
				next[from], queue = queue[0], append(queue, from)
			}
		}
	}
	idle := func(peer nodeIndex) int {
		if slices.ContainsFunc(g.nodes[peer].own, func(e edge) bool { return e.maxHTLC > 0 }) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(reached, func(a, b nodeIndex) int { return cmp.Compare(idle(a), idle(b)) })
	for _, at := range reached {
		route := []ln.NodeID{g.nodes[at].id}
		for ; at != target; at = next[at] {
			route = append(route, g.nodes[next[at]].id)
		}
		if len(route) < MaxHops {
			routes = append(routes, route)
		}
	}
	return routes
}
