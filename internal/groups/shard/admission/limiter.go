package admission

import (
	"math"
	"slices"
	"time"
)

// The limiter steers by the wait: how long events are queued before a shard handles them.
const (
	periodLength = 100 * time.Millisecond
	// A period that a stall has drawn out counts for no more than longestPeriod.
	longestPeriod = 500 * time.Millisecond

	// The standing wait is the least of the last standingPeriods, as in CoDel. A stall makes events wait too, but the
	// queue then empties, and taking fewer payments would only leave the machine idle.
	standingPeriods = 10
	// It is at least the mean divided by mostSwing, so that one short wait cannot hide a second of long ones.
	// In a deep overload there is work to spare, and the bound is deepSwing.
	mostSwing, deepSwing = 3, 2
	// The limit is set so as to hold the standing wait at aimedWait. The machine then always has work, in full batches.
	aimedWait = 50 * time.Millisecond
	// Requests cost time, so a machine could stay overloaded by a load that it would carry without them. Once new
	// payments are under drainRatio times what it carries, it aims at drainWait, and clears the backlog in fuller batches.
	drainRatio = 1.25
	drainWait  = 80 * time.Millisecond
	// For onsetLength after a limit is set, payers have not all heard of it, and the size of the surge is unknown.
	onsetLength = 2 * time.Second
	// The logarithm of the limit moves by gain a second for each second by which the wait is off, up to mostError.
	gain      = 4.0
	mostError = 100 * time.Millisecond
	// While the wait is under half its aim, the rise also grows by acceleration each second.
	acceleration = 0.5
	// The limit is at least leastLimit, and the payments of leastWindow at the proven rate.
	leastLimit  = 16
	leastWindow = 100 * time.Millisecond

	// slowPayment is longer than most payments are in flight.
	slowPayment = 800 * time.Millisecond

	// A wait up to queuedAt is that of a busy machine's batches, and no queue.
	queuedAt = 40 * time.Millisecond
	// A machine is behind while the wait is over behindAt. That alone may be a burst of other work, or the backlog of
	// a stall, which clear by themselves. So it has patience, or longPatience if the wait is well down from its worst.
	behindAt               = 60 * time.Millisecond
	patience, longPatience = 3 * time.Second, 10 * time.Second
	// There is no patience with a surge: more HTLCs than surgeRatio times the usual rate would bring, by surgeTime's worth and leastSurge.
	surgeRatio = 1.1
	surgeTime  = 150 * time.Millisecond
	leastSurge = 32
	// At steepRatio times the usual rate, any queue is enough.
	steepRatio = 2
	// Until a machine has had payments for warmUp, any load looks like a surge. It then needs twice the wait, after coldPatience.
	warmUp, coldPatience = 4 * time.Second, 700 * time.Millisecond
	// A lull has fewer than lullRatio times the mean rate. It lowers that mean too, which lullWeight makes up for.
	lullRatio, lullWeight = 0.9, 1.5
	longestLull           = 2 * time.Second
	// The limit is lifted once nothing has been refused, and the machine has not been behind, for liftAfter.
	liftAfter = 2 * time.Second

	// rateMemory is what the rate of HTLCs is averaged over, and provenMemory how long its peak counts.
	rateMemory, provenMemory = time.Second, time.Minute
	slowMemory               = 4 * time.Second
	usualMemory              = time.Second
)

// period is what the shards have reported since the last revision.
type period struct {
	began           time.Time
	waited          time.Duration
	probes, arrived int
	// offered counts the payments of requests that are not retries.
	offered int
	// limited says that the limit has held a payment back, and refused that it has turned one away.
	limited, refused bool
	// expecting says that payers who were refused have yet to come back.
	expecting bool
	// deep says that they are sent away for long. They hold off their new payments, so the demand is more than is offered.
	deep bool
}

// episode is a run of periods in which there was a queue.
type episode struct {
	// length is for how long the machine has been behind, without stalls, and worst the longest wait in that time.
	length, worst time.Duration
	// surplus counts the HTLCs beyond those that the machine is known to keep up with.
	surplus float64
}

// limiter says whether payments in flight are limited, and to how many.
type limiter struct {
	active, fixed bool
	limit         float64

	period  period
	episode episode
	// overdue counts the HTLCs that a lull has left out. A stall elsewhere may only have delayed them, and they are then no surge.
	overdue float64
	// waits are those of the last periods, the latest first.
	waits [standingPeriods]time.Duration
	// age is the time since the limit was set.
	age time.Duration
	// underused is for how long the limit has kept the machine short of work, and unneeded for how long it has refused nothing.
	underused, unneeded time.Duration
	// rate is the HTLCs a second, and proven the most that the machine has lately kept up with.
	// usual follows that too slowly for the first second of a surge to count.
	rate, proven, usual float64
	// slowRate is a mean that outlasts a stall.
	slowRate float64
	// demand is the new payments a second, admitted or not.
	demand float64
	// worked is for how long there have been payments to speak of.
	worked time.Duration
}

// capacity estimates the payments that the machine can carry in a second. It follows the limit upward, so that it
// does not hold back a machine that has yet to prove itself.
func (l *limiter) capacity() float64 { return max(l.proven, l.limit/slowPayment.Seconds(), leastLimit) }

func (l *limiter) observe(now time.Time, r Report, inFlight func(time.Time) int) {
	if l.fixed {
		return
	}
	p := &l.period
	if now.Sub(p.began).Abs() > longPatience {
		*l = limiter{period: period{began: now}} // It has led nothing, or had nothing to do.
	}
	p.waited, p.probes, p.arrived = p.waited+r.Waited, p.probes+r.Probes, p.arrived+r.Arrived
	for _, request := range r.Requests {
		if request.Age == 0 {
			p.offered += request.Payments
		}
	}
	p.limited, p.refused = p.limited || r.Capped, p.refused || r.Capped
	// A long Step may report after one that began later.
	length := now.Sub(p.began)
	if length < periodLength {
		return
	}
	wait := max(l.waits[0]-length, 0) // Without probes, they are still queued or the queue has run out.
	if p.probes > 0 {
		wait = p.waited / time.Duration(p.probes)
	}
	copy(l.waits[1:], l.waits[:])
	l.waits[0] = wait
	if l.active {
		l.steer(min(length, longestPeriod), inFlight(now))
	} else {
		p.offered = p.arrived
		l.watch(wait, length, inFlight(now))
	}
	l.measureRate(wait, length)
	*p = period{began: now}
}

func (l *limiter) measureRate(wait, length time.Duration) {
	fade := func(memory time.Duration) float64 { return math.Exp(-length.Seconds() / memory.Seconds()) }
	rate := float64(l.period.arrived) / length.Seconds()
	l.rate, l.proven = rate+(l.rate-rate)*fade(rateMemory), l.proven*fade(provenMemory)
	if wait <= behindAt {
		l.proven = max(l.proven, l.rate)
	}
	l.worked += min(length, longestPeriod)
	if l.proven < leastLimit {
		l.worked = 0
	}
	l.slowRate = rate + (l.slowRate-rate)*fade(slowMemory)
	offered := float64(l.period.offered) / length.Seconds()
	l.demand = offered + (l.demand-offered)*fade(rateMemory)
	l.usual = l.proven + (l.usual-l.proven)*fade(usualMemory)
}

// watch sets a limit if there is a queue that will not clear by itself.
func (l *limiter) watch(wait, length time.Duration, inFlight int) {
	e := &l.episode
	surplus := float64(l.period.arrived) - surgeRatio*l.usual*length.Seconds()
	overdue := l.overdue
	missing := lullRatio*l.slowRate*length.Seconds() - float64(l.period.arrived)
	l.overdue = min(max(overdue+lullWeight*missing, 0), l.slowRate*longestLull.Seconds())
	if wait <= queuedAt {
		*e = episode{surplus: min(surplus, -l.overdue)}
		return
	}
	if e.worst == 0 {
		l.limit = l.atLeast(float64(inFlight)) // So many were enough to make a queue.
	}
	e.length, e.worst = e.length+min(length, longestPeriod), max(e.worst, wait)
	if wait <= behindAt {
		*e = episode{worst: wait, surplus: max(e.surplus, -overdue)}
	}
	e.surplus += surplus
	queued := min(wait, l.waits[1]) > behindAt || float64(l.period.arrived) > steepRatio*l.usual*length.Seconds()
	if l.worked < warmUp {
		queued = wait > 2*behindAt && e.length >= coldPatience
	}
	surge := queued && e.surplus > leastSurge+l.usual*surgeTime.Seconds()
	if surge || e.length >= patience && wait >= e.worst*3/4 || e.length >= longPatience {
		l.active, l.age, l.overdue, l.underused, l.unneeded, *e = true, 0, 0, 0, 0, episode{}
	}
}

// steer moves the limit, and lifts it once it does nothing.
func (l *limiter) steer(length time.Duration, inFlight int) {
	wait := l.standingWait()
	l.age, l.underused, l.unneeded = l.age+length, l.underused+length, l.unneeded+length
	if !l.period.limited || wait > aimedWait/2 {
		l.underused = 0
	}
	if l.period.refused || wait > behindAt {
		l.unneeded = 0
	}
	push := gain*max(l.aim()-wait, -mostError).Seconds() + acceleration*l.underused.Seconds()
	// A limit that is not reached shows nothing by being raised, nor one that is still exceeded by being lowered.
	if push > 0 && l.period.limited || push < 0 && float64(inFlight) < l.limit*5/4 {
		l.limit = l.atLeast(l.limit * math.Exp(push*length.Seconds()))
	}
	l.active = l.unneeded < liftAfter || l.period.expecting
}

func (l *limiter) standingWait() time.Duration {
	var sum time.Duration
	for _, wait := range l.waits {
		sum += wait
	}
	swing := time.Duration(mostSwing)
	if l.period.deep {
		swing = deepSwing
	}
	return max(slices.Min(l.waits[:]), sum/standingPeriods/swing)
}

func (l *limiter) atOnset() bool { return l.age < onsetLength && !l.fixed }

func (l *limiter) aim() time.Duration {
	if !l.atOnset() && !l.period.deep && l.demand < drainRatio*l.slowRate {
		return drainWait
	}
	return aimedWait
}

func (l *limiter) atLeast(limit float64) float64 {
	return max(limit, leastLimit, l.proven*leastWindow.Seconds())
}
