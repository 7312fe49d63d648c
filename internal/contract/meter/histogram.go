package meter

import (
	"math"
	"slices"
	"time"
)

const ms = time.Millisecond

// Bounds are the upper ends of a Histogram's buckets. One more bucket takes what is longer.
var Bounds = [...]time.Duration{
	2 * ms, 5 * ms, 10 * ms, 20 * ms, 30 * ms, 50 * ms, 75 * ms, 100 * ms, 150 * ms, 200 * ms, 300 * ms, 500 * ms, 750 * ms,
	1000 * ms, 1500 * ms, 2000 * ms, 5000 * ms, 30_000 * ms,
}

// Histogram counts lengths of time.
type Histogram struct {
	Counts [len(Bounds) + 1]uint64 `cbor:"1,keyasint"`
	// Seconds is their sum, which would overflow a Duration within days on a busy hub.
	Seconds float64 `cbor:"2,keyasint"`
}

func (h *Histogram) observe(d time.Duration) {
	i, _ := slices.BinarySearch(Bounds[:], d)
	h.Counts[i]++
	h.Seconds += d.Seconds()
}

func (h *Histogram) add(other *Histogram) {
	for i, n := range other.Counts {
		h.Counts[i] += n
	}
	h.Seconds += other.Seconds
}

// Count is how many times there are.
func (h *Histogram) Count() (count uint64) {
	for _, n := range h.Counts {
		count += n
	}
	return count
}

// Quantile returns the least bound that a share q of the times are within, or false if there is none.
func (h *Histogram) Quantile(q float64) (time.Duration, bool) {
	want, seen := uint64(math.Ceil(q*float64(h.Count()))), uint64(0)
	for i, bound := range Bounds {
		seen += h.Counts[i]
		if seen >= want {
			return bound, true
		}
	}
	return 0, false
}
