package payer

import (
	"strings"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/route"
)

// Setback is what a payer learns from an HTLC that its peer has failed.
type Setback struct {
	Err *op.Error
	// Final says that the payee itself refused, so that no other route would do better.
	Final bool
	// Hop counts from our peer to the node that wrote the failure.
	Hop int
	// Terms, if set, are those that this hop has asked for instead of the route's.
	Terms *ln.Policy

	kind    route.Kind
	failure onion.Failure
}

// Explain reads the failure of an HTLC that Offer made.
func (r Route) Explain(to *Recipient, secrets []onion.Secret, o htlc.Outcome) Setback {
	if onion.Code(o.Malformed) == onion.InvalidBlinding && r.blinded() && len(r.Hops) == 1 {
		return r.explainBlinded(onion.Failure{Code: onion.InvalidBlinding})
	}
	if o.Malformed != 0 {
		err := op.Errorf(op.NoRoute, "peer %v could not read the payment (%v)", r.Node(0), onion.Code(o.Malformed))
		return Setback{Err: err, Hop: route.OwnHop, kind: route.ChannelDown}
	}
	hop, f, unreadable := onion.Unwrap(secrets, o.Reason)
	if unreadable != nil {
		return Setback{Err: op.Errorf(op.Unavailable, "the payment was turned down, but %v", unreadable), kind: route.Unreadable}
	}
	if r.blinded() {
		// The node before the path reports for an introduction node that has answered as if from inside it.
		start, isPayee := len(r.Hops)-1, len(secrets) == len(r.Hops)
		if f.Code == onion.InvalidBlinding && hop >= start-1 || hop >= start && !isPayee {
			return r.explainBlinded(f)
		} else if hop == start {
			hop = len(r.Hops)
		}
	}
	if r.Trampoline && f.Code.OfTrampoline() {
		hop = 0 // Any other failure under the inner secret is the payee's, passed on.
	}
	s := Setback{Hop: hop, kind: kindOf(f.Code), failure: f}
	s.Err, s.Final = r.describe(to, hop, f)
	// The failure's MAC shows that the terms are that hop's, so an update's signature needs no check.
	switch {
	case hop == len(r.Hops):
		s.kind = route.Arrived
	case r.Trampoline && f.Code == onion.TrampolineFeeOrExpiry:
		s.kind, s.Terms = route.NewPolicy, &f.Price
	case s.kind == route.NewPolicy && f.Update != nil:
		s.Terms = &f.Update.Policy
	}
	return s
}

func kindOf(code onion.Code) route.Kind {
	switch {
	case code == onion.TemporaryChannelFailure:
		return route.NoLiquidity
	case code == onion.FeeInsufficient, code == onion.IncorrectExpiry:
		return route.NewPolicy
	case code.OfNode():
		return route.NodeDown
	}
	return route.ChannelDown
}

// unknownNext ends the words for unknown_next_peer, which lnd also says of a peer that is only disconnected.
const unknownNext = "does not have the next channel, or its peer is offline"

// describe turns a hop's failure into an error for the payer.
func (r Route) describe(to *Recipient, hop int, f onion.Failure) (err *op.Error, final bool) {
	node, payee := r.Node(hop), hop == len(r.Hops)
	switch {
	case f.Cause == onion.CauseRepeated && payee && to.Keysend.Tagged(node):
		return op.Errorf(op.OutcomeUnknown, "the payee says that this keysend was paid before, so a state that the node has lost may have made it"), true
	case f.Code == onion.IncorrectDetails && payee && int64(f.Height)+int64(to.FinalDelta) > int64(to.Expiry):
		return op.Errorf(op.Unavailable, "too many blocks were found before the payment arrived"), true
	case f.Code == onion.IncorrectDetails && payee:
		return op.Errorf(op.Rejected, "the payee refused: its invoice is unknown, expired, cancelled, paid, or for another amount"), true
	case f.Code.Permanent() && payee:
		return op.Errorf(op.Rejected, "the payee refused (%v)", f.Code), true
	case f.Code == onion.UnknownNextTrampoline:
		return op.Errorf(op.NoRoute, "hub %v knows no route to the payee", node), false
	case f.Code == onion.TrampolineFeeOrExpiry && f.Cause == 0:
		return op.Errorf(op.NoRoute, "hub %v has found no route at the price that it was paid", node), false
	case f.Code == onion.TrampolineFeeOrExpiry && f.Cause >= onion.CauseOther:
		return op.Errorf(op.Unavailable, "hub %v has found no route that can carry the payment now at the price that it was paid", node), false
	case f.Code == onion.UnknownNextPeer && f.Cause != onion.CauseGone && !r.Trampoline && !r.Hops[hop].Channel.IsAlias() && !r.Hops[hop].Channel.IsOrder():
		return op.Errorf(op.Unavailable, "node %v %s", node, unknownNext), false
	case f.Code.Permanent(), f.Code == onion.FeeInsufficient, f.Code == onion.IncorrectExpiry,
		f.Code == onion.AmountBelowMinimum, f.Code == onion.ExpiryTooFar:
		return op.Errorf(op.NoRoute, "node %v would not forward the payment (%v)", node, f.Code), false
	case f.Cause == onion.CausePaused:
		return op.Errorf(op.Paused, "the next channel of node %v is paused for a splice", node), false
	case f.Cause == onion.CauseOffline, f.Code == onion.ChannelDisabled:
		return op.Errorf(op.PeerOffline, "the next peer of node %v is offline", node), false
	case f.Cause == onion.CauseBusy:
		return op.Errorf(op.Busy, "node %v has too many payments in flight", node), false
	case f.Code == onion.TemporaryTrampolineFailure:
		return op.Errorf(op.Unavailable, "hub %v has found no route that can carry the payment now", node), false
	}
	return op.Errorf(op.Unavailable, "node %v cannot take the payment now (%v)", node, f.Code), false
}

// MoreUseful picks which of two routes' failures to report; the earlier may be nil. A retryable one
// wins, because then the payment as a whole may still succeed.
func MoreUseful(earlier, later *op.Error) *op.Error {
	rank := func(e *op.Error) int {
		switch {
		case e == nil:
			return 0
		case e.Code == op.NotFound:
			return 1
		case !e.Code.Retryable():
			return 2
		case strings.HasSuffix(e.Message, unknownNext): // It is the least likely to pass.
			return 3
		}
		return 4
	}
	if rank(later) > rank(earlier) {
		return later
	}
	return earlier
}
