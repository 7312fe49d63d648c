package balance

const (
	// Speed is judged over speedRounds, and must be low in lowPeriods of those in a row.
	speedRounds = 10 * second
	lowPeriods  = 3
	// A machine takes a handicap at lowSpeed or less, if it is at least leastBusy, and busierRatio times
	// as busy as the others. From fullSpeed it has none. One that is less busy holds nobody up.
	lowSpeed, fullSpeed = 0.625, 0.7
	leastBusy           = fullBusy / 2
	busierRatio         = 1.25
	// A handicap changes by leastChange or more, and is mostHandicap at most.
	leastChange, mostHandicap = 15, 75
)

// speed finds the handicap of a machine that is slower than the others, and yet not slow.
//
// Events cost less in full batches, so a machine that has given leads away looks slower still. That is why
// it must also be the busier one before it gives away more.
type speed struct {
	handicap int
	period   period
	// low and high count the periods in a row that spoke for a greater handicap, and for a smaller one.
	low, high int
	patience  patience
}

// period has the rounds in which both this machine and others had work. Its medians count, so that a
// settlement's bursts do not.
type period struct {
	rounds int
	// speeds are against the usual, and busier counts the rounds in which it was that.
	speeds []float64
	busier int
}

func (s *speed) observe(mine, usual Vitals) {
	p := &s.period
	p.rounds++
	s.patience.tick()
	if usual.EventCost > 0 && mine.EventCost > 0 {
		p.speeds = append(p.speeds, float64(usual.EventCost)/float64(mine.EventCost))
		if mine.Busy >= max(leastBusy, busierRatio*usual.Busy) {
			p.busier++
		}
	}
	if p.rounds == speedRounds {
		s.revise(*p)
		*p = period{}
	}
}

func (s *speed) revise(p period) {
	speed := 1.0 // Without work, nothing speaks against it.
	if 2*len(p.speeds) > p.rounds {
		speed = highMedian(p.speeds)
	}
	due := min(int(100*(1-speed)), mostHandicap)
	if speed >= fullSpeed {
		due = 0
	}
	switch {
	case speed <= lowSpeed && 2*p.busier > p.rounds && due >= s.handicap+leastChange:
		s.low, s.high = s.low+1, 0
	case due <= s.handicap-leastChange:
		s.low, s.high = 0, s.high+1
	default:
		s.low, s.high = 0, 0
	}
	switch {
	case s.low >= lowPeriods:
		s.patience.fail()
		s.handicap, s.low = due, 0
	case s.high > 0 && s.high*speedRounds >= s.patience.rounds:
		s.handicap, s.high = due, 0
	}
}
