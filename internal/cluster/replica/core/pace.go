package core

import (
	"math"
	"time"
)

const (
	// Below calmRate events a second every event gets a turn at once. From there the rest between
	// turns grows, and reaches longestRest at busyRate.
	calmRate    = 500
	busyRate    = 2500
	longestRest = 10 * time.Millisecond
	// Each millisecond of rest adds about five to a payment. So once maxSpacedEvents arrive in less than longestRest, the rest
	// shrinks again, as far as shortRest. A single machine's turn costs a third as much, and it never rests for longer than that.
	shortRest = 4 * time.Millisecond
	// rateMemory is the time over which the rate is averaged.
	rateMemory = 100 * time.Millisecond
)

// pace spaces the turns of a busy Core. A turn has a high fixed cost: a record and a flush on three
// machines, the wake-ups for them, and curve operations too few to fill the vector lanes.
type pace struct {
	// alone says that the node has one machine.
	alone bool
	rate  float64
	last  time.Time
	rest  time.Duration
	// slack is the share of each rest that is skipped.
	slack float64
	// full says that the last turn left work for the next.
	full bool

	spacer turnSpacer
	// hurried is when an App last had a deadline near.
	hurried time.Time
}

// took notes a turn that handled some events.
func (p *pace) took(now time.Time, events int) {
	age := max(0, now.Sub(p.last)).Seconds() / rateMemory.Seconds()
	p.rate = p.rate*math.Exp(-age) + float64(events)/rateMemory.Seconds()
	busy := min(max(p.rate-calmRate, 0)/(busyRate-calmRate), 1)
	longest := shortRest
	if !p.alone && busy > 0 {
		filled := time.Duration(maxSpacedEvents / p.rate * float64(time.Second))
		longest = min(max(filled, shortRest), longestRest)
	}
	p.last, p.rest = now, time.Duration(busy*float64(longest))
}

// economize lengthens the rest after a replicated turn, if that would otherwise have too little to do.
func (p *pace) economize(turn tally, hurried bool) {
	p.spacer.took(p.last, turn)
	if hurried {
		p.hurried = p.last
	}
	if p.last.Sub(p.hurried).Abs() > spacingPeriod {
		p.rest = max(p.rest, p.spacer.rest)
	}
}

// restsUntil returns the time of the next turn, if that is still to come.
func (p *pace) restsUntil(now time.Time) (next time.Time, resting bool) {
	next = p.last.Add(time.Duration(float64(p.rest) * (1 - p.slack)))
	return next, now.Before(next) && !now.Before(p.last)
}

// SetSlack has the Core skip a share of its rests, for a machine that has CPU to spare.
func (c *Core) SetSlack(share float64) { c.pace.slack = share }

// Resting reports whether the last Run is sure of another before any App can have a Step. Until
// then, an event for an App is no reason to call Run.
func (c *Core) Resting() bool {
	_, resting := c.pace.restsUntil(c.now)
	return resting || c.running() >= c.Threads
}
