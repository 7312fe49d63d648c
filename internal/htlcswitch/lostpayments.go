package htlcswitch

import (
	"time"

	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/op"
)

// doubtFailure returns what a payment's failure must read as if a lost state may have paid it, or else nil.
func (sw *Switch) doubtFailure(p *payment, issued int64, failure *op.Error) *op.Error {
	switch {
	case sw.mayBeRepeated(p):
		return errMayBeRepeated
	case sw.mayPredate(issued, p.Created, failure.Code), sw.mayReuseLostKey(p, failure.Code):
		return errMayPredate(failure)
	}
	return nil
}

// DoubtRefusal is shown each request before it is admitted. A payment that comes with its final refusal, as that of an
// expired invoice does, is judged like one that has failed here. If that makes it unknown, it has Begun.
func (sw *Switch) DoubtRefusal(request any) {
	keyed, ok := request.(*op.Keyed)
	if !ok || sw.review == nil || keyed.Refusal == nil || keyed.Refusal.Code.Retryable() {
		return
	}
	pay, ok := keyed.Request.(*op.Pay)
	if !ok || sw.Begun(pay) {
		return
	}
	p, rival := sw.paymentFor(pay)
	if sw.sentByLostState(p, rival) {
		sw.endUnknown(p, rival, errMayBeSent)
	} else if doubt := sw.doubtFailure(p, pay.Issued, keyed.Refusal); doubt != nil {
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
	case r == nil || issued == 0 || failure.Retryable():
		return false
	case sw.Forgetful() && date.Sub(begun) > usualSkew:
		return true
	case failure == op.Rejected:
		return date.Sub(r.restoredBy()) <= wrongZone
	}
	return !r.FromSeed && date.Sub(r.restoredBy()) <= payeeClockSlack
}

// predatesField marks the failure of a payment that is unknown only because its invoice or its key may predate a restore.
const predatesField = "invoice"

func errMayPredate(failure *op.Error) *op.Error {
	err := op.Errorf(op.OutcomeUnknown, "this try has failed (%s: %s), but the request may be older than the node's restore, so its lost state may have paid it", failure.Code, failure.Message)
	err.Field = predatesField
	return err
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
