package htlcswitch

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/payer"
)

// A payment of ours first tries its hints, whole and one at a time, which is all that it takes inside a hub. This
// file decides whether the Payer takes over after that, and joins the two.

// orderFor returns what the Payer should try for a payment that no hint has carried, or else the failure to report.
// age is for how long it has been retried.
func (sw *Switch) orderFor(pay *op.Pay, failure *op.Error, age time.Duration) (*payer.Order, *op.Error) {
	to := recipient(pay, sw.channels.Height())
	to.ShortOnion = false
	var nearby payer.Nearby
	search := sw.payer.Searches() && pay.Channel == 0 && (failure.Code == op.NotFound || !insideHub(pay) || pay.Hints[0][0].Node != sw.id)
	switch {
	case search:
		if sw.cfg.Hub && len(pay.Outlets) > 0 {
			nearby = payer.Hinted(sw.id, &to, pay.Outlets)
		}
	case sw.cfg.Hub:
		if failure.Code == op.InsufficientFunds && to.MultiPart && pay.Channel == 0 {
			nearby = payer.Nearby{Ways: payer.WaysTo(sw.id, &to)}.Halved(pay.Amount)
		}
	default:
		nearby, failure = sw.nearbyFor(pay, &to, failure, age)
	}
	if !search && len(nearby.Ways) == 0 {
		return nil, reported(failure)
	}
	order := &payer.Order{To: to, FeeLimit: feeLimit(pay), MaxExpiry: uint32(sw.channels.Height()) + MaxExpiry, Nearby: nearby, Age: age}
	if failure.Code != op.InsufficientFunds || sw.cfg.Hub {
		order.Failure = failure
	}
	return order, nil
}

// outageAfter is for how long a payment is retried before it goes round a channel that is offline.
// One that has only dropped its link is back long before another hub would give the payment up.
const outageAfter = 20 * time.Second

// nearbyFor is orderFor's choice on a node that is no hub. It has the hints on which parts may fit, and the
// trampolines that may know another way.
func (sw *Switch) nearbyFor(pay *op.Pay, to *payer.Recipient, failure *op.Error, age time.Duration) (nearby payer.Nearby, _ *op.Error) {
	ours, theirs := failure.Code == op.InsufficientFunds, failure.Code == op.Unavailable && len(pay.Hints) > 1
	// Our own channel says Rejected while it closes, and PeerOffline until it has opened.
	lacking := failure.Code == op.NotFound || failure.Code == op.Rejected
	if failure.Code == op.PeerOffline {
		open := sw.openToHints(pay, to)
		if age >= outageAfter {
			open = slices.DeleteFunc(open, func(o op.Outlet) bool { return o.Away() })
		}
		lacking = len(open) == 0
		ours = !lacking && !slices.ContainsFunc(open, func(o op.Outlet) bool { return o.Away() || o.Soon >= pay.Amount })
	}
	// Only one hint's failure is reported. It may hide that another lacked only our funds, or that parts would cost less.
	if failure.Code == op.NoRoute || failure.Code == op.Unavailable || failure.Code == op.Rejected {
		ours = sw.outgrowsAChannel(pay)
	}
	detours := lacking || ours ||
		!insideHub(pay) && len(pay.Hints) > 0 && (failure.Code == op.Unavailable || failure.Code == op.PeerOffline || failure.Code == op.NoRoute)
	if !detours && !theirs {
		return nearby, failure
	}
	outlets := sw.outlets(pay)
	if ours && len(outlets) < 2 {
		return nearby, failure
	}
	nearby.Outlets = outlets
	switch {
	case to.MultiPart && ours:
		nearby = payer.Hinted(sw.id, to, outlets)
	case to.MultiPart && theirs:
		nearby = payer.Hinted(sw.id, to, outlets).Halved(pay.Amount)
	}
	if !detours {
		return nearby, failure
	}
	if ours || failure.Code == op.PeerOffline { // That hub would use the same channel, at its higher price.
		outlets = slices.DeleteFunc(slices.Clone(outlets), func(o op.Outlet) bool { return onlyThrough(pay, o.Peer) })
	}
	trampolines, refusal := payer.Trampolines(pay, outlets)
	if refusal != nil && failure.Code == op.NotFound {
		failure = refusal
	}
	if away := errHubAway(pay, outlets, nearby.Outlets); away != nil && (lacking || ours) {
		failure = away
	}
	nearby.Ways = append(nearby.Ways, trampolines.Ways...)
	return nearby, failure
}

// outgrowsAChannel reports whether a route begins at a peer to which we have channels, all too small for the payment.
func (sw *Switch) outgrowsAChannel(pay *op.Pay) bool {
	outlets := sw.outlets(pay)
	return len(outlets) > 1 && slices.ContainsFunc(ways(sw.id, pay), func(w way) bool {
		var most ln.Msat
		for _, o := range outlets {
			if o.Peer == w.Peer {
				most = max(most, o.Soon, 1)
			}
		}
		return 0 < most && most < pay.Amount+w.Fee
	})
}

// openToHints lists the open channels that lead to the payee, or to the start of one of its hints.
func (sw *Switch) openToHints(pay *op.Pay, to *payer.Recipient) []op.Outlet {
	return slices.DeleteFunc(sw.outlets(pay), func(o op.Outlet) bool {
		return o.Opening() || len(payer.Hinted(sw.id, to, []op.Outlet{o}).Ways) == 0
	})
}

// errHubAway returns a retryable failure if all our channels can send a payment only with one to a hub that is offline.
func errHubAway(pay *op.Pay, toHubs, all []op.Outlet) *op.Error {
	var online, most ln.Msat
	for _, o := range all {
		if most += o.Soon; !o.Away() {
			online += o.Soon
		}
	}
	i := slices.IndexFunc(toHubs, func(o op.Outlet) bool {
		return o.Away() && o.Soon > 0 && (pay.MultiPart || o.Soon > pay.Amount)
	})
	if i < 0 || pay.Keysend != nil || most <= pay.Amount || online > pay.Amount {
		return nil
	}
	return op.Errorf(op.PeerOffline, "the payment needs channel %v, which is not online", toHubs[i].Channel)
}

// insideHub reports whether all of a payment's hints are one spliced hub's private channels to the payee, so that no detour could help.
func insideHub(pay *op.Pay) bool {
	foreign := func(hint []ln.Hop) bool {
		return len(hint) != 1 || !hint[0].Channel.IsAlias() && !hint[0].Channel.IsOrder()
	}
	return len(pay.Hints) > 0 && !slices.ContainsFunc(pay.Hints, foreign) && onlyThrough(pay, pay.Hints[0][0].Node)
}

// MayStraddle reports whether a hub may have to split a payment between its own channels to the payee and the network.
// The request should then have those as its Outlets.
func MayStraddle(hub ln.NodeID, pay *op.Pay) bool {
	return pay.MultiPart && !onlyThrough(pay, hub) && slices.ContainsFunc(pay.Hints, func(hint []ln.Hop) bool { return len(hint) == 1 && hint[0].Node == hub })
}

// onlyThrough reports whether a payment has hints, and all are channels between one node and the payee.
func onlyThrough(pay *op.Pay, node ln.NodeID) bool {
	return len(pay.Hints) > 0 && !slices.ContainsFunc(pay.Hints, func(hint []ln.Hop) bool { return len(hint) != 1 || hint[0].Node != node })
}

// outlets lists the channels that a payment may use.
func (sw *Switch) outlets(pay *op.Pay) []op.Outlet {
	outlets := slices.Clone(pay.Outlets)
	if outlets == nil {
		outlets = sw.channels.Outlets()
	}
	return slices.DeleteFunc(outlets, func(o op.Outlet) bool { return pay.Channel != 0 && o.Channel != pay.Channel })
}

func reported(failure *op.Error) *op.Error {
	if failure.Code == op.NotFound {
		return payer.ErrNoWay
	}
	return failure
}

func (sw *Switch) quote(c *group.Call, q *op.QuotePay) {
	order, refusal := sw.orderFor(&q.Pay, &q.Failure, 0)
	if refusal != nil {
		c.Reply(refusal)
		return
	}
	sw.payer.Quote(c, order)
}

// Found takes the answer of a route search.
func (sw *Switch) Found(s *payer.Search) { sw.payer.Found(s) }

// Connected says that a peer of this shard has.
func (sw *Switch) Connected(peer ln.NodeID) { sw.payer.Connected(peer) }

// payerHost is the Switch as its Payer sees it.
type payerHost Switch

func (h *payerHost) Unable() *op.Error   { return (*Switch)(h).unable() }
func (h *payerHost) ExpiryDelta() uint16 { return h.policies.LeastExpiryDelta(h.env.Now()) }

func (h *payerHost) Offer(o *htlc.Offer) *op.Error {
	sw := (*Switch)(h)
	if !htlc.IsForward(o.Origin) && !o.Doubtful {
		if err := sw.barred(payer.Route{Channel: o.Channel, Payee: o.Peer}, o.Age); err != nil {
			return err
		}
	}
	return sw.offer(o)
}

func (h *payerHost) MayRelay(channel ln.ShortID, id uint64) bool {
	return h.channels.MayRelay(channel, id)
}

func (h *payerHost) PeerOf(channel ln.ShortID) (ln.NodeID, bool) { return h.channels.PeerOf(channel) }

func (h *payerHost) KeysendTerms() (delta, expiry uint32) {
	to := recipient(&op.Pay{}, h.channels.Height())
	return to.FinalDelta, to.Expiry
}

func (h *payerHost) Resolve(channel ln.ShortID, id uint64, o htlc.Outcome) {
	(*Switch)(h).resolve(channel, id, o)
}

func (h *payerHost) Inquire(q payer.Inquiry) {
	for shard, part := range h.cfg.Slots.Divide((*partInquiry)(&q)) {
		(*Switch)(h).deliver(shard, part.(*partInquiry))
	}
}

func (h *payerHost) Ended(hash ln.Hash, e payer.Ending) {
	sw := (*Switch)(h)
	switch p := sw.payment(hashKey(keyspace.Payments, hash)); {
	case p == nil || p.Status == op.PaymentSucceeded:
	case e.Preimage != nil:
		p.Preimage, p.Failure, p.Fee = *e.Preimage, nil, max(0, e.Sent-p.Amount)
		if e.Parts > 1 {
			p.Parts = e.Parts
		}
		sw.finish(p, op.PaymentSucceeded)
	case p.Status == op.PaymentUnknown && p.Failure.Message == errMayBeFinished.Message: // A frozen channel's refusal says nothing of the lost state.
	case e.Failure.Code != op.OutcomeUnknown:
		p.Failure = reported(e.Failure)
		sw.finish(p, op.PaymentFailed)
	case p.Status != op.PaymentUnknown:
		p.Failure = e.Failure
		sw.finish(p, op.PaymentUnknown)
	}
}
