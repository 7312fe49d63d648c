package workload

import (
	"slices"
	"time"
)

// Rate is what all the flows offer at a time, as written.
func (w *Workload) Rate(t time.Duration) (sum float64) {
	for _, f := range w.Flows {
		sum += f.Rate.At(t)
	}
	return sum
}

// Surge is the first run of whole seconds in which the flows offer over twice what they do at time 0.
// It is empty if there is none.
func (w *Workload) Surge() Span {
	var high []bool
	for t := time.Second; t <= w.Duration; t += time.Second {
		high = append(high, min(w.Rate(t-time.Second), w.Rate(t)) > 2*w.Rate(0))
	}
	first := slices.Index(high, true)
	if first < 0 {
		return Span{}
	}
	end := first + slices.Index(append(high[first:], false), false)
	return Span{time.Duration(first) * time.Second, time.Duration(end) * time.Second}
}
