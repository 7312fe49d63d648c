package payer

import (
	"cmp"
	"errors"
	"slices"

	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/network/route"
	"harborlane.example/spliced/internal/op"
)

// Search is the event that brings the answer of a route search back to its shard.
type Search struct {
	// A search is for a payment, or else for a call that wants a quote.
	payment *payment
	call    *group.Call
	// next is the payment's when the search began.
	next uint32
	// pricing says that its limits were widened, to name a price. Its paths are never sent.
	pricing  bool
	paths    []route.Path
	err      error
	answered bool
}

// query asks for routes for what no part delivers yet.
func (py *Payer) query(p *payment) *route.Query {
	due, budget := p.left()
	blocks := int64(p.Horizon) - int64(p.To.Expiry) - int64(max(py.margin(p), p.LeastSlack))
	q := &route.Query{
		Payee: p.To.Payee, Hints: p.To.Hints, Amount: due, FeeLimit: budget - due, MaxDelta: uint32(max(0, blocks)),
		MaxParts: p.maxParts(), Failed: slices.Concat(p.Failed, p.hindered),
	}
	for _, pt := range p.Parts {
		q.InFlight = append(q.InFlight, pt.path())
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
	if s.call != nil {
		s.call.Reply(s.quote())
		return
	}
	s.answered = true
	py.queue(s.payment)
}

func (py *Payer) useSearch(p *payment, s *Search) {
	switch {
	case s.next != p.Next:
		py.queue(p)
	case s.pricing:
		py.namePrice(p, s)
	case s.err != nil:
		py.sendNearby(p, SearchError(s.err))
	default:
		var legs []leg
		for _, path := range s.paths {
			legs = append(legs, leg{Route{Hops: path.Hops, Payee: p.To.Payee}, path.Amount, true})
		}
		py.send(p, legs)
	}
}

// SearchError turns the error of a route.Finder into one for a caller.
func SearchError(err error) *op.Error {
	switch {
	case errors.Is(err, route.ErrNoRoute):
		return op.Errorf(op.NoRoute, "%v", err)
	case errors.Is(err, route.ErrBusy):
		return op.Errorf(op.Busy, "%v", err)
	}
	return op.Errorf(op.Unavailable, "%v", err)
}

// Quote answers a call with what the best routes would charge for a payment of ours.
func (py *Payer) Quote(call *group.Call, o *Order) {
	py.run(&Search{call: call}, py.query(o.payment()))
}

func (s *Search) quote() any {
	if s.err != nil {
		return SearchError(s.err)
	}
	quote := &op.PaymentQuote{Parts: len(s.paths)}
	for _, path := range s.paths {
		quote.Amount, quote.Fee = quote.Amount+path.Amount, quote.Fee+path.Fee()
	}
	return quote
}
