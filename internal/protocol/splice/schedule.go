package splice

import "time"

const (
	// Silence is how long a connected member may owe an answer before it is taken to be asleep.
	Silence = 2 * time.Second
	// MaxWait bounds the wait for a member that has to be woken. Members drop a candidate that they are not asked to sign within 30 s.
	MaxWait = 25 * time.Second
)

// Schedule says when a hub settles: at Unix time Offset, and at every Period from it. The zero value
// means only on command.
type Schedule struct {
	Period time.Duration `cbor:"1,keyasint"`
	Offset time.Duration `cbor:"2,keyasint"`
}

// Every returns the schedule of a timer with that period.
func Every(period time.Duration) Schedule {
	if period <= 0 {
		return Schedule{}
	}
	return Schedule{Period: period, Offset: time.Duration(time.Unix(0, 0).Truncate(period).Add(period).UnixNano()) % period}
}

// Next returns the first settlement after now, or the zero time.
func (s Schedule) Next(now time.Time) time.Time {
	if s.Period <= 0 {
		return time.Time{}
	}
	since := (time.Duration(now.UnixNano()) - s.Offset%s.Period) % s.Period
	if since < 0 {
		since += s.Period
	}
	return now.Round(0).Add(s.Period - since)
}
