package htlcswitch

import (
	"time"

	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/op"
)

// doubtFailure returns what a payment's failure must read as if a lost state may have paid it, or else nil.
// A retryable failure stays retryable if the payment may as well be a new one.
func (sw *Switch) doubtFailure(p *payment, pay *op.Pay, failure *op.Error) *op.Error {
	switch {
	case sw.mayBeRepeated(p):
		return errMayBeRepeated
	case sw.mayReuseLostKey(p, failure.Code), sw.seemsToPredate(pay.Issued, p.Created):
		return errMayPredate(failure)
	case !sw.mayPredate(pay.Issued, p.Created, failure.Code) && !sw.mayRetryLostKey(pay, p.Created):
		return nil
	case failure.Code.Retryable():
		return errThisTry(*failure)
	}
	return errMayPredate(failure)
}

// retriedFor is how long after a node has gone back to work its clients are taken to retry what they asked of its lost state.
const retriedFor = 30 * time.Minute

// mayRetryLostKey reports whether a payment was begun in that time, and has nothing but its key to tell it from a lost state's.
// Any invoice of that time may have come from an address. mayPredate covers those that follow the restore itself.
func (sw *Switch) mayRetryLostKey(pay *op.Pay, begun time.Time) bool {
	if pay.Keysend != nil {
		return sw.justResumed(begun) && pay.Keysend.Tagged(pay.Payee)
	}
	return sw.review != nil && time.Unix(pay.Issued, 0).Sub(sw.recovered).Abs() <= retriedFor
}

func (sw *Switch) justResumed(at time.Time) bool {
	return sw.review != nil && min(at.Sub(sw.review.restoredBy()).Abs(), at.Sub(sw.recovered).Abs()) <= retriedFor
}

// DoubtRefusal is shown each request before it is admitted. A payment that comes with its final refusal, as that of an
// expired invoice does, is judged like one that has failed here. If that makes it unknown, it has Begun.
func (sw *Switch) DoubtRefusal(request any) {
	keyed, ok := request.(*op.Keyed)
	if !ok || sw.review == nil || keyed.Refusal == nil || keyed.Refusal.Code.Retryable() {
		return
	}
	if b, ok := keyed.Request.(*op.BindKey); ok && keyed.Refusal.Code == op.Rejected && !sw.Begun(b) && sw.justResumed(sw.env.Now()) {
		keyed.Refusal = errMayPredate(keyed.Refusal) // An address's server may refuse because it has been paid.
	}
	pay, ok := keyed.Request.(*op.Pay)
	if !ok || sw.Begun(pay) {
		return
	}
	p, rival := sw.paymentFor(pay)
	if sw.sentByLostState(p, rival) {
		sw.endUnknown(p, rival, errMayBeSent)
	} else if doubt := sw.doubtFailure(p, pay, keyed.Refusal); doubt != nil {
		sw.endUnknown(p, rival, doubt)
	}
}

// endUnknown takes the results of paymentFor.
func (sw *Switch) endUnknown(p, rival *payment, why *op.Error) {
	if rival != nil {
		sw.setAside(rival)
	}
	p.Failure = why
	sw.finish(p, op.PaymentUnknown)
}

// mayReuseLostKey reports whether a payment was begun on a stale disk before the proof came, and could be tried again after that failure.
// A lost state may have paid its key under another hash, as a keysend or a payment to an address.
func (sw *Switch) mayReuseLostKey(p *payment, failure op.Code) bool {
	r := sw.review
	if r == nil || !failure.Retryable() || p.Created.After(r.Halted) {
		return false
	}
	// Once the clock has gone back, new payments have such dates too. But none is begun during the review, or is dated in the future.
	return !sw.setBackBehind(r.Halted) || sw.reviewing() || sw.setBackBehind(p.Created)
}

// mayHavePaid reports whether an invoice that we have no record of paying is old enough for a lost state to have paid it.
func (sw *Switch) mayHavePaid(pay *op.Pay) bool {
	return sw.review != nil && pay.Issued != 0 && pay.Issued <= sw.review.restoredBy().Unix() && sw.env.Get(hashKey(keyspace.Payments, pay.Hash)) == nil
}

const (
	// payeeClockSlack is how far ahead of ours any payee's clock is allowed to be.
	payeeClockSlack = 30 * time.Minute
	// wrongZone is the same for a payee that has refused its invoice, as it would a paid one.
	wrongZone = 26 * time.Hour
	// usualSkew is how far in the future an invoice may be dated before its date says nothing.
	usualSkew = time.Minute
)

// mayPredate reports whether an invoice that is dated after a restore may have been made before it, if its payment fails with that code.
// It is safe to try, since a payee refuses a paid invoice. But a failure does not show that it is unpaid.
// A node from its seed gets no plain slack: it has no channel yet, so its user would meet that doubt at every first payment.
func (sw *Switch) mayPredate(issued int64, begun time.Time, failure op.Code) bool {
	r, date := sw.review, time.Unix(issued, 0)
	switch {
	case r == nil || issued == 0:
		return false
	case sw.Forgetful() && date.Sub(begun) > usualSkew:
		return true
	case failure == op.Rejected:
		return date.Sub(r.restoredBy()) <= wrongZone
	}
	return !r.FromSeed && date.Sub(r.restoredBy()) <= payeeClockSlack
}

// seemsToPredate reports whether such an invoice bears both signs: it is dated just after the restore, by a clock that is ahead.
func (sw *Switch) seemsToPredate(issued int64, begun time.Time) bool {
	date := time.Unix(issued, 0)
	return sw.review != nil && date.Sub(begun) > usualSkew && date.Sub(sw.review.restoredBy()) <= payeeClockSlack
}

// predatesField marks the failure of a payment that is unknown only because its invoice or its key may predate a restore.
const predatesField = "invoice"

func errMayPredate(failure *op.Error) *op.Error {
	err := op.Errorf(op.OutcomeUnknown, "this try has failed (%s: %s), but the request may be older than the node's restore, so its lost state may have paid it", failure.Code, failure.Message)
	err.Field = predatesField
	return err
}

// errThisTry marks a retryable failure. The call gets it as usual, but the payment reads as unknown until its next try.
func errThisTry(failure op.Error) *op.Error {
	failure.Field = predatesField
	return &failure
}

func (p *payment) onlyThisTryFailed() bool {
	return p.Status == op.PaymentFailed && p.Failure.Field == predatesField && p.Failure.Code.Retryable()
}

// blocksHash reports whether no other key may try the hash of a payment, which may be nil.
func (p *payment) blocksHash() bool {
	return p != nil && p.Status != op.PaymentFailed && (p.Status != op.PaymentUnknown || p.Failure == nil || p.Failure.Field != predatesField)
}

// sentByLostState goes by the peers' word. It does not depend on an invoice's date, which is too late if the payee's clock is ahead of ours.
func (sw *Switch) sentByLostState(p, rival *payment) bool {
	unrecorded := p.Status == "" && (rival == nil || rival.Status == op.PaymentUnknown)
	return unrecorded && sw.Forgetful() && (sw.HasPayout(p.Hash) || sw.channels.ToldOfOffer(p.Hash))
}
