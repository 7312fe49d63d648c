package replica

import "time"

// alarm is when a worker's timer will ring. It is kept by the monotonic clock, as the timer is: that clock stands still
// while a device sleeps, so a stored date, which has only a wall reading, would seem nearer than its timer is.
type alarm struct{ at time.Time }

// advance moves the alarm to wake, and reports whether it did, unless it rings by then.
func (a *alarm) advance(now, wake time.Time) bool {
	at := now.Add(wake.Sub(now))
	sooner := a.at.IsZero() || at.Before(a.at)
	if sooner {
		a.at = at
	}
	return sooner
}

func (a *alarm) rang() { a.at = time.Time{} }
