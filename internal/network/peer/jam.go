package peer

import "time"

// Callers that wait at the door hold descriptors too, and take each one that a link leaves. So the links of a machine with too
// many peers stay well short of its limit. Those of a machine that is letting a crowd in do so as well, but they keep growing.
const (
	// A door is jammed once it has refused callers for jamAfter, with no gap of jamGap, and its links have not grown by one part in jamGrowth of the limit.
	jamAfter, jamGap = 3 * time.Second, time.Second
	jamGrowth        = 50
	// With fewer links than jamShare of the limit, the callers are not its own peers, and to have fewer shards would not help.
	jamShare = 0.75
)

// jam tells a machine that has no room for its peers from one at which they have only come together. The Manager's mu guards it.
type jam struct {
	// It has refused callers from since until last, and had open links at first.
	since, last time.Time
	open        int
}

func (j *jam) refuse(now time.Time, open, most int) {
	if now.Sub(j.last) > jamGap || open > j.open+most/jamGrowth {
		j.since, j.open = now, open
	}
	j.last = now
}

func (j *jam) holds(now time.Time, open, most int) bool {
	return now.Sub(j.last) <= jamGap && j.last.Sub(j.since) >= jamAfter && float64(open) >= jamShare*float64(most)
}
