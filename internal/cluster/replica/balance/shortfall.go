package balance

import "time"

// A machine that has a standing queue while the others have none gives up a part of its leads, and takes them back once it can.
// See journal/moving-the-work.md.
const (
	// Events wait over queuedWait on a machine that has a queue, under fullWait on one that is not quite full,
	// and under roomyWait on one that has a tenth or so to spare.
	queuedWait, fullWait, roomyWait = 60 * time.Millisecond, 35 * time.Millisecond, 20 * time.Millisecond
	// One that has a queue and yet uses under deniedRatio times what the others do of their cores is being denied its own.
	// After deniedRounds of that, it takes deniedGain times the difference as its handicap, up to mostStep. The gain
	// is for the work of following, which it cannot give away. If the queue still grows, it takes half as much again.
	deniedRatio  = 0.9
	deniedRounds = 2
	deniedGain   = 1.3
	mostStep     = 40
	// Any other queue may be a burst, such as a collection, which is over before a lead has moved. It earns leastStep after queuedRounds.
	queuedRounds = 5 * second
	leastStep    = 10
	// A queue of under burstRounds does not keep a machine from taking its share back either.
	burstRounds = 2 * second
	// One that uses under starvedUse times what the others do is past the help of a smaller share.
	starvedUse = 0.4
	// A step has shown its effect after stepRounds.
	stepRounds = 3 * second
	// A machine whose events wait under easyWait, or half as long as the others', needs only one part in easyShare of its patience.
	easyWait  = 10 * time.Millisecond
	easyShare = 10
)

// shortfall finds the handicap of a machine that cannot keep up with its share.
//
// Nothing tells it that it has its processor back. So it tries a step more after a time without a queue,
// which doubles whenever such a try brings the queue back.
type shortfall struct {
	handicap int
	// queued counts the rounds with a queue while others had room, less the rounds without.
	queued int
	// These count the rounds in a row: of being denied, with no more queue than a burst's, and with ease.
	denied, clear, easy int
	// shares sums its Use over the others' in the denied rounds.
	shares float64
	// wait is what the last step was taken at. A queue that has shrunk since needs no other.
	wait time.Duration
	// resting counts down the stepRounds.
	resting int
	// trying says that the last step was a try.
	trying   bool
	patience patience
}

func streak(rounds *int, goesOn bool) int {
	*rounds = (*rounds + 1) * oneIf(goesOn)
	return *rounds
}

func (s *shortfall) observe(mine, usual Vitals) {
	s.patience.tick()
	s.resting = max(s.resting-1, 0)
	relievedBelow := func(wait time.Duration) bool { return mine.Wait > queuedWait && usual.Wait > 0 && usual.Wait < wait }
	switch {
	case usual.Loading: // Leads are moving already.
		s.queued = 0
	case relievedBelow(roomyWait):
		s.queued++
	default:
		s.queued = max(s.queued-1, 0)
	}
	if streak(&s.denied, relievedBelow(fullWait) && !usual.Loading && mine.Use > 0 && mine.Use < deniedRatio*usual.Use) == 0 {
		s.shares = 0
	} else {
		s.shares += mine.Use / usual.Use
	}
	streak(&s.clear, s.queued < burstRounds)
	streak(&s.easy, mine.Wait < max(easyWait, usual.Wait/2))
	switch {
	case s.resting > 0:
	case s.denied >= deniedRounds && s.handicap == 0:
		s.raise(s.deniedStep(), mine)
	case s.denied >= deniedRounds && mine.Wait > s.wait && !s.trying:
		s.raise(max(s.deniedStep()/2, leastStep), mine)
	case s.denied >= deniedRounds && s.trying || s.queued >= queuedRounds:
		s.raise(leastStep, mine)
	case s.handicap > 0 && mine.Wait < fullWait && max(s.clear, easyShare*s.easy) >= s.patience.rounds:
		s.lower(leastStep)
	}
}

// copes reports whether a machine has made up for its shortfall with a smaller share. Its events then cost more, in smaller batches,
// so it would count as slow, and the others would get all its work.
func (s *shortfall) copes(mine, usual Vitals) bool {
	return s.handicap > 0 && s.handicap < mostHandicap && mine.Use >= starvedUse*usual.Use
}

func (s *shortfall) deniedStep() int {
	return min(int(100*deniedGain*(1-s.shares/float64(s.denied))), mostStep)
}

func (s *shortfall) raise(step int, mine Vitals) {
	if s.handicap == 0 || s.trying {
		s.patience.fail()
	}
	s.handicap, s.trying, s.wait = min(s.handicap+step, mostHandicap), false, mine.Wait
	s.queued, s.denied, s.clear, s.easy, s.shares, s.resting = 0, 0, 0, 0, 0, stepRounds
}

func (s *shortfall) lower(step int) {
	s.handicap, s.trying, s.resting = max(s.handicap-step, 0), true, stepRounds
}
