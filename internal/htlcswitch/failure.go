package htlcswitch

import (
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onion"
	"harborlane.example/spliced/internal/op"
)

// failureFor tells a payer why the next channel refused. A lack of funds is given no cause, so that
// it does not reveal a balance.
func failureFor(refusal *op.Error, amount ln.Msat) onion.Failure {
	f := onion.Failure{Code: onion.TemporaryChannelFailure}
	switch refusal.Code {
	case op.NotFound:
		f.Code = onion.UnknownNextPeer
	case op.Rejected, op.Unsupported, op.OutcomeUnknown:
		f.Code = onion.PermanentChannelFailure
	case op.Invalid:
		f.Code, f.Amount = onion.AmountBelowMinimum, uint64(amount)
	case op.NoRoute:
		f.Code = onion.IncorrectExpiry
		if refusal.Field == feeField {
			f.Code = onion.FeeInsufficient
		}
	case op.Paused:
		f.Cause = onion.CausePaused
	case op.PeerOffline:
		f.Cause = onion.CauseOffline
	case op.Busy:
		f.Cause = onion.CauseBusy
	}
	return f
}

// refusalCause gives an oversized HTLC no cause, as for a lack of funds.
func refusalCause(in *htlc.Incoming) (cause onion.Cause) {
	if in.Oversized {
		return cause
	}
	return onion.CauseBusy
}

// causeOf names a failure of our own making, for the metrics.
func causeOf(f *onion.Failure) op.Code {
	switch {
	case f.Cause == onion.CausePaused:
		return op.Paused
	case f.Cause == onion.CauseOffline:
		return op.PeerOffline
	case f.Cause == onion.CauseBusy:
		return op.Busy
	case f.Code == onion.TemporaryChannelFailure:
		return op.InsufficientFunds
	case f.Code == onion.TemporaryNodeFailure:
		return op.Unavailable
	case f.Code == onion.UnknownNextPeer:
		return op.NotFound
	}
	return op.Invalid
}

// setback is what a payer learns from a failed HTLC.
type setback struct {
	err *op.Error
	// final says that the payee itself refused, so that no other route would do better.
	final bool
	// terms, if set, are those that a hop of the route has asked for instead of the hint's.
	terms *ln.Policy
	hop   int
}

// explain reads the failure of a payment's current attempt.
func (p *payment) explain(rt route, o htlc.Outcome) setback {
	if o.Malformed != 0 {
		return setback{err: op.Errorf(op.NoRoute, "peer %v could not read the payment (%v)", rt.node(0), onion.Code(o.Malformed))}
	}
	hop, f, unreadable := onion.Unwrap(p.Flight.Secrets, o.Reason)
	if unreadable != nil {
		return setback{err: op.Errorf(op.Unavailable, "the payment was turned down, but %v", unreadable)}
	}
	s := setback{hop: hop}
	s.err, s.final = p.describe(rt, hop, f)
	// The failure's MAC shows that the update is that hop's, so its signature needs no check.
	if f.Update != nil && (f.Code == onion.FeeInsufficient || f.Code == onion.IncorrectExpiry) {
		s.terms = &f.Update.Policy
	}
	return s
}

// describe turns a hop's failure into an error for the payer.
func (p *payment) describe(rt route, hop int, f onion.Failure) (err *op.Error, final bool) {
	node, payee := rt.node(hop), hop == len(rt.hops)
	switch {
	case f.Code == onion.IncorrectDetails && payee && int64(f.Height)+int64(finalDelta(p.Flight.Request)) > int64(p.Flight.FinalExpiry):
		return op.Errorf(op.Unavailable, "too many blocks were found before the payment arrived"), true
	case f.Code == onion.IncorrectDetails && payee:
		return op.Errorf(op.Rejected, "the payee refused: its invoice is unknown, expired, cancelled, paid, or for another amount"), true
	case f.Code.Permanent() && payee:
		return op.Errorf(op.Rejected, "the payee refused (%v)", f.Code), true
	case f.Code.Permanent(), f.Code == onion.FeeInsufficient, f.Code == onion.IncorrectExpiry,
		f.Code == onion.AmountBelowMinimum, f.Code == onion.ExpiryTooFar:
		return op.Errorf(op.NoRoute, "node %v would not forward the payment (%v)", node, f.Code), false
	case f.Cause == onion.CausePaused:
		return op.Errorf(op.Paused, "the next channel of node %v is paused for a splice", node), false
	case f.Cause == onion.CauseOffline, f.Code == onion.ChannelDisabled:
		return op.Errorf(op.PeerOffline, "the next peer of node %v is offline", node), false
	case f.Cause == onion.CauseBusy:
		return op.Errorf(op.Busy, "node %v has too many payments in flight", node), false
	}
	return op.Errorf(op.Unavailable, "node %v cannot take the payment now (%v)", node, f.Code), false
}

// moreUseful picks which of two routes' failures to report; the earlier may be nil. A retryable one
// wins, because then the payment as a whole may still succeed.
func moreUseful(earlier, later *op.Error) *op.Error {
	rank := func(e *op.Error) int {
		switch {
		case e == nil:
			return 0
		case e.Code == op.NotFound:
			return 1
		case !e.Code.Retryable():
			return 2
		}
		return 3
	}
	if rank(later) > rank(earlier) {
		return later
	}
	return earlier
}
