package replica

import (
	"time"

	"harborlane.example/spliced/internal/cluster/mesh"
	"harborlane.example/spliced/internal/cluster/replica/balance"
)

// warmUp is how long a machine must have been reachable before it is given anything, so that one
// which keeps failing does not take groups down with it.
const warmUp = 5 * time.Second

// lostAfter is longer than a restart takes. A machine that has been away for that long may have to copy some groups anew.
const lostAfter = 20 * time.Second

// attendance is one machine's record of who has been reachable.
type attendance struct {
	self         int
	replaceAfter time.Duration
	since        map[int]presence
	last         time.Time
	probations   map[int]probation
	// late is by how much the last round came after its time, and stalled when each machine last stood still.
	late    time.Duration
	stalled map[int]time.Time
	turnout balance.Turnout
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
	a.late, a.last = now.Sub(a.last)-roundEvery, now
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
		case !p.linked && lasted >= lostAfter:
			standings[machine] = balance.Lost
		case p.linked && lasted >= warmUp:
			standings[machine] = balance.Ready
		}
	}
	return standings
}

// awaitSteadiness changes the standings that take has just given, so that a machine gets no lead for warmUp after a stall.
// One of this machine's own may have begun just after a round.
func (a *attendance) awaitSteadiness(standings []balance.Standing, stalled func(machine int) bool) {
	if a.stalled == nil {
		a.stalled = map[int]time.Time{}
	}
	if a.late >= mesh.Stall-roundEvery {
		a.stalled[a.self] = a.last
	}
	deaf := a.last.Sub(a.stalled[a.self]) < 2*roundEvery // To a machine that stalls, all others seem to have.
	for machine, standing := range standings {
		if machine != a.self && stalled(machine) && !deaf {
			a.stalled[machine] = a.last
		}
		if standing == balance.Ready && a.last.Sub(a.stalled[machine]) < warmUp {
			standings[machine] = balance.Unfit
		}
	}
}

// A machine that was unfit gets no lead for warmUp, and for twice as long each time that it is unfit
// again within longestProbation of having been cleared.
const longestProbation = 5 * time.Minute

// probation is for how long a machine has to be fit, and when it last was not.
type probation struct {
	length time.Duration
	unfit  time.Time
}

// holdBack changes the standings that take has just given, for the machines that are unfit or lately were.
func (a *attendance) holdBack(standings []balance.Standing, unfit func(machine int) string) {
	if a.probations == nil {
		a.probations = map[int]probation{}
	}
	for machine, standing := range standings {
		p := a.probations[machine]
		if unfit(machine) != "" {
			switch cleared := p.unfit.Add(p.length); {
			case a.last.Sub(cleared) > longestProbation:
				p.length = warmUp
			case !a.last.Before(cleared):
				p.length = min(2*p.length, longestProbation)
			}
			p.unfit = a.last
			a.probations[machine] = p
		}
		if standing == balance.Ready && a.last.Sub(p.unfit) < p.length {
			standings[machine] = balance.Unfit
		}
	}
}
