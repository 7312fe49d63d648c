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

func (py *Payer) hasWaited(pt *part) bool {
	return !pt.began.IsZero() && py.env.Now().Sub(pt.began) > passesWithin
}

// awaitOthers follows a part that a blinded path has failed after a wait. If the payee is asleep the others are about to fail too,
// each after a delay of its own, and a part that took one of their paths meanwhile would wait again.
func (py *Payer) awaitOthers(p *payment, pt *part, s Setback) {
	if s.failure.Code == onion.InvalidBlinding && py.hasWaited(pt) && p.has(open) {
		p.resumeAt, py.waiting = py.env.Now().Add(passesWithin), append(py.waiting, p)
	}
}

// isRecalled reports whether a payee has given a part back so that it may join the others, which wait at its hub to buy room.
// A wait is not repeated, and the payee is believed only for as many parts as a payment can have.
func (py *Payer) isRecalled(p *payment, pt *part, s Setback) bool {
	return s.kind == route.Arrived && s.failure.Cause == onion.CauseRecalled && !py.hasWaited(pt) && p.has(open) && p.recalled < route.MaxParts
}

// passes reports whether a part's setback may be over in seconds. None does once a part has waited in vain.
func (py *Payer) passes(p *payment, pt *part, s Setback) bool {
	switch p.waited = p.waited || py.hasWaited(pt); {
	case s.Terms != nil || p.waited:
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
