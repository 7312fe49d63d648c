package payer

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/route"
)

// To searches and splits, each blinded path is a route hint of one hop: from its introduction node to hiddenPayee, with the
// path's fee and CLTV delta, over a channel whose id is the path's index plus one. So partSet.admit holds a part to the
// payment's limits whatever the payee has written, as it does with any hint.

// hiddenPayee is no public key, so no channel of the graph leads to it.
var hiddenPayee = ln.NodeID{0xff}

var errNoPath = op.Errorf(op.NoRoute, "no open channel leads to the start of one of the payee's blinded paths")

func (r Route) blinded() bool { return r.Payee == hiddenPayee && !r.Trampoline }

// hide addresses a payment to blinded paths. Those whose introduction node is not known get no hint, and are left to a trampoline.
func (py *Payer) hide(to *Recipient, paths []ln.PaymentPath) {
	to.Payee, to.Paths, to.Hints, to.ShortOnion = hiddenPayee, nil, nil, false
	for _, p := range paths[:min(len(paths), ln.MaxPaymentPaths)] {
		start := &p.Path.Introduction
		// A node that forwards nothing could be the start only of a path that guesses who the payer is.
		if py.cfg.Forwards && (start.Node == py.cfg.Self || start.Node == (ln.NodeID{})) {
			py.skipOwnHop(&p)
		}
		if start.Node == (ln.NodeID{}) {
			ends, _ := py.ends(start.Channel)
			start.Node = ends[start.Side&1]
		}
		if start.Node == py.cfg.Self {
			continue
		}
		to.Paths = append(to.Paths, p)
		if start.Node != (ln.NodeID{}) {
			to.Hints = append(to.Hints, []ln.Hop{{Node: start.Node, Channel: ln.ShortID(len(to.Paths)), Policy: p.Policy}})
		}
	}
}

func (py *Payer) ends(channel ln.ShortID) (ends [2]ln.NodeID, known bool) {
	if py.cfg.Routes == nil || channel == 0 {
		return ends, false
	}
	return py.cfg.Routes.Ends(channel)
}

// skipOwnHop has a path begin at its second node, if the first hop is ours and we can tell which node it names.
func (py *Payer) skipOwnHop(p *ln.PaymentPath) {
	u, err := onion.Unblind(py.env.Curve(), py.cfg.Key, p.Path.Key)
	if err != nil || len(p.Path.Hops) < 2 {
		return
	}
	data, err := u.Open(p.Path.Hops[0].Data)
	if err != nil || data.Relay == nil {
		return
	}
	next, own, all := py.nextNode(data), *data.Relay, p.Policy
	if next.Node == (ln.NodeID{}) || own.BaseFee > all.BaseFee || own.FeePPM > all.FeePPM || own.ExpiryDelta > all.ExpiryDelta {
		return
	}
	// BOLT 4 rounds the sum of two hops' fees up, so its inverse, rounded down, still covers the rest.
	rest := func(all, first int64) int64 { return (all - first) * 1e6 / (1e6 + int64(own.FeePPM)) }
	p.Policy = ln.Policy{
		BaseFee: ln.Msat(rest(int64(all.BaseFee), int64(own.BaseFee))), FeePPM: uint32(rest(int64(all.FeePPM), int64(own.FeePPM))),
		ExpiryDelta: all.ExpiryDelta - own.ExpiryDelta,
	}
	p.Path = ln.BlindedPath{Introduction: next, Key: u.NextKey(py.env.Curve(), data), Hops: p.Path.Hops[1:]}
}

// nextNode is zero for a private channel, whose peer only its own shard knows.
func (py *Payer) nextNode(data *onion.HopData) ln.Waypoint {
	if data.Next != nil {
		return ln.Waypoint{Node: *data.Next}
	}
	if data.Channel != nil {
		ends, _ := py.ends(*data.Channel)
		if i := slices.Index(ends[:], py.cfg.Self); i >= 0 {
			return ln.Waypoint{Node: ends[1-i], Channel: *data.Channel, Side: uint8(1 - i)}
		}
	}
	return ln.Waypoint{}
}

// foundInGraph reports whether it took the graph to name a path's introduction node. Only a search may then lead there. A restored
// node may have no graph yet, and must still know every peer that its lost state can have sent a part to (doubt.go).
func foundInGraph(p *ln.PaymentPath) bool { return p.Path.Introduction.Channel != 0 }

// PlanBlinded completes the Order for a payment of ours to blinded paths, or says why nothing can be tried. outlets has the
// channels that it may use without a search, and trampolines says whether their peers may be asked to find a way.
func (py *Payer) PlanBlinded(o *Order, pay *op.Pay, outlets []op.Outlet, trampolines bool) *op.Error {
	py.hide(&o.To, pay.Paths)
	o.Nearby = Hinted(py.cfg.Self, &o.To, outlets)
	if len(outlets) == 0 && slices.ContainsFunc(pay.Paths, func(p ln.PaymentPath) bool { return p.Path.Introduction.Node == py.cfg.Self }) {
		o.Nearby.Ways = WaysTo(py.cfg.Self, &o.To) // The next node may be a private peer, of which neither the caller nor a search knows.
	}
	refusal := errNoPath
	if trampolines && len(o.To.Paths) > 0 && !o.needsNoDetour() {
		// A hub at which every path begins would use the same channels, at its higher price.
		through, why := Trampolines(pay, slices.DeleteFunc(slices.Clone(outlets), func(out op.Outlet) bool { return o.To.beginsOnlyAt(out.Peer) }))
		for i := range through.Ways {
			o.allowForPaths(&through.Ways[i])
		}
		if o.Nearby.Ways = append(o.Nearby.Ways, through.Ways...); why != nil {
			refusal = why
		}
	}
	if len(o.Nearby.Ways) == 0 && (!py.Searches() || pay.Channel != 0) {
		return refusal
	}
	return nil
}

// needsNoDetour reports whether our own channels lead to the start of every path, and can carry the payment now. A trampoline
// could then only meet the same failure inside a path, at a higher price.
func (o *Order) needsNoDetour() bool {
	n := &o.Nearby
	return len(n.Ways) == len(o.To.Paths) && divide(n.Ways, n.rooms(nil, sendableNow), o.To.Total, o.FeeLimit, o.payment().maxParts()) != nil
}

func (to *Recipient) beginsOnlyAt(node ln.NodeID) bool {
	return !slices.ContainsFunc(to.Paths, func(p ln.PaymentPath) bool { return p.Path.Introduction.Node != node || foundInGraph(&p) })
}

// allowForPaths adds the paths' blocks to a trampoline's price. That is for a route to a payee, whose own delta comes on top, and
// a path's delta has the payee's in it.
func (o *Order) allowForPaths(w *Way) {
	price, blocks := w.price(), int64(0)
	for _, p := range o.To.Paths {
		blocks = max(blocks, int64(p.Policy.ExpiryDelta))
	}
	most := int64(o.MaxExpiry) - int64(o.To.Expiry) - spareBlocks
	price.ExpiryDelta = max(price.ExpiryDelta, uint16(min(int64(price.ExpiryDelta)+blocks, most)))
	w.setPrice(price)
}

// pathOf returns the path that a hint of a blinded payment stands for, or nil.
func (to *Recipient) pathOf(hint []ln.Hop) *ln.PaymentPath {
	if len(hint) == 0 {
		return nil
	}
	last := hint[len(hint)-1]
	if last.Channel == 0 || last.Channel > ln.ShortID(len(to.Paths)) || to.Paths[last.Channel-1].Path.Introduction.Node != last.Node {
		return nil
	}
	return &to.Paths[last.Channel-1]
}

// hintLimits is nil unless the payment is blinded.
func (to *Recipient) hintLimits() (limits []route.HTLCLimits) {
	for _, hint := range to.Hints {
		if path := to.pathOf(hint); path != nil {
			limits = append(limits, route.HTLCLimits{Min: path.MinHTLC, Max: path.MaxHTLC})
		}
	}
	return limits
}

// blindedHops takes the place of a route's last hop and its payee.
func (to *Recipient) blindedHops(r Route, amount ln.Msat) ([]onion.Hop, *op.Error) {
	switch p := to.pathOf(r.Hops); {
	case p == nil:
		return nil, op.Errorf(op.NoRoute, "the route does not end in one of the payee's blinded paths")
	case amount < p.MinHTLC || amount > p.MaxHTLC:
		return nil, op.Errorf(op.NoRoute, "the payee's blinded path takes %d to %d msat, and not %d", p.MinHTLC, p.MaxHTLC, amount)
	default:
		return onion.PaymentHops(&p.Path, amount, to.Total, to.Expiry), nil
	}
}

// fitPaths gives a trampoline as many paths as fit, from firstPath on. It returns the index of the first that is left.
func (to *Recipient) fitPaths(payload *onion.TrampolinePayload) (next int) {
	for next = to.firstPath; next < len(to.Paths); next++ {
		if payload.Paths = append(payload.Paths, to.Paths[next]); fitsInnerOnion(payload) {
			continue
		}
		if payload.Paths = payload.Paths[:len(payload.Paths)-1]; len(payload.Paths) > 0 {
			break
		}
	}
	return next
}

// rotatePaths is rotateHints for blinded paths.
func (to *Recipient) rotatePaths(amount ln.Msat) bool {
	to.firstPath = to.fitPaths(to.trampolineTerms(amount)) % len(to.Paths)
	return to.firstPath > 0
}

// explainBlinded reads a failure from a route's blinded path, whose nodes all say the same whatever went wrong. The cause may be
// the amount, so smaller parts remain worth trying. The public channels before the path have carried the part.
func (r Route) explainBlinded(f onion.Failure) Setback {
	last := len(r.Hops) - 1
	err := op.Errorf(op.Unavailable, "the payee's blinded path from node %v did not take the payment (%v)", r.Node(last), f.Code)
	return Setback{Err: err, Hop: last, kind: route.NoLiquidity, failure: onion.Failure{Code: onion.InvalidBlinding}}
}
