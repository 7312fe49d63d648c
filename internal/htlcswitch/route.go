package htlcswitch

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onion"
	"harborlane.example/spliced/internal/op"
)

// expirySlack allows for blocks that are found while a payment travels.
const expirySlack = 6

// DefaultFeeLimit is the most that a payment pays in fees unless it names a limit: 1%, or 10 sat if
// that is more.
func DefaultFeeLimit(amount ln.Msat) ln.Msat { return max(amount/100, 10_000) }

func feeLimit(pay *op.Pay) ln.Msat {
	if pay.NoFee {
		return 0
	}
	return cmp.Or(pay.FeeLimit, DefaultFeeLimit(pay.Amount))
}

func finalDelta(pay *op.Pay) uint32 {
	return max(cmp.Or(pay.FinalDelta, DefaultFinalDelta), MinFinalDelta)
}

// route leads from one of our channels through hops, which may be none, to the payee.
type route struct {
	// channel is zero if any channel to the first node will do.
	channel ln.ShortID
	hops    []ln.Hop
	payee   ln.NodeID
	// hint is the index of the route hint that hops are from.
	hint int
}

// node counts from our peer, at 0.
func (rt route) node(i int) ln.NodeID {
	if i < len(rt.hops) {
		return rt.hops[i].Node
	}
	return rt.payee
}

// routes lists what to try, in order. It depends on the request alone, so a stored position in it
// stays valid. The payee as a direct peer comes last: if it is one, its hints usually say so, and a
// payment through a hub should not begin by building an onion in vain.
func (sw *Switch) routes(pay *op.Pay) []route { return routesFrom(sw.id, pay) }

func routesFrom(self ln.NodeID, pay *op.Pay) []route {
	var ours, others []route
	for n, hint := range pay.Hints {
		i := slices.IndexFunc(hint, func(hop ln.Hop) bool { return hop.Node == self })
		if i >= 0 {
			ours = append(ours, route{cmp.Or(pay.Channel, hint[i].Channel), hint[i+1:], pay.Payee, n})
		}
		if i < 0 && len(hint) > 0 {
			others = append(others, route{pay.Channel, hint, pay.Payee, n})
		}
	}
	return append(append(ours, others...), route{channel: pay.Channel, payee: pay.Payee})
}

// maxCorrections bounds the tries that a node can cause by changing its terms. Machines of one hub may differ for a moment.
const maxCorrections = 2

// corrected returns a payment's hints with a copy of the route's right after it, which has the terms that a hop has
// asked for. It returns nil if there is nothing new to try.
func (rt route) corrected(hints [][]ln.Hop, s setback) [][]ln.Hop {
	if s.terms == nil || s.hop >= len(rt.hops) || *s.terms == rt.hops[s.hop].Policy {
		return nil
	}
	hint, tries := slices.Clone(hints[rt.hint]), 0
	for _, other := range hints {
		if slices.EqualFunc(hint, other, func(a, b ln.Hop) bool { return a.Node == b.Node && a.Channel == b.Channel }) {
			tries++
		}
	}
	if tries > maxCorrections {
		return nil
	}
	hint[len(hint)-len(rt.hops)+s.hop].Policy = *s.terms
	return slices.Insert(slices.Clone(hints), rt.hint+1, hint)
}

// plan is a route with its amounts and expiries worked out.
type plan struct {
	hops                []onion.Hop
	amount              ln.Msat
	expiry, finalExpiry uint32
}

// plan works back from the payee, adding each hop's fee and expiry delta.
func (rt route) plan(pay *op.Pay, height int32) (plan, *op.Error) {
	blocks := int64(finalDelta(pay)) + expirySlack
	p := plan{hops: make([]onion.Hop, len(rt.hops)+1), amount: pay.Amount, finalExpiry: uint32(int64(height) + blocks)}
	last := onion.Payload{Amount: p.amount, Expiry: p.finalExpiry, Metadata: pay.Metadata, Keysend: pay.Keysend}
	if pay.Keysend == nil {
		last.Payment = &onion.PaymentData{Secret: pay.Secret, Total: pay.Amount}
	}
	p.hops[len(rt.hops)] = onion.Hop{Node: rt.payee, Payload: last.Encode()}

	for i, hop := range slices.Backward(rt.hops) {
		// These bounds keep the sums below from overflowing.
		if most := ln.MaxMoney.Msat(); hop.Policy.FeePPM > 1e6 || hop.Policy.BaseFee < 0 || hop.Policy.BaseFee > most || p.amount > most {
			return p, op.Errorf(op.NoRoute, "the fee of node %v is out of range", hop.Node)
		}
		payload := onion.Payload{Amount: p.amount, Expiry: uint32(int64(height) + blocks), Channel: &hop.Channel}
		p.hops[i] = onion.Hop{Node: hop.Node, Payload: payload.Encode()}
		p.amount += hop.Policy.Fee(p.amount)
		blocks += int64(hop.Policy.ExpiryDelta)
	}
	p.expiry = uint32(int64(height) + blocks)

	if fee, limit := p.amount-pay.Amount, feeLimit(pay); fee > limit {
		err := op.Errorf(op.NoRoute, "the route charges %d msat, and the limit is %d", fee, limit)
		err.Field = "fee_limit_msat"
		return p, err
	}
	if blocks > MaxExpiry {
		return p, op.Errorf(op.NoRoute, "the route could tie up the money for %d blocks, and the limit is %d", blocks, MaxExpiry)
	}
	return p, nil
}

// Way is where a route begins, and what it charges. Channel is zero if any to the Peer will do.
type Way struct {
	Channel ln.ShortID
	Peer    ln.NodeID
	Fee     ln.Msat
}

// Ways lists the routes that a node would try for a payment with no fee limit, in order.
func Ways(self ln.NodeID, pay *op.Pay) (ways []Way) {
	unlimited := *pay
	unlimited.FeeLimit, unlimited.NoFee = ln.MaxMoney.Msat(), false
	for _, rt := range routesFrom(self, pay) {
		if p, err := rt.plan(&unlimited, 0); err == nil {
			ways = append(ways, Way{rt.channel, rt.node(0), p.amount - pay.Amount})
		}
	}
	return ways
}
