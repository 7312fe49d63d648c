package route

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"harborlane.example/spliced/internal/base/ln"
)

// Direction is one end's offer to forward over a channel.
type Direction struct {
	Channel          ln.ShortID
	From, To         ln.NodeID
	Capacity         ln.Sat
	Policy           ln.Policy
	MinHTLC, MaxHTLC ln.Msat
}

// Graph holds the usable directions of public channels, our own first hops, and what payments have shown of both.
// It is safe for concurrent use, and searches run in parallel.
type Graph struct {
	mu     sync.RWMutex
	index  map[ln.NodeID]nodeIndex
	nodes  []node
	vacant []nodeIndex
	peers  []nodeIndex // the nodes that have own edges
}

type nodeIndex int32

// self is our own node.
const self nodeIndex = 0

// node keeps the edges that end at it, because a search goes from the payee back.
type node struct {
	in     []edge // sorted by channel
	own    []edge // our channels to it
	id     ln.NodeID
	barred bool
	// relaysMessages says that it forwards onion messages.
	relaysMessages bool
	outgoing       int32 // how many edges start at it
}

// edge holds no pointer, so the collector does not scan the graph.
type edge struct {
	from             nodeIndex
	baseFee, feePPM  uint32
	delta            uint16
	minHTLC, maxHTLC ln.Msat
	liquidity
	channel ln.ShortID
}

func (e *edge) policy() ln.Policy {
	return ln.Policy{BaseFee: ln.Msat(e.baseFee), FeePPM: e.feePPM, ExpiryDelta: e.delta}
}

// setPolicy closes the edge if the base fee is one that no channel_update can state.
func (e *edge) setPolicy(p ln.Policy) {
	e.baseFee, e.feePPM, e.delta = uint32(p.BaseFee), p.FeePPM, p.ExpiryDelta
	if p.BaseFee < 0 || p.BaseFee > math.MaxUint32 {
		e.maxHTLC = 0
	}
}

// position returns where the edge from a node over a channel is in n.in, or would be.
func (n *node) position(from nodeIndex, channel ln.ShortID) (at int, found bool) {
	return slices.BinarySearchFunc(n.in, channel, func(e edge, channel ln.ShortID) int {
		return cmp.Or(cmp.Compare(e.channel, channel), cmp.Compare(e.from, from))
	})
}

// NewGraph returns an empty graph for payments from a node.
func NewGraph(us ln.NodeID) *Graph {
	return &Graph{index: map[ln.NodeID]nodeIndex{us: self}, nodes: []node{{id: us}}}
}

// AddChannel sets both directions of a channel, with no limit on an HTLC but the capacity.
func (g *Graph) AddChannel(channel ln.ShortID, a, b ln.NodeID, capacity ln.Sat, fromA, fromB ln.Policy) {
	g.Set(Direction{Channel: channel, From: a, To: b, Capacity: capacity, Policy: fromA, MaxHTLC: capacity.Msat()})
	g.Set(Direction{Channel: channel, From: b, To: a, Capacity: capacity, Policy: fromB, MaxHTLC: capacity.Msat()})
}

// Set adds a direction, or changes its terms and keeps what has been learned of it. It ignores our own channels, which SetRoom describes.
func (g *Graph) Set(d Direction) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if us := g.nodes[self].id; d.From == us || d.To == us || d.From == d.To {
		return
	}
	from, to := g.intern(d.From), g.intern(d.To)
	end := &g.nodes[to]
	at, found := end.position(from, d.Channel)
	if !found {
		end.in = slices.Insert(end.in, at, edge{from: from, channel: d.Channel, liquidity: unknownLiquidity(d.Capacity.Msat())})
		g.nodes[from].outgoing++
	}
	e := &end.in[at]
	e.minHTLC, e.maxHTLC = d.MinHTLC, d.MaxHTLC
	e.setPolicy(d.Policy)
}

// Remove forgets a direction, if it is there.
func (g *Graph) Remove(channel ln.ShortID, fromID, toID ln.NodeID) {
	g.mu.Lock()
	defer g.mu.Unlock()
	from, to := g.index[fromID], g.index[toID] // An unknown node gives self, which has no such edge.
	end := &g.nodes[to]
	if at, found := end.position(from, channel); found {
		end.in = slices.Delete(end.in, at, at+1)
		g.nodes[from].outgoing--
		g.release(from)
		g.release(to)
	}
}

// Bar says whether a node requires a feature that we lack. Such a node can be paid, but no path goes through it.
func (g *Graph) Bar(id ln.NodeID, barred bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	n := g.intern(id)
	g.nodes[n].barred = barred
	g.release(n)
}

// SetRoom says how much each of our channels to a peer can send now. Paths begin only at peers that have been given room.
func (g *Graph) SetRoom(peer ln.NodeID, room ...ln.Msat) {
	if len(room) == 0 { // A search that reaches this peer must still know that a path could begin there.
		room = []ln.Msat{0}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	n := g.intern(peer)
	former := g.nodes[n].own
	own := make([]edge, len(room))
	for i, amount := range room {
		own[i] = ownEdge(amount)
		if len(former) > 0 {
			own[i].reliability, own[i].learnedAt = former[0].reliability, former[0].learnedAt
		}
	}
	g.nodes[n].own = own
	if len(former) == 0 {
		g.peers = append(g.peers, n)
	}
}

func ownEdge(room ln.Msat) edge {
	return edge{from: self, maxHTLC: room, liquidity: knownLiquidity(room)}
}

func (g *Graph) intern(id ln.NodeID) nodeIndex {
	n, known := g.index[id]
	if known {
		return n
	}
	if last := len(g.vacant) - 1; last >= 0 {
		n, g.vacant = g.vacant[last], g.vacant[:last]
	} else {
		n, g.nodes = nodeIndex(len(g.nodes)), append(g.nodes, node{})
	}
	g.index[id], g.nodes[n] = n, node{id: id}
	return n
}

// release frees a node's place once nothing refers to it.
func (g *Graph) release(i nodeIndex) {
	if n := &g.nodes[i]; i != self && len(n.in) == 0 && len(n.own) == 0 && n.outgoing == 0 && !n.barred && !n.relaysMessages {
		delete(g.index, n.id)
		*n = node{}
		g.vacant = append(g.vacant, i)
	}
}
