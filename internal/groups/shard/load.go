package shard

import (
	"math"
	"sync"
	"time"
)

// journal/rationing.md has the runs and the model behind these.
const (
	probeEvery = 50 * time.Millisecond
	// The ration is revised once a period, from the mean wait of the period's probes.
	loadPeriod = 100 * time.Millisecond
	// aimedWait is what a machine that is rationing holds the wait at. It then always has work, in full batches.
	aimedWait = 40 * time.Millisecond
	// A queue can drain only so fast, so a wait further than mostExcess over the aim steers no harder.
	mostExcess = 100 * time.Millisecond
	// Growth counts half as much at a wait of softWait, since advice then takes longer to act.
	softWait = 200 * time.Millisecond

	// Rationing begins once the wait has been over behindAt for patience. Time at over twice that wait counts
	// hurry times. The backlog of a stall mostly clears by itself, so a stall buys stallGrace times its length,
	// and a wait that has come down from its worst has until longPatience.
	behindAt               = 60 * time.Millisecond
	patience, longPatience = 2 * time.Second, 16 * time.Second
	hurry                  = 4
	stallGrace             = 2
	longestStall           = 2 * time.Second
	// A period counts for no longer than this.
	longestPeriod = 600 * time.Millisecond

	// Each second of wait over the aim lowers the logarithm of the share by levelGain a second, and each
	// second that the wait grows lowers it by growthGain.
	levelGain  = 2.0
	growthGain = 9.0
	// The spare room moves spareGain times as fast, since it governs only a part of the load.
	spareGain = 3.5
	// While new payments are being refused, the logarithm of the spare room falls by this much a second.
	spareDecay = 0.6
	// Each second in a row with a wait under calmWait adds calmGain to the rise a second. The wait includes
	// the worker's rest between turns, so calmWait must be longer than that.
	calmWait = 30 * time.Millisecond
	calmGain = 0.1
	// The spare room counts only spareCalm of that time, since there is no telling how many retries wait.
	spareCalm = time.Second

	leastShare, leastSpare = 1.0 / 1024, 1.0 / 128
	// leastPerPeer is what any peer may send in a second.
	leastPerPeer = 2
	// rateMemory is what the rate of payments is averaged over, and peakMemory how long its peak counts.
	rateMemory, peakMemory = time.Second, 30 * time.Second

	// From crowdedRate payments a second, a machine saves packets at some cost in time. See journal/gathering.md.
	crowdedRate = 6_000

	// A machine is swamped when its wait is past swampedAt although it has cut its share below swampedShare.
	swampedAt, swampedShare = 2 * time.Second, 0.05
)

// ration is what a hub's machine takes of the payments on offer.
type ration struct {
	// share is the part of all payments that it takes.
	share float64
	// spare is how much room is left over, from 0 to 1. Retries of refused payments get only that part of the
	// share, and one peer only that part of peak.
	spare float64
	// peak is the most payments a second that the machine has lately taken.
	peak float64
	// swamped says that it refuses every new payment itself, since its peers do not.
	swamped bool
	// crowded says that it is taking crowdedRate or more.
	crowded bool
}

var wholeRation = ration{share: 1, spare: 1}

func (r ration) whole() bool { return r.share == 1 && r.spare == 1 }

// Load works out the ration for the shards that one machine leads. They share a worker, so they wait
// together, and all their probes make a steadier measure than one shard's.
type Load struct {
	mu sync.Mutex
	course
}

// course is all that a Load remembers.
type course struct {
	ration ration

	// These are of the period that began at began.
	began  time.Time
	sample loadSample

	// wait is the last period's, heeded what that period steered by, and worst the longest since falling behind.
	wait, heeded, worst time.Duration
	// behind is how long the wait has been over behindAt, less any grace, and calm how long well under its aim.
	behind, calm time.Duration
	rate         float64
}

// NewLoad returns the Load of a machine that keeps up.
func NewLoad() *Load { return &Load{course: course{ration: wholeRation}} }

// loadSample is what shards have seen.
type loadSample struct {
	waited           time.Duration
	probes, admitted int
}

// report takes a shard's sample, and returns the ration.
func (l *Load) report(now time.Time, s loadSample) ration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.began).Abs() > adviceLasts {
		l.course = course{ration: wholeRation, began: now} // It has led nothing, or had nothing to do.
	}
	l.sample = loadSample{l.sample.waited + s.waited, l.sample.probes + s.probes, l.sample.admitted + s.admitted}
	// A long Step may report after one that began later.
	if length := now.Sub(l.began); length >= loadPeriod {
		l.revise(length)
		l.began, l.sample = now, loadSample{}
	}
	return l.ration
}

func (l *Load) revise(length time.Duration) {
	wait := l.sample.waited / time.Duration(max(l.sample.probes, 1))
	if l.sample.probes == 0 && l.wait > length {
		wait = l.wait - length // The probes are still queued, or the queue has run out.
	}
	l.measureRate(length)
	before := l.heeded
	l.noteWait(wait, min(length, longestPeriod))
	if l.ration.whole() {
		if !l.overloaded() {
			return
		}
		before = aimedWait
	}
	seconds := min(length, longestPeriod).Seconds()
	excess := min(l.heeded-aimedWait, mostExcess).Seconds()
	growth := softWait.Seconds() * math.Log(float64(softWait+l.heeded)/float64(softWait+before))
	push := (calmGain*l.calm.Seconds()-levelGain*excess)*seconds - growthGain*growth
	l.steer(push, seconds)
	l.ration.swamped = wait > swampedAt && l.ration.share < swampedShare
}

func (l *Load) measureRate(length time.Duration) {
	fade := func(memory time.Duration) float64 { return math.Exp(-length.Seconds() / memory.Seconds()) }
	rate := float64(l.sample.admitted) / length.Seconds()
	l.rate = rate + (l.rate-rate)*fade(rateMemory)
	if l.heeded > aimedWait {
		l.ration.peak *= fade(peakMemory) // A lull says nothing of what the machine can carry.
	}
	l.ration.peak, l.ration.crowded = max(l.rate, l.ration.peak), l.rate >= crowdedRate
}

func (l *Load) noteWait(wait, length time.Duration) {
	switch {
	case wait <= behindAt:
		l.behind, l.worst = 0, 0
	case l.wait <= behindAt:
		l.behind = -hurry * stallGrace * min(max(wait-4*behindAt, 0), longestStall)
	case wait > 2*behindAt:
		l.behind += hurry * length
	default:
		l.behind += length
	}
	l.calm += length
	if l.ration.share == 1 {
		l.calm = min(l.calm, spareCalm)
	}
	if min(wait, l.wait) > calmWait || l.ration.whole() {
		l.calm = 0
	}
	// The lesser of two periods steers, so that one late turn counts for nothing.
	l.wait, l.heeded, l.worst = wait, min(wait, l.wait), max(wait, l.worst)
}

// overloaded reports whether there is a queue that will not clear by itself.
func (l *Load) overloaded() bool {
	return l.behind >= patience && l.wait >= l.worst*3/4 || l.behind >= longPatience
}

// steer changes the logarithm of what is let in. Retries and the busiest peers are the first to lose, and the last to gain.
func (l *Load) steer(push, seconds float64) {
	r := &l.ration
	spare, began := spareGain*push, r.whole()
	if r.share < 1 || push < 0 && (l.heeded > behindAt || r.spare == leastSpare) {
		r.share = min(max(r.share*math.Exp(push), leastShare), 1)
		if !began {
			// What a passing wait takes from the share, it gives back. The spare room would not get it back.
			spare = -spareDecay * seconds
		}
	}
	r.spare = min(max(r.spare*math.Exp(spare), leastSpare), 1)
}

// probe is an event that a shard posts to itself, to see how long events wait for a Step. It does
// not pass the gate, because a disk that is merely slow is no reason to take fewer payments.
type probe struct{ sent time.Time }

// gauge is a shard's end of its machine's Load.
type gauge struct {
	ration
	sample           loadSample
	probed, reported time.Time
}

// sendProbe is for a Step that has read from peers, so that an idle shard stays idle.
func (s *throttle) sendProbe() {
	if g, now := &s.load, s.shared.Now; s.Coordinator && now.Sub(g.probed).Abs() >= probeEvery {
		g.probed = now
		s.env.Post(&probe{now})
	}
}

// probeReturned adds how long a payment would then wait in the intake.
func (s *throttle) probeReturned(p *probe) {
	now := s.shared.Now
	s.load.sample.waited += max(0, now.Sub(p.sent)) + s.intake.wait(now)
	s.load.sample.probes++
}

// reportLoad takes the machine's lock only when there is news, or may be.
func (s *throttle) reportLoad() {
	if g, now := &s.load, s.shared.Now; g.sample.probes > 0 || now.Sub(g.reported).Abs() >= probeEvery {
		g.ration = s.Load.report(now, g.sample)
		g.sample, g.reported = loadSample{}, now
	}
}
