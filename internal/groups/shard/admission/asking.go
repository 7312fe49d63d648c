package admission

import "time"

// A line of unread HTLCs costs nothing: it needs no message, it is served in order, and a payer's payments share their signatures.
// Requests and refusals take time from payments, so they would turn a small excess into a large one. Payers are therefore
// told to ask only when a line cannot hold the excess. See journal/the-cliff.md.
const (
	// A surge that begins at askRatio times the usual rate is not left to a line.
	askRatio = 2
	// Nor is one of surgeExcess times the most that the machine has lately carried, once it has lasted for surgeLasts,
	// which a backlog that is read all at once does not, and its line is longer than shortLine.
	// Nor is any excess, once its line is longer than longestLine, which leaves the last in it time to be read.
	surgeExcess            = 1.3
	surgeLasts             = 800 * time.Millisecond
	shortLine, longestLine = 400 * time.Millisecond, LongestWait - 250*time.Millisecond
	// Payers stop asking once new payments have been under calmExcess times the throughput for calmTime, with a backlog
	// that a line can hold. That allows for what the requests cost.
	calmExcess = 1.5
	calmTime   = time.Second
	// Those that were refused then come back within returnTime, and are no surge.
	returnTime = 2 * time.Second
	// A surge that has brought floodExcess is a flood. Early retries would then take the time that payments need.
	floodExcess = 700 * time.Millisecond
	// In a storm of reconnections a machine carries little, and soon afterwards it has room for all. So payers are then sent away for
	// stormRetry at most. It counts as one if there is no flood, and the machine carries under half of what it has lately, or needed a limit
	// as soon as it started, for up to longestStorm.
	stormRetry, longestStorm = 3 * time.Second, 30 * time.Second
)

// asking says whether payers are told to ask, which they are only while there is a limit.
type asking struct {
	on bool
	// age is the time since they were told, and long how much of it had a long backlog.
	age, long time.Duration
	// excess is the work that new payments have brought beyond surgeExcess, on a machine that knows what it can carry.
	excess time.Duration
	// calm is for how long a line would have done. While nobody asks, surge is for how long one has not.
	calm, surge time.Duration
	// storm says that other work is the likely cause.
	storm bool
	// overflow says that a small excess has outgrown the line, which now goes on at the payers.
	overflow bool
}

func (l *limiter) setAsking(on bool) {
	if on == l.asking.on {
		return
	}
	l.asking = asking{on: on}
	if on {
		l.window.transit *= askingRatio
	} else {
		l.asking.surge = -returnTime
	}
}

// insist has payers ask, for a reason other than the load.
func (l *limiter) insist() {
	l.setAsking(true)
	l.asking.calm = 0
}

func (l *limiter) reviewAsking(length time.Duration) {
	a, p := &l.asking, &l.period
	line := max(p.line.waited, time.Duration(float64(p.line.payments)/l.capacity()*float64(time.Second)))
	most := max(l.proven, l.window.throughput, l.window.most, leastLimit)
	if !a.on {
		if a.surge += length; l.quickDemand < surgeExcess*most {
			a.surge = min(a.surge, 0)
		}
		l.setAsking(l.active && (line > longestLine || line > shortLine && a.surge >= surgeLasts))
		if a.on && l.quickDemand < surgeExcess*most {
			a.overflow, a.long = true, longestLine
		}
		return
	}
	a.age += length
	starting := p.restarted || l.cold && l.worked < longestStorm
	if !starting {
		a.excess += time.Duration(max(l.quickDemand/most-surgeExcess, 0) * float64(length))
	}
	switch {
	case p.retryAfter > holdOffFrom || max(line, p.backlog) > longestLine/2: // Payers that hold off hide the demand.
		a.long, a.calm = a.long+length, 0
	case l.quickDemand > calmExcess*l.window.committed:
		a.calm = max(a.calm-length, 0)
	default:
		a.calm += length
	}
	a.overflow = a.overflow && a.excess < floodExcess && p.backlog < longBacklog
	a.storm = a.excess < floodExcess && (starting || l.window.throughput < most/2)
	l.setAsking(l.active && a.calm < calmTime)
}

// longestRetry sends no payer away for longer than the backlog has lasted, since it may end as soon. A flood's will not.
func (l *limiter) longestRetry() time.Duration {
	switch a := l.asking; {
	case l.fixed || a.excess >= floodExcess:
		return LongestRetry
	case a.storm:
		return min(max(a.long, holdOffFrom), stormRetry)
	default:
		return max(a.long, holdOffFrom)
	}
}

// inOrder reports whether refused payments are served strictly by age.
func (l *limiter) inOrder() bool { return l.asking.storm || l.asking.overflow }

// lineFirst reports whether the HTLCs in line were sent before their payers were told to ask, and so are the oldest.
func (l *limiter) lineFirst() bool {
	return l.atOnset() || l.asking.overflow && l.asking.age < LongestWait
}
