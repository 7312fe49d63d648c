package payer

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/route"
)

// Nearby is the routes that need no graph: to a peer, along a hint that begins at a peer, or through a trampoline.
// They are all that a phone has.
type Nearby struct {
	Ways []Way `cbor:"1,keyasint,omitempty"`
	// Outlets are our channels as they were when the payment began. A hub has too many to list, and leaves the
	// choice to the peer's shard.
	Outlets []op.Outlet `cbor:"2,keyasint,omitempty"`
}

// Way is one such route.
type Way struct {
	Route Route `cbor:"1,keyasint,omitzero"`
	// Most is the largest part that is worth trying.
	Most ln.Msat `cbor:"2,keyasint,omitzero"`
	// Parallel says that several hints name these nodes. A node forwards over any of its channels to the next, so
	// parts may fit where the whole does not.
	Parallel bool `cbor:"3,keyasint,omitzero"`
	// Repriced says that a hop has asked for other terms. It may do so once. A trampoline may for as long as its price rises, and
	// is Repriced once it has had our last bid at its present delta.
	Repriced bool `cbor:"4,keyasint,omitzero"`
}

// WaysTo lists what a recipient's hints offer, and then the payee as a direct peer.
func WaysTo(self ln.NodeID, to *Recipient) (ways []Way) {
	for _, hint := range to.Hints {
		r := Route{Hops: beyond(self, hint), Payee: to.Payee}
		if i := indexOf(ways, r); i >= 0 {
			ways[i].Parallel = true
			if r.cheaperThan(ways[i].Route, to.Total) {
				ways[i].Route = r
			}
		} else if path := to.pathOf(hint); path == nil {
			ways = append(ways, Way{Route: r, Most: ln.MaxMoney.Msat()})
		} else if !foundInGraph(path) {
			ways = append(ways, Way{Route: r, Most: path.MaxHTLC})
		}
	}
	if direct := (Route{Payee: to.Payee}); !direct.blinded() && indexOf(ways, direct) < 0 {
		ways = append(ways, Way{Route: direct, Most: ln.MaxMoney.Msat()})
	}
	return ways
}

// beyond returns the hops of a hint that follow our own, or all if we are not among them.
func beyond(self ln.NodeID, hint []ln.Hop) []ln.Hop {
	return hint[1+slices.IndexFunc(hint, func(hop ln.Hop) bool { return hop.Node == self }):]
}

// indexOf finds the way through the same nodes as r.
func indexOf(ways []Way, r Route) int {
	return slices.IndexFunc(ways, func(w Way) bool { return w.Route.sameNodes(r) })
}

func (r Route) sameNodes(other Route) bool {
	if r.blinded() && len(r.Hops) > 0 && len(other.Hops) > 0 && r.Hops[len(r.Hops)-1].Channel != other.Hops[len(other.Hops)-1].Channel {
		return false // Two paths may go on from one introduction node to different nodes.
	}
	return r.Trampoline == other.Trampoline && slices.EqualFunc(r.Hops, other.Hops, func(a, b ln.Hop) bool { return a.Node == b.Node })
}

// halve lowers Most after a part has not fitted, and reports whether smaller ones are worth trying.
func (w *Way) halve(failed ln.Msat) bool {
	w.Most = min(w.Most, (failed+1)/2)
	return w.Parallel && w.Most >= leastRest
}

// learn takes the failure of a part, and reports whether it was only a request for other terms.
func (n *Nearby) learn(pt *part, s Setback) (repriced bool) {
	if s.Hop == route.OwnHop && pt.Route.Channel != 0 {
		n.dropOutlet(pt.Route.Channel)
		return false
	}
	i := indexOf(n.Ways, pt.Route)
	if i < 0 {
		return false
	}
	w, usable := &n.Ways[i], false
	switch {
	case s.kind == route.NoLiquidity:
		usable = w.halve(pt.Delivered)
	case s.Terms == nil:
	case w.Route.Trampoline: // It forgets each try, so only a price that covers all those so far gets any further.
		w.Repriced = w.Repriced && s.Terms.ExpiryDelta <= w.price().ExpiryDelta
		if w.setPrice(higher(w.price(), *s.Terms)); w.price() != pt.Route.Hops[0].Policy {
			return true
		}
	case w.Route.Hops[s.Hop].Policy != pt.Route.Hops[s.Hop].Policy: // Another part has brought the new terms.
		return true
	case !w.Repriced:
		w.Route.Hops, w.Repriced = slices.Clone(w.Route.Hops), true
		w.Route.Hops[s.Hop].Policy = *s.Terms
		return true
	}
	if !usable {
		n.Ways = slices.Delete(n.Ways, i, i+1)
	}
	return false
}

func (n *Nearby) dropOutlet(channel ln.ShortID) {
	for i, o := range n.Outlets {
		if o.Channel == channel {
			n.Outlets[i].Now, n.Outlets[i].Soon = 0, 0
		}
	}
}

// plan divides an amount into legs, beside the parts that are in flight. It returns neither legs nor a refusal if there is no way
// left. It plans all of the amount or nothing, since a payee holds the parts of an incomplete payment for a minute.
func (n *Nearby) plan(amount, feeLimit ln.Msat, maxParts int, inFlight []*part) ([]leg, *op.Error) {
	if len(n.Ways) == 0 {
		return nil, nil
	}
	// Hints cost less than a trampoline, even in more parts.
	if hinted := n.without(func(w Way) bool { return w.Route.Trampoline }); len(hinted.Ways) < len(n.Ways) {
		if legs, refusal := hinted.plan(amount, feeLimit, maxParts, inFlight); legs != nil {
			return legs, refusal
		}
	}
	return n.planWithin(amount, feeLimit, maxParts, inFlight)
}

// planWithin prefers what our channels can send now to what they soon can.
func (n *Nearby) planWithin(amount, feeLimit ln.Msat, maxParts int, inFlight []*part) ([]leg, *op.Error) {
	if legs := divide(n.Ways, n.rooms(inFlight, sendableNow), amount, feeLimit, maxParts); legs != nil {
		return legs, nil
	}
	soon := n.rooms(inFlight, func(o op.Outlet) ln.Msat { return o.Soon })
	legs, gaveUp := divideOrGiveUp(n.Ways, soon, amount, feeLimit, maxParts)
	if len(legs) > 1 {
		waiting := n.Outlets[slices.IndexFunc(n.Outlets, func(o op.Outlet) bool { return o.Now != o.Soon })]
		return legs, op.Errorf(cmp.Or(waiting.Hindrance, op.Busy), "the payment needs channel %v too, which cannot send its share yet", waiting.Channel)
	} else if legs != nil { // A single channel can say for itself what it waits for.
		return legs, nil
	}
	switch dear := divide(n.Ways, soon, amount, ln.MaxMoney.Msat(), maxParts); {
	case dear == nil:
		return nil, n.errInsufficient(amount, maxParts)
	case gaveUp:
		return nil, op.Errorf(op.Unavailable, "there are too many splits to try for one within the fee limit of %d msat; one was found for %d", feeLimit, quoteOf(dear).Fee)
	default:
		return nil, ErrFeeLimit(quoteOf(dear).Fee, feeLimit)
	}
}

func (n *Nearby) without(drop func(Way) bool) *Nearby {
	return &Nearby{Ways: slices.DeleteFunc(slices.Clone(n.Ways), drop), Outlets: n.Outlets}
}

func (n *Nearby) errInsufficient(amount ln.Msat, maxParts int) *op.Error {
	if len(n.Outlets) == 0 {
		return op.Errorf(op.InsufficientFunds, "the channels to the payee cannot carry %d msat", amount)
	}
	var most ln.Msat
	for _, o := range n.Outlets {
		if maxParts > 1 {
			most += o.Soon
		} else {
			most = max(most, o.Soon)
		}
	}
	sent, _, _ := n.Ways[0].Route.Cost(amount)
	return op.Errorf(op.InsufficientFunds, "it takes at least %d msat, and our channels can send %d", sent, most)
}

// room is what a channel can still send. Its zero Channel stands for whichever the peer's shard picks.
type room struct {
	channel ln.ShortID
	peer    ln.NodeID
	left    ln.Msat
}

func (n *Nearby) rooms(inFlight []*part, of func(op.Outlet) ln.Msat) (rooms []room) {
	if len(n.Outlets) == 0 {
		for _, w := range n.Ways {
			rooms = append(rooms, room{peer: w.Route.Node(0), left: ln.MaxMoney.Msat()})
		}
	}
	for _, o := range n.Outlets {
		r := room{o.Channel, o.Peer, of(o)}
		for _, pt := range inFlight {
			if pt.Route.Channel == o.Channel {
				r.left -= pt.Sent
			}
		}
		rooms = append(rooms, r)
	}
	return rooms
}

// pin gives each leg that goes straight to the payee the tightest of the Outlets that fits, so that its room is accounted for.
func (n *Nearby) pin(legs []leg, inFlight []*part) []leg {
	if len(n.Outlets) == 0 {
		return legs
	}
	rooms := n.rooms(inFlight, sendableNow)
	slices.SortStableFunc(legs, func(a, b leg) int { return cmp.Compare(b.amount, a.amount) })
	for i, l := range legs {
		slices.SortStableFunc(rooms, func(a, b room) int { return cmp.Compare(a.left, b.left) })
		if at := slices.IndexFunc(rooms, func(r room) bool { return r.peer == l.route.Node(0) && r.left >= l.amount }); at >= 0 && len(l.route.Hops) == 0 {
			legs[i].route.Channel = rooms[at].channel
			rooms[at].left -= l.amount
		}
	}
	return legs
}

func sendableNow(o op.Outlet) ln.Msat { return o.Now }
