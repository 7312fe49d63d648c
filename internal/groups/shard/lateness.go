package shard

import "time"

// latenessMemory is how long a late Step is taken as a sign of more.
const latenessMemory = 10 * time.Second

// lateness follows how long after the time that it asked for a shard gets its Steps.
type lateness struct {
	asked   time.Time
	worst   time.Duration
	worstAt time.Time
}

// begin notes a Step, and returns the worst of late.
func (l *lateness) begin(now time.Time) time.Duration {
	var late time.Duration
	if !l.asked.IsZero() {
		late = max(0, now.Sub(l.asked))
	}
	if late >= l.worst || now.Sub(l.worstAt).Abs() > latenessMemory {
		l.worst, l.worstAt = late, now
	}
	return l.worst
}
