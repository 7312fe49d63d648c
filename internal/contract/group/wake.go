package group

import "time"

// Sooner returns the earlier of two wake times, where the zero time means never.
func Sooner(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// Later returns the later of two dates.
func Later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
