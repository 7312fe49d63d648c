package payer

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

// This file decides what a node without a graph can try, once no single hint has carried the whole of a payment.

// ErrNeedsTrust refuses a trampoline payment whose hub could keep most of it.
var ErrNeedsTrust = &op.Error{
	Code: op.Invalid, Field: "trust_hub",
	Message: "is required to pay an invoice with no amount beyond the hub's peers, since the hub could deliver less and still get the proof of payment",
}

// Hinted returns the hints that begin at one of our channels' peers.
func Hinted(self ln.NodeID, to *Recipient, outlets []op.Outlet) Nearby {
	ways := slices.DeleteFunc(WaysTo(self, to), func(w Way) bool {
		return !slices.ContainsFunc(outlets, func(o op.Outlet) bool { return o.Peer == w.Route.Node(0) })
	})
	return Nearby{Ways: ways, Outlets: outlets}
}

// Halved keeps the ways on which smaller parts may fit, after the whole amount has not.
func (n Nearby) Halved(amount ln.Msat) Nearby {
	var ways []Way
	for _, w := range n.Ways {
		usable := w.halve(amount)
		if usable {
			ways = append(ways, w)
		}
	}
	return Nearby{Ways: ways, Outlets: n.Outlets}
}

// Trampolines returns the ways through the peers that relay payments, or says why they cannot be used. If there are
// none, it does neither.
func Trampolines(pay *op.Pay, outlets []op.Outlet) (Nearby, *op.Error) {
	n := Nearby{Outlets: outlets}
	var offline *op.Error
	for _, o := range outlets {
		r := Route{Hops: []ln.Hop{{Node: o.Peer, Policy: o.Price}}, Payee: pay.Payee, Trampoline: true, Local: pay.LocalRelay}
		switch {
		case o.Peer == pay.Payee:
		case o.Away():
			offline = op.Errorf(op.PeerOffline, "channel %v is not online, so its peer's price for a payment into the network is not known", o.Channel)
		case o.Price != ln.Policy{} && indexOf(n.Ways, r) < 0:
			n.Ways = append(n.Ways, Way{Route: r, Most: pay.Amount})
		}
	}
	switch {
	case pay.Keysend != nil && len(n.Ways) > 0:
		return Nearby{}, op.Errorf(op.NoRoute, "a keysend reaches only the hub's peers, since the hub would be given its preimage")
	case pay.Keysend != nil:
		return Nearby{}, nil
	case len(n.Ways) == 0:
		return Nearby{}, offline
	case pay.NeedsTrust:
		return Nearby{}, ErrNeedsTrust
	}
	return n, nil
}
