package route

import (
	"math"

	"harborlane.example/spliced/internal/base/ln"
)

// candidate is a path with what the search thought of it.
type candidate struct {
	Path
	ownEdge      int // which of our channels to the peer it fits
	chance, cost float64
}

func (c *candidate) expected() float64 {
	if c == nil {
		return 0
	}
	return c.chance * float64(c.Amount)
}

// edgeOf returns which of view.edges the candidate uses for a leg.
func (c *candidate) edgeOf(l leg) int {
	if l.hop == OwnHop {
		return c.ownEdge
	}
	return 0
}

// prices turns what a path risks into millisatoshis, to be added to its fee.
type prices struct {
	failure float64 // for each unit of -ln(chance)
	block   float64 // for each block of CLTV delta
}

// hopRisk is added to each hop's -ln(chance), so that of two sure paths the shorter wins.
const hopRisk = 0.02

func usualPrices(amount ln.Msat) prices {
	return prices{failure: 2000 + float64(amount)/500, block: float64(amount) * 15e-9}
}

// minusLog is -ln(p), to within 0.3%. Most chances are near 1, where two terms of a series do. math.Log took a quarter of a search.
func minusLog(p float64) float64 {
	if p < 0.5 {
		return -math.Log(p)
	}
	z := (1 - p) / (1 + p)
	return z * (2 + z*z*(2.0/3))
}

// label is the best way known from a node to the payee.
type label struct {
	amount ln.Msat // what must reach the node
	chance float64
	next   nodeIndex
	edge   int32 // in next's edges
	delta  uint32
	hops   uint8
}

// search is Dijkstra's algorithm from the payee back, with memory that the next search reuses.
type search struct {
	view
	limits limits
	prices prices
	// overFee and overLength say which limits have cut a path short.
	overFee, overLength bool
	// shortOfRoom says that our own channels have cut some path of this query short.
	shortOfRoom bool
	runsLeft    int
	// leastPart is the least that this query splits into.
	leastPart ln.Msat

	costs   []float64 // apart from labels, because most edges are dismissed on this alone
	labels  []label
	touched []nodeIndex
	queue   queue
}

// pathWithin returns nil if it finds no path. A node keeps one label, so the cheapest way to it may hide the only
// one that fits a limit. The search is therefore repeated with prices that favour the limit that was hit.
func (s *search) pathWithin(l limits) *candidate {
	payee, known := s.find(s.payee)
	if !known || payee == self {
		return nil
	}
	if largest, _ := s.room(); largest < l.amount {
		s.shortOfRoom = true
		return nil
	}
	s.limits, s.overFee, s.overLength = l, false, false
	usual := usualPrices(l.amount)
	found := s.run(payee, usual)
	if found == nil && s.overFee {
		found = s.run(payee, prices{failure: usual.failure / 64})
	}
	if found == nil && s.overLength {
		found = s.run(payee, prices{failure: usual.failure, block: float64(l.fee) + usual.failure})
	}
	return found
}

func (s *search) run(payee nodeIndex, p prices) *candidate {
	if s.runsLeft == 0 {
		return nil
	}
	s.runsLeft--
	s.reset()
	s.prices = p
	s.reach(payee, 0, label{amount: s.limits.amount, chance: 1})
	for len(s.queue) > 0 {
		at, cost := s.queue.pop()
		if cost > s.costs[at] {
			continue
		}
		if at == self {
			return s.trace(payee)
		}
		if n := s.node(at); !n.barred || at == payee {
			s.relaxOwn(at, n.own)
			s.relax(at, n.in)
		}
	}
	return nil
}

func (s *search) reset() {
	for _, n := range s.touched {
		s.costs[n] = math.Inf(1)
	}
	for len(s.costs) < s.size() {
		s.costs, s.labels = append(s.costs, math.Inf(1)), append(s.labels, label{})
	}
	s.touched, s.queue = s.touched[:0], s.queue[:0]
}

func (s *search) reach(n nodeIndex, cost float64, l label) {
	s.costs[n], s.labels[n] = cost, l
	s.touched = append(s.touched, n)
	s.queue.push(n, cost)
}

// relaxOwn tries our channels to a peer. They charge nothing, and their balances are known.
func (s *search) relaxOwn(peer nodeIndex, own []edge) {
	for i := range own {
		e, l := &own[i], s.labels[peer]
		if l.amount > e.maxHTLC || l.amount > e.capacity {
			s.shortOfRoom = s.shortOfRoom || l.amount > e.capacity
			continue
		}
		chance := e.chance(0, s.now)
		if cost := s.costs[peer] + s.prices.failure*minusLog(chance); cost < s.costs[self] {
			s.reach(self, cost, label{chance: l.chance * chance, next: peer, edge: int32(i)})
		}
	}
}

func (s *search) relax(to nodeIndex, edges []edge) {
	l := s.labels[to]
	if l.hops+1 >= MaxHops {
		s.overLength = true
		return
	}
	feeLeft := s.limits.fee - (l.amount - s.limits.amount)
	perPPM := float64(l.amount) / 1e6
	base := s.costs[to] + s.prices.failure*hopRisk
	for i := range edges {
		e := &edges[i]
		if l.amount > e.maxHTLC || l.amount > e.capacity || l.amount < e.minHTLC {
			continue
		}
		roughFee := float64(e.baseFee) + perPPM*float64(e.feePPM)
		cost := base + roughFee + s.prices.block*float64(e.delta)
		if cost >= s.costs[e.from] || cost >= s.costs[self] {
			continue
		}
		fee := e.policy().Fee(l.amount)
		if roughFee > float64(feeLeft+2) || fee > feeLeft { // The first test catches a fee that has overflowed.
			s.overFee = true
			continue
		}
		delta := l.delta + uint32(e.delta)
		if delta > s.limits.delta {
			s.overLength = true
			continue
		}
		chance := e.chance(l.amount, s.now)
		cost += s.prices.failure * minusLog(chance)
		if cost < s.costs[e.from] {
			s.reach(e.from, cost, label{amount: l.amount + fee, chance: l.chance * chance, next: to, edge: int32(i), delta: delta, hops: l.hops + 1})
		}
	}
}

func (s *search) trace(payee nodeIndex) *candidate {
	first := s.labels[self]
	c := &candidate{Path: Path{Amount: s.limits.amount}, ownEdge: int(first.edge), chance: first.chance, cost: s.costs[self]}
	for at := first.next; at != payee; at = s.labels[at].next {
		l := s.labels[at]
		e := &s.node(l.next).in[l.edge]
		c.Hops = append(c.Hops, ln.Hop{Node: s.node(at).id, Channel: e.channel, Policy: e.policy()})
	}
	return c
}
