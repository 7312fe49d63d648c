package mailbox

import (
	"maps"
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

// A peer is woken for its mailbox at most once in WakeGap, and WakesPerHour times in any hour.
const (
	WakeGap      = 10 * time.Second
	WakesPerHour = 30
)

const (
	// maxWoken bounds the peers whose last hour is remembered. No other is woken while that many are.
	maxWoken = 1 << 16
	// sweepEvery paces the search for peers to forget.
	sweepEvery = time.Minute
)

// wakeLimiter counts each peer's wakes. The zero value is empty.
type wakeLimiter struct {
	// times has the last WakesPerHour of each peer's, oldest first, in Unix milliseconds.
	times   map[ln.NodeID][]int64
	sweptAt time.Time
}

// next is the earliest time for a peer's next wake.
func (l *wakeLimiter) next(peer ln.NodeID) time.Time {
	times := l.times[peer]
	if len(times) == 0 {
		return time.Time{}
	}
	next := times[len(times)-1] + WakeGap.Milliseconds()
	if len(times) == WakesPerHour {
		next = max(next, times[0]+time.Hour.Milliseconds())
	}
	return time.UnixMilli(next + 1) // The times were rounded down.
}

// exhausted reports whether a message would wait in vain: the peer has ignored its last wake, and can have no other within the hold.
func (l *wakeLimiter) exhausted(peer ln.NodeID, now time.Time, hold time.Duration) bool {
	times := l.times[peer]
	return l.next(peer).After(now.Add(hold)) && now.Sub(time.UnixMilli(times[len(times)-1])) > hold
}

// allow counts a wake, if the peer may have one now.
func (l *wakeLimiter) allow(peer ln.NodeID, now time.Time) bool {
	if now.Sub(l.sweptAt).Abs() >= sweepEvery {
		l.sweptAt = now
		maps.DeleteFunc(l.times, func(_ ln.NodeID, times []int64) bool {
			return now.Sub(time.UnixMilli(times[len(times)-1])).Abs() > time.Hour
		})
	}
	times := l.times[peer]
	if now.Before(l.next(peer)) || times == nil && len(l.times) >= maxWoken {
		return false
	}
	if len(times) == WakesPerHour {
		times = append(times[:0], times[1:]...)
	}
	if l.times == nil {
		l.times = map[ln.NodeID][]int64{}
	}
	l.times[peer] = append(times, now.UnixMilli())
	return true
}
