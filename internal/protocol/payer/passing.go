package payer

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/route"
)

// A failure that will pass removes no way and no channel. It only sets one aside, until a backoff ends while other parts wait at
// the payee. So a payment with no such parts fails at once and can be retried, and one with them is completed.

// obstacle is such a failure of a part.
type obstacle struct {
	route Route
	// ours says that it was the route's own Channel that refused.
	ours bool
	// searched is nil unless the route came from the graph.
	searched *route.Result
}

// passesWithin is how soon such a failure comes. A later one has followed a wait, which is not worth repeating.
const passesWithin = 4 * time.Second

// passes reports whether a part's setback may be over in seconds.
func (py *Payer) passes(p *payment, pt *part, s Setback) bool {
	switch {
	case s.Terms != nil || !pt.began.IsZero() && py.env.Now().Sub(pt.began) > passesWithin:
		return false
	case s.failure.Code == onion.InvalidBlinding: // It hides its cause. Where smaller parts may fit, those come first.
		i := indexOf(p.Nearby.Ways, pt.Route)
		return !pt.Searched && i >= 0 && !p.Nearby.Ways[i].Parallel
	}
	return s.Err.Code == op.Paused || s.Err.Code == op.Busy || s.Err.Code == op.PeerOffline
}

func (p *payment) setAside(pt *part, s Setback) {
	o := obstacle{route: pt.Route, ours: s.Hop == route.OwnHop && pt.Route.Channel != 0}
	if pt.Searched {
		o.searched = new(p.resultOf(pt, s))
	}
	p.obstacles = append(p.obstacles, o)
}

// usable is the payment's Nearby without what is set aside.
func (p *payment) usable() *Nearby {
	if len(p.obstacles) == 0 {
		return &p.Nearby
	}
	n := p.Nearby.without(func(w Way) bool {
		return slices.ContainsFunc(p.obstacles, func(o obstacle) bool { return !o.ours && o.route.sameNodes(w.Route) })
	})
	n.Outlets = slices.Clone(n.Outlets)
	for _, o := range p.obstacles {
		if o.ours {
			n.dropOutlet(o.route.Channel)
		}
	}
	return n
}

// avoided lists the failures that a search must go round.
func (p *payment) avoided() []route.Result {
	all := slices.Concat(p.Failed, p.hindered)
	for _, o := range p.obstacles {
		if o.searched != nil {
			all = append(all, *o.searched)
		}
	}
	return all
}
