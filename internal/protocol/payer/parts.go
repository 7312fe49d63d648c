package payer

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/route"
)

// This file holds what keeps a payment's money safe. It trusts nothing that a search, a hint or a failure says.

type partState uint8

const (
	open partState = iota
	paid
	// undecided is a part of our own payment whose channel closed without deciding it. It may have one more outcome.
	undecided
)

// part is one HTLC of a payment. One that has failed is forgotten.
type part struct {
	Number uint32    `cbor:"1,keyasint,omitzero"`
	State  partState `cbor:"2,keyasint,omitzero"`
	// Sent and Expiry are those of the HTLC. Delivered is what the payee gets of it.
	Sent      ln.Msat        `cbor:"3,keyasint,omitzero"`
	Delivered ln.Msat        `cbor:"4,keyasint,omitzero"`
	Expiry    uint32         `cbor:"5,keyasint,omitzero"`
	Route     Route          `cbor:"6,keyasint,omitzero"`
	Secrets   []onion.Secret `cbor:"7,keyasint,omitempty"`
	// Searched says that the route came from the graph.
	Searched bool `cbor:"8,keyasint,omitzero"`
	// Unknown says why the part is undecided.
	Unknown *op.Error `cbor:"9,keyasint,omitzero"`
	Seed    OnionSeed `cbor:"10,keyasint,omitzero"`
	// began is known only to the leader that has sent it.
	began time.Time
}

func (p *part) path() route.Path { return route.Path{Hops: p.Route.Hops, Amount: p.Delivered} }

// partSet is the parts of one payment, and their limits.
type partSet struct {
	// Deliver is what the payee must get, and Budget the most that may be sent for it.
	Deliver ln.Msat `cbor:"1,keyasint,omitzero"`
	Budget  ln.Msat `cbor:"2,keyasint,omitzero"`
	// Horizon is as in htlc.Part.
	Horizon uint32 `cbor:"3,keyasint,omitzero"`
	// Next is the number of the next part.
	Next uint32 `cbor:"4,keyasint,omitzero"`
	// Stopped says that no part may start. Nothing undoes it.
	Stopped  bool         `cbor:"5,keyasint,omitzero"`
	Preimage *ln.Preimage `cbor:"6,keyasint,omitzero"`
	Parts    []*part      `cbor:"7,keyasint,omitempty"`
}

// left returns what no part delivers yet, and what may still be sent.
func (s *partSet) left() (deliver, budget ln.Msat) {
	deliver, budget = s.Deliver, s.Budget
	for _, p := range s.Parts {
		deliver, budget = deliver-p.Delivered, budget-p.Sent
	}
	return deliver, budget
}

// admit is the only way in which a part starts. margin is the blocks that its HTLC must leave before the Horizon.
func (s *partSet) admit(p *part, margin uint32) *op.Error {
	deliver, budget := s.left()
	switch {
	case s.Stopped:
		return op.Errorf(op.Unavailable, "the payment has been stopped")
	case p.Delivered <= 0 || p.Delivered > deliver || p.Sent < p.Delivered:
		return op.Errorf(op.NoRoute, "the route would deliver %d msat for %d, and %d are due", p.Delivered, p.Sent, deliver)
	case p.Sent-p.Delivered > budget-deliver:
		return ErrFeeLimit(p.Sent-p.Delivered, budget-deliver)
	case int64(p.Expiry)+int64(margin) > int64(s.Horizon):
		return op.Errorf(op.NoRoute, "the route could tie up the money until block %d, and the limit is %d", p.Expiry, int64(s.Horizon)-int64(margin))
	}
	p.Number = s.Next
	s.Next++
	s.Parts = append(s.Parts, p)
	return nil
}

func (s *partSet) find(number uint32) *part {
	for _, p := range s.Parts {
		if p.Number == number {
			return p
		}
	}
	return nil
}

func (s *partSet) isPaid(number uint32) bool {
	p := s.find(number)
	return p != nil && p.State == paid
}

// adopt is find for a part that must count even if only a lost state knew it.
func (s *partSet) adopt(number uint32, sent ln.Msat) *part {
	p := s.find(number)
	if p == nil {
		p = &part{Number: number, Sent: sent}
		s.Parts = append(s.Parts, p)
	}
	return p
}

func (s *partSet) drop(gone func(*part) bool) { s.Parts = slices.DeleteFunc(s.Parts, gone) }

func (s *partSet) has(state partState) bool {
	return slices.ContainsFunc(s.Parts, func(p *part) bool { return p.State == state })
}

// unknown returns why the payment cannot be said to have failed, or nil if no part is undecided.
func (s *partSet) unknown() *op.Error {
	for _, p := range s.Parts {
		if p.State == undecided {
			return p.Unknown
		}
	}
	return nil
}

// spent is the money that has left for good.
func (s *partSet) spent() (sum ln.Msat) {
	for _, p := range s.Parts {
		if p.State == paid {
			sum += p.Sent
		}
	}
	return sum
}

// over reports whether no part is open, and none will start.
func (s *partSet) over() bool { return s.Stopped && !s.has(open) }
