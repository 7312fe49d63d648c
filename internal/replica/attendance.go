package replica

import (
	"time"

	"harborlane.example/spliced/internal/replica/balance"
)

// warmUp is how long a machine must have been reachable before it is given anything, so that one
// which keeps failing does not take groups down with it.
const warmUp = 5 * time.Second

// attendance is one machine's record of who has been reachable.
type attendance struct {
	self         int
	replaceAfter time.Duration
	since        map[int]presence
	last         time.Time
}

// presence is since when a machine has been reachable, or not.
type presence struct {
	linked bool
	since  time.Time
}

// take says what each machine may be given. This one warms up too after it was cut off or frozen, or it
// would advise the others to hand it their leads the moment that it was back.
func (a *attendance) take(now time.Time, members []Member, linked func(machine int) bool) []balance.Standing {
	alone := true
	for machine := range members {
		alone = alone && (machine == a.self || !linked(machine))
	}
	if alone || now.Sub(a.last) > warmUp/2 {
		delete(a.since, a.self)
	}
	a.last = now
	standings := make([]balance.Standing, len(members))
	for machine, m := range members {
		p, known := a.since[machine]
		if is := linked(machine); !known || p.linked != is {
			p = presence{is, now}
			a.since[machine] = p
		}
		switch lasted := now.Sub(p.since); {
		case m.Drained || !p.linked && lasted >= a.replaceAfter:
			standings[machine] = balance.Leaving
		case p.linked && lasted >= warmUp:
			standings[machine] = balance.Ready
		}
	}
	return standings
}
