package peer

import (
	"math/rand/v2"
	"time"
)

// After an overload of more than briefOverload, a peer goes on sparing the hub for a random part of the excess, and for
// at most longestSparing. If all its peers pinged as usual at once, the hub's network could be full again.
const briefOverload, longestSparing = 10 * time.Second, 30 * time.Second

// overload is a hub's word that it has no time for pings.
type overload struct {
	since time.Time // zero unless the word stands
	until time.Time
}

func (o *overload) note(active bool) {
	switch now := time.Now(); {
	case active == !o.since.IsZero():
	case active:
		o.since = now
	default:
		if excess := now.Sub(o.since) - briefOverload; excess > 0 {
			o.until = now.Add(rand.N(min(excess, longestSparing)))
		}
		o.since = time.Time{}
	}
}

func (o *overload) lasts() bool {
	return !o.since.IsZero() || !o.until.IsZero() && time.Until(o.until) > 0
}
