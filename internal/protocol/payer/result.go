package payer

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/meter"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/network/route"
)

// Result takes the outcome of a part, from the shard of its channel. A repeat changes nothing.
func (py *Payer) Result(origin htlc.Part, o htlc.Outcome) {
	p := py.payments[origin.Of]
	switch {
	case p == nil:
		if o.Preimage != nil {
			py.passOn(origin.Of, Ending{Preimage: o.Preimage, Sent: origin.Amount})
		}
		return
	case p.isPaid(origin.Number):
		return
	case o.Preimage != nil:
		py.partPaid(p, origin, o.Preimage)
	case p.Relay == nil && o.Local != nil && o.Local.Code == op.OutcomeUnknown:
		pt := p.adopt(origin.Number, origin.Amount)
		pt.State, pt.Unknown, p.Stopped = undecided, o.Local, true
	default:
		// Only the chain decides an undecided part. Any other refusal is of a doubtful offer that a later restart has repeated.
		pt := p.find(origin.Number)
		if (pt != nil || p.Doubted) && py.mayBePaid(p, origin, o) {
			p.distrust()
		}
		if pt != nil && (pt.State == open || o.OnChain) {
			py.partFailed(p, pt, o)
		}
	}
	if p.Relay != nil && p.Preimage != nil && p.over() && !p.Doubted { // the usual end, which need not be stored first
		py.conclude(p)
		return
	}
	p.inquiry.outdated = true
	py.save(p)
	py.queue(p)
}

func (py *Payer) partPaid(p *payment, origin htlc.Part, preimage *ln.Preimage) {
	if preimage.Hash() != p.To.Hash { // A lost state had another HTLC with this id.
		return
	}
	pt := p.adopt(origin.Number, origin.Amount)
	pt.State, p.Stopped = paid, true
	py.cfg.Meter.Count(meter.PartPaid)
	if pt.Searched && py.Searches() {
		py.cfg.Routes.Learn(route.Result{Payee: p.To.Payee, Path: pt.path(), Kind: route.Paid})
	}
	if p.isRefund() {
		p.Preimage = preimage
	} else if p.Preimage == nil {
		p.Preimage, p.Booked = preimage, p.expectedCost()
		py.passOn(p.ID, Ending{Preimage: preimage, Sent: p.Booked, Parts: len(p.Parts)})
	}
}

// passOn gives a preimage to whoever waits for it.
func (py *Payer) passOn(id htlc.PaymentID, e Ending) {
	if id.IsRelay() {
		py.host.Resolve(id.Channel, id.HTLC, htlc.Outcome{Preimage: e.Preimage})
	} else {
		py.host.Ended(id.Hash, e)
	}
}

// partFailed forgets a part whose money is ours again, and learns from why.
func (py *Payer) partFailed(p *payment, pt *part, o htlc.Outcome) {
	p.drop(func(other *part) bool { return other == pt })
	py.cfg.Meter.Count(meter.PartFailed)
	if !py.Searches() && !p.resumeAt.IsZero() { // It has waited only for its other parts.
		p.resumeAt = py.env.Now()
	}
	switch {
	case o.OnChain: // It is too late to try another route.
		p.Stopped, p.Failure = true, o.Local
	case o.Local != nil:
		py.refused(p, pt, o.Local)
	default:
		s := pt.Route.Explain(&p.To, pt.Secrets, o)
		if py.isRecalled(p, pt, s) {
			p.recalled++
			return
		}
		// A pause, a sleeping peer or an overload says nothing of a channel's balance.
		if s.kind == route.NoLiquidity && s.failure.Cause != 0 {
			s.kind = route.ChannelDown
		} else if pt.Searched && py.Searches() {
			py.cfg.Routes.Learn(p.resultOf(pt, s))
		}
		py.avoid(p, pt, s)
		py.awaitOthers(p, pt, s)
	}
}

func (p *payment) resultOf(pt *part, s Setback) route.Result {
	return route.Result{Payee: p.To.Payee, Path: pt.path(), Hop: s.Hop, Kind: s.kind, Policy: s.Terms}
}

// refused takes the word of our own channels.
func (py *Payer) refused(p *payment, pt *part, refusal *op.Error) {
	s := Setback{Err: refusal, Hop: route.OwnHop, kind: route.ChannelDown}
	switch {
	case refusal.Code == op.Unsupported && pt.Route.Local: // The same way is tried again, with a full onion.
		if i := indexOf(p.Nearby.Ways, pt.Route); i >= 0 {
			p.Nearby.Ways[i].Route.Local = false
		}
		return
	case refusal.Code == op.InsufficientFunds:
		s.kind = route.NoLiquidity
	case !pt.Searched && p.Relay != nil && !p.Stopped && htlc.SlackNeeded(refusal) > 0:
		p.LeastSlack = max(p.LeastSlack, htlc.SlackNeeded(refusal))
		py.namePrice(p, []route.Path{pt.path()}, refusal)
		return
	case !pt.Searched:
	case refusal.Code == op.NoRoute: // for its claim window, or a delta of its own
		p.Failures++
		p.LeastSlack = max(p.LeastSlack, py.margin(p)+bolt3.ClaimWindow, p.Horizon-pt.Expiry+1, htlc.SlackNeeded(refusal))
		return
	case refusal.Code.Retryable():
		p.Failures++
		p.hindered, p.Failure = append(p.hindered, p.resultOf(pt, s)), MoreUseful(p.Failure, refusal)
		return
	}
	py.avoid(p, pt, s)
}

// avoid keeps later parts from failing in the same way.
func (py *Payer) avoid(p *payment, pt *part, s Setback) {
	p.Failures++
	repriced, stopped := false, p.Stopped
	switch {
	case s.kind == route.Arrived:
		p.Stopped = true
	case py.passes(p, pt, s):
		p.setAside(pt, s)
	case pt.Searched:
		p.Failed = append(p.Failed, p.resultOf(pt, s))
		if s.Hop != route.OwnHop { // A hint may be a way as well as a path.
			p.Nearby.learn(pt, s)
		}
	case p.rotateHints(pt, s):
	case p.replaceHint(py.cfg.Self, pt, s):
		if p.has(open) && p.backoffs == 0 { // Those may be about to fail too, and cost less if they are planned together.
			py.backOff(p, s.Err)
		}
	case p.Relay != nil && py.Searches() && s.Hop == route.OwnHop && len(pt.Route.Hops) > 0:
		// A search knows our channels to that routing peer. Halves that were sent blindly might never add up, and would wait at the payee.
		p.Nearby = *p.Nearby.without(func(w Way) bool { return w.Route.sameNodes(pt.Route) })
	default:
		repriced = p.Nearby.learn(pt, s)
	}
	if repriced && pt.Route.Trampoline {
		if p.declined == nil {
			p.declined = prices{}
		}
		p.declined[pt.Route.Node(0)] = pt.Route.Hops[0].Policy
	}
	switch {
	case repriced && s.failure.Cause == 0: // With a cause, the price is asked only for now.
	case s.Final:
		p.Failure, p.refusedByPayee = s.Err, true
		if p.Relay != nil {
			p.Relay.passRefusal(s.failure)
		}
	case !stopped:
		p.Failure = MoreUseful(p.Failure, s.Err)
	}
}

// rotateHints takes a trampoline's word that it has found no way. If some hints have yet to fit into an onion, it puts
// those first and reports that another try is worth making.
func (p *payment) rotateHints(pt *part, s Setback) bool {
	if !pt.Route.Trampoline || !s.failure.Code.OfTrampoline() || s.Terms != nil {
		return false
	}
	if len(p.To.Paths) > 0 {
		return p.To.rotatePaths(pt.Delivered)
	}
	payload := p.To.forTrampoline(pt.Delivered)
	if p.hintsTried += len(payload.Hints); len(payload.Hints) == 0 || p.hintsTried >= len(p.To.Hints) {
		p.hintsTried = 0
		return false
	}
	p.To.Hints = slices.Concat(p.To.Hints[len(payload.Hints):], payload.Hints)
	return true
}

// replaceHint takes a hop's word that a hinted channel is gone. If another hint names the same nodes, the way goes on with that.
func (p *payment) replaceHint(self ln.NodeID, pt *part, s Setback) bool {
	i := indexOf(p.Nearby.Ways, pt.Route)
	if i < 0 || pt.Route.Trampoline || pt.Route.blinded() || s.kind != route.ChannelDown || !s.failure.Code.Permanent() {
		return false
	}
	left := p.To
	left.Hints = slices.DeleteFunc(slices.Clone(left.Hints), func(hint []ln.Hop) bool {
		return slices.EqualFunc(beyond(self, hint), pt.Route.Hops, func(a, b ln.Hop) bool { return a.Node == b.Node && a.Channel == b.Channel })
	})
	ways := WaysTo(self, &left)
	j := indexOf(ways, pt.Route)
	if j >= 0 {
		p.To, p.Nearby.Ways[i].Route = left, ways[j].Route
	}
	return j >= 0
}

// conclude ends a payment that is stopped, once no part of it can be paid any more.
func (py *Payer) conclude(p *payment) {
	if p.Doubted {
		py.inquire(p)
	}
	if !p.over() {
		return
	}
	py.reviseGuesses(p)
	final := !p.Doubted && !p.has(undecided)
	due, _ := p.left()
	switch {
	case p.Recorded:
		py.rebook(p)
	case p.Relay != nil && final:
		py.endRelay(p)
	case p.Relay != nil && p.Preimage != nil && due <= 0: // any further part is a loss
		py.endRelay(p)
		p.Recorded, p.Booked = true, p.spent()
		py.save(p)
	case p.Relay != nil:
	case p.Preimage != nil:
		py.rebook(p)
		if final && !p.isRefund() && p.undelivered() > 0 {
			py.host.Undelivered(p.ID.Hash, p.undelivered())
		}
	case final || p.has(undecided):
		py.host.Ended(p.ID.Hash, Ending{Failure: cmp.Or(p.unknown(), p.Failure)})
	case p.overdue:
		py.host.Ended(p.ID.Hash, Ending{Failure: errUnconfirmed})
	}
	if final {
		py.forget(p)
	}
	if final && p.isRefund() {
		py.retryRefund(p)
	}
}

// rebook corrects the books of a payment of ours that succeeded, if a part has come back all the same. It also books a refund.
func (py *Payer) rebook(p *payment) {
	spent := p.spent()
	if spent == p.Booked {
		return
	}
	hash := p.To.Hash
	if p.isRefund() {
		hash = ln.Hash(p.To.Metadata)
	}
	py.cfg.Feed.Post(ledger.Lost(py.cfg.Feed.Date(py.env.Now()), py.rowChannel(p), hash, spent-p.Booked))
	p.Booked = spent
	py.save(p)
}

// rowChannel is for a payment's rows of the ledger. A row belongs to the slot that its channel names, and the parts' channels may be in others.
func (py *Payer) rowChannel(p *payment) ln.ShortID {
	if p.Relay != nil {
		return p.ID.Channel
	}
	return py.cfg.Slots.OfKey(p.To.Hash[:]).Alias(0)
}
