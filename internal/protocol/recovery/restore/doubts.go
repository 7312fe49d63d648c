package restore

import (
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/halt"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// This file has the questions that payments and invoices ask. Each answer is no on a shard that was never restored.

// Restored reports whether the shard has ever been, or has lately had an override.
func (rv *Reviewer) Restored() bool { return rv.review != nil || rv.override.Recent(rv.env) }

// BeforeOverride reports whether a date is before a recent override, whose lost records may have gone on from it.
func (rv *Reviewer) BeforeOverride(date time.Time) bool {
	return rv.override.Recent(rv.env) && !date.After(rv.override.At)
}

// DoubtsFailure reports whether a payment that failed at that time must not be shown so, though no peer has proved a loss.
// Only the peer that carried a repeat could, and it may stay away.
func (rv *Reviewer) DoubtsFailure(ended time.Time) bool {
	return rv.Unconfirmed() || rv.BeforeOverride(ended)
}

// DoubtsFailures reports whether DoubtsFailure holds for any time.
func (rv *Reviewer) DoubtsFailures() bool { return rv.DoubtsFailure(time.Time{}) }

// Inherits reports whether a record of that date may be from before this run of the shard.
func (rv *Reviewer) Inherits(created time.Time) bool {
	return created.Before(rv.outset.At) || rv.resumed && !created.After(rv.newest)
}

// Covers reports whether a review is under way, and the stale disk may have had a record of that date.
func (rv *Reviewer) Covers(created time.Time) bool {
	return rv.Reviewing() && !created.After(rv.review.until())
}

// MissedByWalk reports whether a record of that date, which no listing has, may be the stale disk's. It is in doubt for as long as it lasts.
func (rv *Reviewer) MissedByWalk(created time.Time) bool {
	return rv.review != nil && !created.After(group.Sooner(rv.review.Ceiling, rv.review.until()))
}

// Frozen reports whether the stale disk was found before it had decided anything, and when its run began. It must have been found.
func (rv *Reviewer) Frozen() (since time.Time, frozen bool) { return rv.review.At, rv.review.Frozen }

// OpenOnCopy reports whether an invoice with that expiry may have been open when the stale disk was copied.
func (rv *Reviewer) OpenOnCopy(expires time.Time) bool {
	return expires.IsZero() || !switchkit.ExpiryTime(expires).Before(rv.review.FirstExpiry)
}

// MayBeRepeated reports whether a lost state may have repeated a payment that is about to fail here, under its key or another.
func (rv *Reviewer) MayBeRepeated(created time.Time, status op.PaymentStatus) bool {
	r := rv.review
	return r != nil && (!created.After(r.restoredBy()) || status == op.PaymentUnknown && !created.After(r.until()))
}

// Predates reports whether an invoice is old enough for a lost state to have paid it.
func (rv *Reviewer) Predates(issued int64) bool {
	return rv.review != nil && issued != 0 && issued <= rv.review.restoredBy().Unix()
}

// MayPredateHalt reports whether a proof has halted the shard, and a request may have got its preimage or its invoice before that.
func (rv *Reviewer) MayPredateHalt(pay *op.Pay) bool {
	r := rv.review
	return r != nil && !r.Halted.IsZero() && (pay.Keysend != nil || pay.Issued != 0 && pay.Issued <= r.Halted.Add(payeeClockSlack).Unix())
}

// retriedFor is how long after a node has gone back to work its clients are taken to retry what they asked of its lost state.
const retriedFor = 30 * time.Minute

// MayRetryLostKey reports whether a payment was begun in that time, and has nothing but its key to tell it from a lost state's.
// Any invoice of that time may have come from an address. MayPredate covers those that follow the restore itself.
func (rv *Reviewer) MayRetryLostKey(pay *op.Pay, begun time.Time) bool {
	if pay.Keysend != nil {
		return rv.JustResumed(begun) && pay.Keysend.Tagged(pay.Payee)
	}
	return rv.review != nil && time.Unix(pay.Issued, 0).Sub(rv.recovered).Abs() <= retriedFor
}

func (rv *Reviewer) JustResumed(at time.Time) bool {
	return rv.review != nil && min(at.Sub(rv.review.restoredBy()).Abs(), at.Sub(rv.recovered).Abs()) <= retriedFor
}

// MayReuseLostKey reports whether a payment was begun on a stale disk before the proof came. However it has failed,
// a lost state may have paid its invoice, or its key under another hash, as a keysend or a payment to an address.
func (rv *Reviewer) MayReuseLostKey(created time.Time) bool {
	r := rv.review
	if r == nil || created.After(r.Halted) {
		return false
	}
	// Once the clock has gone back, new payments have such dates too. But none is begun during the review, or is dated in the future.
	return !rv.setBackBehind(r.Halted) || rv.Reviewing() || rv.setBackBehind(created)
}

const (
	// payeeClockSlack is how far ahead of ours any payee's clock is allowed to be.
	payeeClockSlack = 30 * time.Minute
	// wrongZone is the same for a payee that has refused its invoice, as it would a paid one.
	wrongZone = 26 * time.Hour
	// usualSkew is how far in the future an invoice may be dated before its date says nothing.
	usualSkew = time.Minute
)

// MayPredate reports whether an invoice that is dated after a restore may have been made before it, if its payment fails with that code.
// It is safe to try, since a payee refuses a paid invoice. But a failure does not show that it is unpaid.
// A wallet from its seed gets no plain slack: it has no channel yet, so its user would meet that doubt at every first payment.
// A hub does, since even its own machines' clocks differ.
// No margin covers every clock, so the date counts for nothing while a key with no history may be a lost state's.
func (rv *Reviewer) MayPredate(pay *op.Pay, begun time.Time, failure op.Code) bool {
	r, date := rv.review, time.Unix(pay.Issued, 0)
	switch {
	case pay.NoHistory && rv.AwaitsRetries():
		return true
	case r == nil || pay.Issued == 0:
		return false
	case rv.Forgetful() && date.Sub(begun) > usualSkew:
		return true
	case failure == op.Rejected:
		return date.Sub(r.restoredBy()) <= wrongZone
	}
	return (!r.FromSeed || rv.shard.Hub) && date.Sub(r.restoredBy()) <= payeeClockSlack
}

// SeemsToPredate reports whether such an invoice bears both signs: it is dated just after the restore, by a clock that is ahead.
func (rv *Reviewer) SeemsToPredate(issued int64, begun time.Time) bool {
	date := time.Unix(issued, 0)
	return rv.review != nil && date.Sub(begun) > usualSkew && date.Sub(rv.review.restoredBy()) <= payeeClockSlack
}

// Forgetful reports whether a restore is so recent that a missing record proves nothing.
func (rv *Reviewer) Forgetful() bool {
	return rv.review != nil && rv.env.Now().Sub(rv.review.restoredBy()) < halt.ForgetfulFor
}

// Missing returns the answer for a payment or an invoice of which there is no record.
func (rv *Reviewer) Missing(field, message string) *op.Error {
	if rv.Forgetful() {
		return ErrForgotten
	}
	if rv.Unconfirmed() {
		return errUnheard
	}
	if rv.override.Recent(rv.env) {
		return errOverridden
	}
	return &op.Error{Code: op.NotFound, Field: field, Message: message}
}
