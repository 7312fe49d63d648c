package payments

import (
	"cmp"
	"math"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/payer"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// ExpirySlack allows for blocks that are found while a payment travels.
const ExpirySlack = 6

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
	return max(cmp.Or(pay.FinalDelta, switchkit.DefaultFinalDelta), switchkit.MinFinalDelta)
}

// recipient describes a payment's payee, for an HTLC that is sent at that height.
func recipient(pay *op.Pay, height int32) payer.Recipient {
	return payer.Recipient{
		Payee: pay.Payee, Hash: pay.Hash, Total: pay.Amount, Secret: pay.Secret, Metadata: pay.Metadata, Keysend: pay.Keysend, Hints: pay.Hints,
		MultiPart: pay.MultiPart, ShortOnion: pay.ShortOnion, LocalOnion: pay.LocalOnion,
		FinalDelta: finalDelta(pay), Expiry: uint32(height) + finalBlocks(pay),
	}
}

// finalBlocks is what the payee's HTLC is given. An invoice may ask for a number that would overflow.
func finalBlocks(pay *op.Pay) uint32 { return min(finalDelta(pay), math.MaxInt32) + ExpirySlack }

// hinted is a route that a payment's request names.
type hinted struct {
	payer.Route
	// hint is the index of the route hint that its hops are from.
	hint int
}

// routes lists what to try, in order. It depends on the request alone, so a stored position in it
// stays valid. The payee as a direct peer comes last: if it is one, its hints usually say so, and a
// payment through a hub should not begin by building an onion in vain.
func (snd *Sender) routes(pay *op.Pay) []hinted { return routesFrom(snd.shard.ID, pay) }

func routesFrom(self ln.NodeID, pay *op.Pay) []hinted {
	var ours, others []hinted
	for n, hint := range pay.Hints {
		i := slices.IndexFunc(hint, func(hop ln.Hop) bool { return hop.Node == self })
		if i >= 0 {
			ours = append(ours, hinted{payer.Route{Channel: cmp.Or(pay.Channel, hint[i].Channel), Hops: hint[i+1:], Payee: pay.Payee}, n})
		}
		if i < 0 && len(hint) > 0 {
			others = append(others, hinted{payer.Route{Channel: pay.Channel, Hops: hint, Payee: pay.Payee}, n})
		}
	}
	return append(append(ours, others...), hinted{Route: payer.Route{Channel: pay.Channel, Payee: pay.Payee}})
}

// maxCorrections bounds the tries that a node can cause by changing its terms. Machines of one hub may differ for a moment.
const maxCorrections = 2

// corrected returns a payment's hints with a copy of the route's right after it, which has the terms that a hop has
// asked for. It returns nil if there is nothing new to try.
func (rt hinted) corrected(hints [][]ln.Hop, s payer.Setback) [][]ln.Hop {
	if s.Terms == nil || s.Hop >= len(rt.Hops) || *s.Terms == rt.Hops[s.Hop].Policy {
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
	hint[len(hint)-len(rt.Hops)+s.Hop].Policy = *s.Terms
	return slices.Insert(slices.Clone(hints), rt.hint+1, hint)
}

// ruledOut returns a payment's hints with a fee that nobody pays wherever a hop of the route leads to its next node. That
// keeps the search from waiting for the same absent node again, and each hint in its place.
func (rt hinted) ruledOut(hints [][]ln.Hop, hop int) [][]ln.Hop {
	hints = slices.Clone(hints)
	for n, hint := range hints {
		way := payer.Route{Hops: slices.Clone(hint), Payee: rt.Payee}
		for i := range hint {
			if way.Node(i) == rt.Node(hop) && way.Node(i+1) == rt.Node(hop+1) {
				way.Hops[i].Policy.BaseFee, hints[n] = ln.MaxMoney.Msat(), way.Hops
			}
		}
	}
	return hints
}

// fee returns what a route charges, unless that or its delay is past the payment's limits.
func (rt hinted) fee(pay *op.Pay) (ln.Msat, *op.Error) {
	sent, delta, err := rt.Cost(pay.Amount)
	switch blocks := int64(delta) + int64(finalBlocks(pay)); {
	case err != nil:
		return 0, err
	case sent-pay.Amount > feeLimit(pay):
		return 0, payer.ErrFeeLimit(sent-pay.Amount, feeLimit(pay))
	case blocks > switchkit.MaxExpiry:
		return 0, op.Errorf(op.NoRoute, "the route could tie up the money for %d blocks, and the limit is %d", blocks, switchkit.MaxExpiry)
	}
	return sent - pay.Amount, nil
}

// way is where a route begins, and what it charges. Channel is zero if any to the Peer will do.
type way struct {
	Channel ln.ShortID
	Peer    ln.NodeID
	Fee     ln.Msat
}

// ways lists the routes that a node would try for a payment with no fee limit, in order.
func ways(self ln.NodeID, pay *op.Pay) (all []way) {
	if len(pay.Paths) > 0 {
		return nil
	}
	unlimited := *pay
	unlimited.FeeLimit, unlimited.NoFee = ln.MaxMoney.Msat(), false
	for _, rt := range routesFrom(self, pay) {
		if fee, err := rt.fee(&unlimited); err == nil {
			all = append(all, way{rt.Channel, rt.Node(0), fee})
		}
	}
	return all
}
