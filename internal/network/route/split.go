package route

import (
	"slices"
	"sort"
	"sync"
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

// maxRuns bounds the runs of Dijkstra's algorithm for one query, whatever its hints and failures.
const maxRuns = 128

var searches = sync.Pool{New: func() any { return new(search) }}

// Find returns paths that deliver q.Amount within q's limits, or ErrNoRoute. That is an ErrNoRoom if more room
// in our own channels might have given a route.
func (g *Graph) Find(q *Query, now time.Time) ([]Path, error) {
	if q.Amount <= 0 || q.Amount > ln.MaxMoney.Msat() || q.FeeLimit < 0 {
		return nil, ErrNoRoute
	}
	s := searches.Get().(*search)
	defer searches.Put(s)
	g.mu.RLock()
	defer g.mu.RUnlock()
	s.open(g, q, secondsOf(now))
	if _, total := s.room(); total < q.Amount {
		return nil, ErrNoRoom
	}
	s.runsLeft, s.shortOfRoom, s.leastPart = maxRuns, false, MinPart
	if len(q.InFlight) > 0 {
		s.leastPart = minRest
	}
	all, parts := limits{amount: q.Amount, fee: min(q.FeeLimit, ln.MaxMoney.Msat()), delta: q.MaxDelta}, min(max(q.MaxParts, 1), MaxParts)
	paths := s.plan(all, parts, false)
	if paths == nil && parts > 1 && q.Amount >= 2*s.leastPart { // Base fees and unequal routes cost a part more than its share.
		s.open(g, q, secondsOf(now))
		paths = s.plan(all, parts, true)
	}
	if paths == nil && parts > 1 && s.shortOfRoom && !q.Negotiable {
		s.open(g, q, secondsOf(now))
		paths = s.fillOwn(all, parts)
	}
	switch {
	case paths != nil:
		return paths, nil
	case s.shortOfRoom:
		return nil, ErrNoRoom
	}
	return nil, ErrNoRoute
}

// limits describes what is to be delivered, and at what price at most.
type limits struct {
	amount, fee ln.Msat
	delta       uint32
}

// plan takes the part with the highest expected delivery, again and again. If that leads nowhere, it returns the last
// plan that it saw complete, however unlikely that one is to succeed.
func (s *search) plan(left limits, parts int, lavish bool) (complete []Path) {
	var planned []Path
	for ; left.amount > 0; parts-- {
		whole, best := s.nextPart(left, parts, lavish)
		if whole != nil {
			complete = append(slices.Clone(planned), whole.Path)
		}
		if best == whole {
			break
		}
		s.reserve(best)
		planned = append(planned, best.Path)
		left.amount, left.fee = left.amount-best.Amount, left.fee-best.Fee()
	}
	return complete
}

// fillOwn is plan for a fee limit or a room that no halves fit. Each part but the last empties our channel to the cheapest route.
func (s *search) fillOwn(left limits, parts int) (planned []Path) {
	payee, known := s.find(s.payee)
	for ; known && payee != self && parts > 1 && left.amount >= 2*MinPart; parts-- {
		s.limits = limits{amount: max(MinPart, left.amount/ln.Msat(parts)), fee: left.fee, delta: left.delta}
		c := s.run(payee, prices{failure: 1})
		if c == nil || !s.grow(c, left.amount-MinPart) || c.Fee() > left.fee || s.isBarred(c.Path) {
			return nil
		}
		s.reserve(c)
		planned = append(planned, c.Path)
		left.amount, left.fee = left.amount-c.Amount, left.fee-c.Fee()
		if last := s.bestPath(left); last != nil {
			return append(planned, last.Path)
		}
	}
	return nil
}

// grow raises a part to what our channel can send, up to most. It reports whether the other channels may carry that.
func (s *search) grow(c *candidate, most ln.Msat) bool {
	fits := func(amount ln.Msat, onlyOurs bool) bool {
		for l := range (Path{Hops: c.Hops, Amount: amount}).legs(s.payee) {
			e := &s.edges(l)[c.edgeOf(l)]
			if l.amount < amount || (l.hop == OwnHop || !onlyOurs) && l.amount > min(e.capacity, e.maxHTLC) {
				return false
			}
		}
		return true
	}
	c.Amount += ln.Msat(sort.Search(int(max(0, most-c.Amount)), func(more int) bool { return !fits(c.Amount+ln.Msat(more)+1, true) }))
	return fits(c.Amount, false)
}

// nextPart searches for all that is left, then for a half, a quarter and so on, each with its share of the fee limit.
// If it is lavish, each may have all of that.
func (s *search) nextPart(left limits, parts int, lavish bool) (whole, best *candidate) {
	whole = s.bestPath(left)
	best = whole
	for share := ln.Msat(2); share <= ln.Msat(parts) && left.amount/share >= s.leastPart; share *= 2 {
		part := limits{amount: left.amount / share, fee: left.fee / share, delta: left.delta}
		if lavish {
			part.fee = left.fee
		}
		if best.expected() >= float64(part.amount) {
			break
		}
		if c := s.bestPath(part); c.expected() > best.expected() {
			best = c
		}
	}
	return whole, best
}

// bestPath returns nil if it finds no path. If the best is barred, it tries without each of that path's channels in turn.
func (s *search) bestPath(l limits) *candidate {
	first := s.pathWithin(l)
	if first == nil || !s.isBarred(first.Path) {
		return first
	}
	var best *candidate
	for without := range first.legs(s.payee) {
		edges := s.edges(without)
		saved := slices.Clone(edges)
		for i := range edges {
			edges[i].maxHTLC = 0
		}
		if c := s.pathWithin(l); c != nil && !s.isBarred(c.Path) && (best == nil || c.cost < best.cost) {
			best = c
		}
		copy(edges, saved)
	}
	return best
}
