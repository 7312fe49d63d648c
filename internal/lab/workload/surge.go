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

// peakShare of the highest rate counts as the peak.
const peakShare = 0.9

// Peak returns a test of whether the flows offer, at a time, nearly the most that they do in the measured interval.
func (w *Workload) Peak() func(time.Duration) bool {
	var highest float64
	for t := w.Warmup; t < w.Duration; t += time.Second {
		highest = max(highest, w.Rate(t))
	}
	return func(t time.Duration) bool { return w.Rate(t) >= peakShare*highest }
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
