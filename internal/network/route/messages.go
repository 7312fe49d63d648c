package route

import (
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

// maxMessageRoutes is how many routes MessageRoutes looks for.
const maxMessageRoutes = 3

// MessageRoutes returns some routes for an onion message from one of our peers to a node. A route has both its ends. The first
// is the shortest, and each other goes round the nodes of those before it as far as it can, since any of them may be dead.
// A peer with no room may be offline, and is used only for the last.
func (g *Graph) MessageRoutes(to ln.NodeID) (routes [][]ln.NodeID) {
	g.mu.RLock()
	defer g.mu.RUnlock()
	target, known := g.index[to]
	if !known || target == self {
		return nil
	}
	s := messageSearch{Graph: g, target: target, next: make([]nodeIndex, len(g.nodes)), used: map[nodeIndex]bool{}}
	for _, idle := range []bool{false, true} {
		for len(routes) < maxMessageRoutes {
			route := s.find(idle, routes)
			if route == nil {
				break
			}
			routes = append(routes, route)
		}
	}
	return routes
}

// messageSearch goes breadth first from the target.
type messageSearch struct {
	*Graph
	target nodeIndex
	// next is each node's step toward the target, and self for one that has not been reached.
	next []nodeIndex
	// used has the nodes of the routes so far.
	used map[nodeIndex]bool
}

// find returns a route that is not known yet, from a peer that has room or from an idle one, or nil. It goes on from a
// node that has been used only once it has gone on from all the others that it has reached.
func (s *messageSearch) find(idle bool, known [][]ln.NodeID) []ln.NodeID {
	clear(s.next)
	s.next[s.target] = s.target
	var later []nodeIndex
	unseen := 0
	for _, peer := range s.peers {
		if s.isStart(peer, idle) {
			unseen++
		}
	}
	for queue := []nodeIndex{s.target}; len(queue) > 0 && unseen > 0; {
		at := queue[0]
		if queue = queue[1:]; s.isStart(at, idle) {
			unseen--
			if route := s.routeFrom(at); len(route) < MaxHops && !slices.ContainsFunc(known, func(r []ln.NodeID) bool { return slices.Equal(r, route) }) {
				for ; at != s.target; at = s.next[at] {
					s.used[at] = true
				}
				return route
			}
		}
		for i := range s.nodes[at].in {
			if from := s.nodes[at].in[i].from; s.next[from] != self || !s.nodes[from].relaysMessages {
				continue
			} else if s.next[from] = at; s.used[from] {
				later = append(later, from)
			} else {
				queue = append(queue, from)
			}
		}
		if len(queue) == 0 {
			queue, later = later, nil
		}
	}
	return nil
}

func (s *messageSearch) isStart(n nodeIndex, idle bool) bool {
	own := s.nodes[n].own
	return len(own) > 0 && idle != slices.ContainsFunc(own, func(e edge) bool { return e.maxHTLC > 0 })
}

func (s *messageSearch) routeFrom(at nodeIndex) []ln.NodeID {
	route := []ln.NodeID{s.nodes[at].id}
	for ; at != s.target; at = s.next[at] {
		route = append(route, s.nodes[s.next[at]].id)
	}
	return route
}
