package peer

import (
	"math/rand/v2"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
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

// latelyFull outlasts the overload that follows a crowd's return.
const latelyFull = 2 * time.Minute

// mayRide reports whether messages can wait for the link's next write, which a ping or a payment soon brings. All peers are told of an
// overload and of its end at once, and a network that is nearly full would lose most of such a burst, and then its repeats.
func (m *Manager) mayRide(messages []lnwire.Message) bool {
	return len(messages) == 1 && messages[0].Type() == lnwire.TypeOverload && (m.Congested() || m.KeptOut(latelyFull))
}
