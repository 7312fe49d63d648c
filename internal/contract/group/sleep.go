package group

import "time"

// Two times compare by the monotonic clock if both have a reading of it, and otherwise by the wall clock. The first stands
// still while a device sleeps. So a wake from before a sleep seems sooner than any stored date, and an App that asks for
// the sooner of the two would be late for the date.

// sleepersPoll is how often an App is stepped while it asks for such a wake.
const sleepersPoll = time.Second

// Outslept reports whether the wall clock has jumped ahead since a wake was worked out.
func Outslept(wake, now time.Time) bool {
	return !wake.IsZero() && wake.Sub(now)-wake.Round(0).Sub(now.Round(0)) > sleepersPoll
}

// WakeAfter returns when to step an App that has asked for wake.
func WakeAfter(now, wake time.Time) time.Time {
	if Outslept(wake, now) {
		return now.Add(min(wake.Sub(now), sleepersPoll))
	}
	return wake
}
