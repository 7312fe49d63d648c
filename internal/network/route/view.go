package route

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
)

// view is the graph as one payment sees it: with its hints, its parts and its failures. A node that those touch is copied first,
// so the shared graph never changes.
type view struct {
	graph  *Graph
	now    seconds
	payee  ln.NodeID
	hinted map[ln.NodeID]nodeIndex // the nodes that the graph lacks, numbered after its own
	copies map[nodeIndex]*node
	arena  []edge // memory for the copies' edges
	barred []Path
	peers  []nodeIndex // those at which a path can begin
}

// open begins a view, in the memory of the last one.
func (v *view) open(g *Graph, q *Query, now seconds) {
	*v = view{graph: g, now: now, payee: q.Payee, hinted: map[ln.NodeID]nodeIndex{}, copies: map[nodeIndex]*node{}, arena: v.arena[:0], peers: g.peers}
	v.addDirect(q.Direct)
	for i, hint := range q.Hints {
		limits := HTLCLimits{Max: ln.MaxMoney.Msat()}
		if i < len(q.HintLimits) {
			limits = q.HintLimits[i]
		}
		v.addHint(hint, limits)
	}
	for _, part := range q.InFlight {
		v.addInFlight(part)
	}
	for _, failure := range q.Failed {
		v.addFailure(failure)
	}
}

func (v *view) size() int { return len(v.graph.nodes) + len(v.hinted) }

func (v *view) find(id ln.NodeID) (nodeIndex, bool) {
	if n, public := v.graph.index[id]; public {
		return n, true
	}
	n, hinted := v.hinted[id]
	return n, hinted
}

func (v *view) intern(id ln.NodeID) nodeIndex {
	n, known := v.find(id)
	if !known {
		n = nodeIndex(v.size())
		v.hinted[id], v.copies[n] = n, &node{id: id}
	}
	return n
}

// node returns a node for reading.
func (v *view) node(i nodeIndex) *node {
	if n := v.copies[i]; n != nil {
		return n
	}
	return &v.graph.nodes[i]
}

// writable returns the payment's own copy of a node.
func (v *view) writable(i nodeIndex) *node {
	if v.copies[i] == nil {
		n := v.graph.nodes[i]
		start := len(v.arena)
		v.arena = append(v.arena, n.in...)
		n.in, n.own = slices.Clip(v.arena[start:]), slices.Clone(n.own)
		v.copies[i] = &n
	}
	return v.copies[i]
}

// edges returns the payment's own copy of a leg's edge. For our own hop those are all our channels to the peer.
func (v *view) edges(l leg) []edge {
	to, known := v.find(l.to)
	if !known {
		return nil
	}
	end := v.writable(to)
	if l.hop == OwnHop {
		return end.own
	}
	from, _ := v.find(l.from)
	if at, found := end.position(from, l.channel); found {
		return end.in[at : at+1]
	}
	return nil
}

func (v *view) addDirect(rooms []ln.Msat) {
	if len(rooms) == 0 {
		return
	}
	if payee := v.intern(v.payee); !slices.Contains(v.peers, payee) {
		v.peers = append(slices.Clip(v.peers), payee)
		end := v.writable(payee)
		for _, room := range rooms {
			end.own = append(end.own, ownEdge(room))
		}
	}
}

// addHint believes that a hinted channel can carry the payment. If the channel is public, its signed terms stand.
func (v *view) addHint(hint []ln.Hop, limits HTLCLimits) {
	to := v.intern(v.payee)
	for _, hop := range slices.Backward(hint) {
		from := v.intern(hop.Node)
		if at, public := v.node(to).position(from, hop.Channel); !public && from != self && to != self {
			e := edge{from: from, channel: hop.Channel, minHTLC: limits.Min, maxHTLC: limits.Max, liquidity: knownLiquidity(ln.MaxMoney.Msat())}
			e.setPolicy(hop.Policy)
			end := v.writable(to)
			end.in = slices.Insert(end.in, at, e)
		}
		to = from
	}
}

// addInFlight takes an open part from its channels' capacity. It leaves their upper bounds and our own room, which may
// have been measured with the part already in them: counting it twice could rule out the only route.
func (v *view) addInFlight(part Path) {
	for l := range part.legs(v.payee) {
		if edges := v.edges(l); l.hop != OwnHop && len(edges) > 0 {
			e := &edges[0]
			e.liquidity = e.at(v.now)
			e.low = max(0, e.low-l.amount)
			e.limit(e.capacity - l.amount)
		}
	}
}

func (v *view) addFailure(r Result) {
	if r.Kind == Unreadable {
		v.barred = append(v.barred, r.Path)
	}
	for l := range r.Path.legs(v.payee) {
		if l.hop != r.Hop && r.Kind != Unreadable {
			continue
		}
		if from, known := v.find(l.from); known && r.Kind == NodeDown {
			v.writable(from).barred = true
		}
		edges := v.edges(l)
		for i := range edges {
			edges[i].fail(r, l.amount, v.now)
		}
	}
}

// fail keeps a payment from failing on an edge in the same way again.
func (e *edge) fail(r Result, amount ln.Msat, now seconds) {
	e.liquidity = e.at(now)
	switch r.Kind {
	case Arrived, Paid:
	case NoLiquidity:
		e.refused(amount)
		e.limit(amount - 1 - amount/100) // The same part with slightly lower fees would fail too.
	case Unreadable:
		e.reliability /= 2
	case NewPolicy:
		if r.Policy != nil && r.Hop != OwnHop && *r.Policy != r.Path.Hops[r.Hop].Policy {
			e.setPolicy(*r.Policy)
		} else {
			e.maxHTLC = 0
		}
	case ChannelDown, NodeDown:
		e.maxHTLC = 0
	}
}

// reserve takes a planned part from the channels that it will use.
func (v *view) reserve(c *candidate) {
	for l := range c.legs(v.payee) {
		e := &v.edges(l)[c.edgeOf(l)]
		e.liquidity = e.at(v.now)
		e.spent(l.amount)
		e.limit(e.capacity - l.amount)
	}
}

func (v *view) isBarred(p Path) bool {
	return slices.ContainsFunc(v.barred, func(barred Path) bool {
		return slices.EqualFunc(barred.Hops, p.Hops, func(a, b ln.Hop) bool { return a.Node == b.Node && a.Channel == b.Channel })
	})
}

// room returns what the roomiest of our channels can send, and what all of them can.
func (v *view) room() (largest, total ln.Msat) {
	for _, peer := range v.peers {
		own := v.node(peer).own
		for i := range own {
			room := min(own[i].capacity, own[i].maxHTLC)
			largest, total = max(largest, room), min(total+room, ln.MaxMoney.Msat())
		}
	}
	return largest, total
}
