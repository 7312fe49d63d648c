package admission

import "time"

// A payer whose first attempt is told to wait for longer than holdOffFrom asks for no new payment during the excess,
// up to longestHoldOff. Otherwise a surge would spend the hub's time on refusals, in proportion to its size.
const holdOffFrom, longestHoldOff = time.Second, 5 * time.Second

// Backoff is the payer's side of admission control. From a hub's last refusals it tells which payments would be
// refused too, so that the payer can fail those without asking. The zero value bars nothing.
type Backoff struct {
	// Retries of payments that were begun at begun or later do not ask before retryAt.
	begun, retryAt time.Time
	// First attempts do not ask before firstAt, and are told to wait for retryAfter.
	firstAt    time.Time
	retryAfter time.Duration
	// told is when the hub said that it is overloaded, and asked the wait that set retryAt.
	told  time.Time
	asked time.Duration
}

// NewBackoff is for a hub that has just said that it is overloaded.
func NewBackoff(now time.Time) *Backoff { return &Backoff{told: now} }

// Begun returns when a payment of some age began to wait for this overload. An outage before that is no reason to wait longer.
func (b *Backoff) Begun(now time.Time, age time.Duration) time.Time {
	return now.Add(-min(age, now.Sub(b.told).Abs()))
}

// Refused notes the refusal of a payment that was first tried at begun.
func (b *Backoff) Refused(now, begun time.Time, firstAttempt bool, retryAfter time.Duration) {
	if left(now, b.retryAt) == 0 || begun.Before(b.begun) {
		b.begun, b.retryAt, b.asked = begun, now.Add(retryAfter), retryAfter
	}
	if firstAttempt {
		b.firstAt, b.retryAfter = now.Add(min(retryAfter-holdOffFrom, longestHoldOff)), retryAfter
	}
}

// Wait returns how long a payment of some age should wait before it is tried again, or zero if it may ask now.
// A retry is told to come back after the older one that was refused, but waits at most twice as long as that.
func (b *Backoff) Wait(now time.Time, age time.Duration) time.Duration {
	switch younger := b.Begun(now, age).Sub(b.begun); {
	case age == 0 && left(now, b.firstAt) > 0:
		return b.retryAfter
	case age > 0 && left(now, b.retryAt) > 0 && younger >= 0:
		return min(left(now, b.retryAt)+younger, 2*b.asked, LongestRetry)
	}
	return 0
}

// left takes a time that is too far ahead for a clock that has gone back.
func left(now, until time.Time) time.Duration {
	if left := until.Sub(now); left <= LongestRetry {
		return max(left, 0)
	}
	return 0
}
