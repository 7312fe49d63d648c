package fair

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// leastSwept is the size under which Rates forgets nobody.
const leastSwept = 1024

// Rates has a token bucket for each caller. A full bucket is as good as none, so its memory follows the callers of the last moments.
type Rates[K comparable] struct {
	Limit rate.Limit
	Burst int

	mu      sync.Mutex
	buckets map[K]*rate.Limiter
	// kept is how many the last sweep left.
	kept int
}

// Allow takes a token, if the caller has one.
func (r *Rates[K]) Allow(caller K) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.buckets == nil {
		r.buckets = map[K]*rate.Limiter{}
	}
	now, bucket := time.Now(), r.buckets[caller]
	if bucket == nil {
		if len(r.buckets) >= max(2*r.kept, leastSwept) {
			maps.DeleteFunc(r.buckets, func(_ K, b *rate.Limiter) bool { return b.TokensAt(now) >= float64(r.Burst) })
			r.kept = len(r.buckets)
		}
		bucket = rate.NewLimiter(r.Limit, r.Burst)
		r.buckets[caller] = bucket
	}
	return bucket.AllowN(now, 1)
}
