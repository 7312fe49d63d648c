package payments

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/payer"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// This file decides whether the Payer takes over a payment that no hint has carried, and joins the two.

// orderFor returns what the Payer should try for a payment that no hint has carried, or else the failure to report.
// age is for how long it has been retried.
func (snd *Sender) orderFor(pay *op.Pay, failure *op.Error, age time.Duration) (*payer.Order, *op.Error) {
	if len(pay.Paths) > 0 {
		return snd.blindedOrder(pay, age)
	}
	to := recipient(pay, snd.shard.Height())
	to.ShortOnion = false
	var nearby payer.Nearby
	search := snd.cfg.Payer.Searches() && pay.Channel == 0 && (failure.Code == op.NotFound || !insideHub(pay) || pay.Hints[0][0].Node != snd.shard.ID)
	switch {
	case search:
		if snd.shard.Hub && len(pay.Outlets) > 0 {
			nearby = payer.Hinted(snd.shard.ID, &to, pay.Outlets)
		}
	case snd.shard.Hub:
		if failure.Code == op.InsufficientFunds && to.MultiPart && pay.Channel == 0 {
			nearby = payer.Nearby{Ways: payer.WaysTo(snd.shard.ID, &to)}.Halved(pay.Amount)
		}
	default:
		nearby, failure = snd.nearbyFor(pay, &to, failure, age)
	}
	if !search && len(nearby.Ways) == 0 {
		return nil, snd.blameOwnChannels(pay, reported(failure))
	}
	order := &payer.Order{To: to, FeeLimit: feeLimit(pay), MaxExpiry: uint32(snd.shard.Height()) + switchkit.MaxExpiry, Nearby: nearby, Age: age}
	if failure.Code != op.InsufficientFunds || snd.shard.Hub {
		order.Failure = failure
	}
	return order, nil
}

// outageAfter is for how long a payment is retried before it goes round a channel that is offline.
// One that has only dropped its link is back long before another hub would give the payment up.
const outageAfter = 20 * time.Second

// nearbyFor is orderFor's choice on a node that is no hub. It has the hints on which parts may fit, and the
// trampolines that may know another way.
func (snd *Sender) nearbyFor(pay *op.Pay, to *payer.Recipient, failure *op.Error, age time.Duration) (nearby payer.Nearby, _ *op.Error) {
	ours, theirs := failure.Code == op.InsufficientFunds, failure.Code == op.Unavailable && len(pay.Hints) > 1
	// Our own channel says Rejected while it closes, and PeerOffline until it has opened.
	lacking := failure.Code == op.NotFound || failure.Code == op.Rejected
	if failure.Code == op.PeerOffline {
		open := snd.openToHints(pay, to)
		if age >= outageAfter {
			open = slices.DeleteFunc(open, func(o op.Outlet) bool { return o.Away() })
		}
		lacking = len(open) == 0
		ours = !lacking && !slices.ContainsFunc(open, func(o op.Outlet) bool { return o.Away() || o.Soon >= pay.Amount })
	}
	// Only one hint's failure is reported. It may hide that another lacked only our funds, or that parts would cost less.
	if failure.Code == op.NoRoute || failure.Code == op.Unavailable || failure.Code == op.Rejected {
		ours = snd.outgrowsAChannel(pay)
	}
	detours := lacking || ours ||
		!insideHub(pay) && len(pay.Hints) > 0 && (failure.Code == op.Unavailable || failure.Code == op.PeerOffline || failure.Code == op.NoRoute)
	if !detours && !theirs {
		return nearby, failure
	}
	outlets := snd.outlets(pay)
	if ours && len(outlets) < 2 {
		return nearby, failure
	}
	nearby.Outlets = outlets
	switch {
	case to.MultiPart && ours:
		nearby = payer.Hinted(snd.shard.ID, to, outlets)
	case to.MultiPart && theirs:
		nearby = payer.Hinted(snd.shard.ID, to, outlets).Halved(pay.Amount)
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
	if away := errHubAway(pay, outlets, nearby.Outlets); away != nil && refusal != payer.ErrNeedsTrust {
		failure = payer.MoreUseful(failure, away)
	}
	nearby.Ways = append(nearby.Ways, trampolines.Ways...)
	return nearby, failure
}

// outgrowsAChannel reports whether a route begins at a peer to which we have channels, all too small for the payment.
func (snd *Sender) outgrowsAChannel(pay *op.Pay) bool {
	outlets := snd.outlets(pay)
	return len(outlets) > 1 && slices.ContainsFunc(ways(snd.shard.ID, pay), func(w way) bool {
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
func (snd *Sender) openToHints(pay *op.Pay, to *payer.Recipient) []op.Outlet {
	return slices.DeleteFunc(snd.outlets(pay), func(o op.Outlet) bool {
		return o.Opening() || len(payer.Hinted(snd.shard.ID, to, []op.Outlet{o}).Ways) == 0
	})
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
func (snd *Sender) outlets(pay *op.Pay) []op.Outlet {
	outlets := slices.Clone(pay.Outlets)
	if outlets == nil {
		outlets = snd.channels.Outlets()
	}
	return slices.DeleteFunc(outlets, func(o op.Outlet) bool { return pay.Channel != 0 && o.Channel != pay.Channel })
}

func reported(failure *op.Error) *op.Error {
	if failure.Code == op.NotFound {
		return payer.ErrNoWay
	}
	return failure
}

func (snd *Sender) quote(c *group.Call, q *op.QuotePay) {
	order, refusal := snd.orderFor(&q.Pay, &q.Failure, 0)
	if refusal != nil {
		c.Reply(refusal)
		return
	}
	snd.cfg.Payer.Quote(c, order)
}

// KeysendTerms is as in payer.Host.
func (snd *Sender) KeysendTerms() (delta, expiry uint32) {
	to := recipient(&op.Pay{}, snd.shard.Height())
	return to.FinalDelta, to.Expiry
}

// Ended takes the end of a payment that the Payer has taken over.
func (snd *Sender) Ended(hash ln.Hash, e payer.Ending) {
	switch p := snd.payment(switchkit.HashKey(keyspace.Payments, hash)); {
	case p == nil || p.Status == op.PaymentSucceeded:
	case e.Preimage != nil:
		p.Preimage, p.Failure, p.Fee = *e.Preimage, nil, max(0, e.Sent-p.Amount)
		if e.Parts > 1 {
			p.Parts = e.Parts
		}
		snd.finish(p, op.PaymentSucceeded)
	case p.Status == op.PaymentUnknown && p.Failure.Message == errMayBeFinished.Message: // A frozen channel's refusal says nothing of the lost state.
	case e.Failure.Code != op.OutcomeUnknown:
		p.Failure = reported(e.Failure)
		if p.Flight != nil {
			p.Failure = snd.blameOwnChannels(p.Flight.Request, p.Failure)
		}
		snd.finish(p, op.PaymentFailed)
	case p.Status != op.PaymentUnknown:
		p.Failure = e.Failure
		snd.finish(p, op.PaymentUnknown)
	}
}
