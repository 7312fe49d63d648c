package payer

import (
	"cmp"
	"errors"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/route"
)

// Search is the event that brings the answer of a route search back to its shard.
type Search struct {
	// A search is for a payment, or else for a call that wants a quote.
	payment *payment
	call    *group.Call
	// unlimited is what a quote asks next, if no route is within the usual fee limit.
	unlimited *route.Query
	// next is the payment's when the search began.
	next uint32
	// pricing says that its limits were widened, to name a price. Its paths are never sent.
	pricing  bool
	paths    []route.Path
	err      error
	answered bool
	// wrapped has the paths with their onions, once those are built.
	wrapped []leg
}

// query asks for routes for what no part delivers yet.
func (py *Payer) query(p *payment) *route.Query {
	due, budget := p.left()
	blocks := int64(p.Horizon) - int64(p.To.Expiry) - int64(max(py.margin(p), p.LeastSlack))
	q := &route.Query{
		Payee: p.To.Payee, Hints: p.To.Hints, HintLimits: p.To.hintLimits(), Amount: due, FeeLimit: budget - due, MaxDelta: uint32(max(0, blocks)),
		MaxParts: p.maxParts(), Failed: p.avoided(), Negotiable: p.Relay != nil,
	}
	for _, pt := range p.Parts {
		q.InFlight = append(q.InFlight, pt.path())
	}
	if len(p.Nearby.Outlets) > 0 && p.To.Payee != hiddenPayee {
		for _, r := range p.Nearby.rooms(p.Parts, sendableNow) {
			q.Direct = append(q.Direct, max(0, r.left))
		}
	}
	return q
}

func (py *Payer) find(p *payment, q *route.Query, pricing bool) {
	p.search = &Search{payment: p, next: p.Next, pricing: pricing}
	py.run(p.search, q)
}

func (py *Payer) run(s *Search, q *route.Query) {
	env := py.env
	py.cfg.Routes.Find(q, func(paths []route.Path, err error) {
		s.paths, s.err = paths, err
		if len(paths) == 0 {
			s.err = cmp.Or(err, route.ErrNoRoute)
		}
		env.Post(s)
	})
}

// Found takes the answer of a search.
func (py *Payer) Found(s *Search) {
	switch {
	case s.call == nil:
		py.found = append(py.found, s)
	case s.unlimited != nil && errors.Is(s.err, route.ErrNoRoute):
		py.run(&Search{call: s.call}, s.unlimited)
	case s.err != nil:
		s.call.Reply(SearchError(s.err))
	default:
		s.call.Reply(quoteOf(s.legs(ln.NodeID{})))
	}
}

func (s *Search) legs(payee ln.NodeID) (legs []leg) {
	for _, path := range s.paths {
		legs = append(legs, leg{route: Route{Hops: path.Hops, Payee: payee}, amount: path.Amount, searched: true})
	}
	return legs
}

// wrapFound builds the onions for all the paths that have been found since the last Tick. In one batch their curve
// operations cost a fraction of what they do one at a time.
func (py *Payer) wrapFound() {
	found := py.found
	if len(found) == 0 {
		return
	}
	py.found = nil
	py.env.Curve().Each(len(found), func(i int) {
		if s := found[i]; s.err == nil && !s.pricing {
			p := s.payment
			s.wrapped = py.wrap(p, p.Nearby.pin(s.legs(p.To.Payee), p.Parts))
		}
	})
	for _, s := range found {
		s.answered = true
		py.queue(s.payment)
	}
}

func (py *Payer) useSearch(p *payment, s *Search) {
	dearer, noRoute := p.dearer, errors.Is(s.err, route.ErrNoRoute)
	p.dearer = nil
	switch {
	case s.next != p.Next:
		py.queue(p)
	case s.pricing && s.err != nil:
		py.backOffOrStop(p, SearchError(s.err))
	case s.pricing:
		p.dearer = s.paths
		py.queue(p)
	case noRoute && dearer != nil:
		py.namePrice(p, dearer, SearchError(s.err))
	case s.err != nil:
		py.sendNearby(p, SearchError(s.err), p.Relay != nil && noRoute)
	default:
		py.send(p, s.wrapped)
	}
}

// SearchError turns the error of a route.Finder into one for a caller.
func SearchError(err error) *op.Error {
	switch {
	case errors.Is(err, route.ErrNoRoute) && !errors.Is(err, route.ErrNoRoom):
		return op.Errorf(op.NoRoute, "%v", err)
	case errors.Is(err, route.ErrBusy):
		return op.Errorf(op.Busy, "%v", err)
	}
	return op.Errorf(op.Unavailable, "%v", err)
}
