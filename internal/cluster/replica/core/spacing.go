package core

import "time"

const (
	// spacingPeriod is the time over which traffic is judged. Spacing begins after steadyPeriods in a row
	// with steadyRate events a second, and ends with one that has half as many.
	spacingPeriod = 250 * time.Millisecond
	steadyPeriods = 3
	steadyRate    = 160
	// A replicated turn costs its three machines over 1 ms, and each record 60 us more. It waits until its
	// Steps have about three times as much to do, but no longer than maxSpacedRest, or than maxSpacedEvents take
	// to arrive. Each millisecond of rest adds about five to a payment.
	turnWorth, recordWorth = 3 * time.Millisecond, 180 * time.Microsecond
	maxSpacedRest          = 20 * time.Millisecond
	maxSpacedEvents        = 64
	// After it has held someone up, spacing stays off for leastRespite, doubled at each relapse.
	leastRespite, mostRespite = 2 * time.Second, time.Minute
)

// tally is what one or more turns did.
type tally struct {
	events, records int
	work            time.Duration
}

// turnSpacer spaces the turns of a cluster's machine whose traffic is steady but light. Without it nearly
// every event has three flushes and six packets to itself, which cost ten times the event.
//
// A rest helps only if events come regardless. If they dwindle once it begins, their senders were waiting
// for our answers, and it ends. See journal/quiet-hub.md.
type turnSpacer struct {
	rest time.Duration
	// The period under way.
	began time.Time
	turns int
	tally

	// steady counts the periods in a row, and unhindered is the lowest rate of those without a rest.
	steady     int
	unhindered float64

	respite time.Duration
	resumes time.Time
}

// took notes a turn.
func (t *turnSpacer) took(now time.Time, turn tally) {
	if length := now.Sub(t.began).Abs(); length >= spacingPeriod {
		t.judge(now, length)
		t.began, t.turns, t.tally = now, 0, tally{}
	}
	t.turns++
	t.tally = tally{t.events + turn.events, t.records + turn.records, t.work + turn.work}
}

func (t *turnSpacer) judge(now time.Time, length time.Duration) {
	rate, resting := float64(t.events)/length.Seconds(), t.rest > 0
	t.steady++
	switch {
	case !resting && (rate < steadyRate || t.inRespite(now)):
		t.steady = 0
	case !resting:
		if t.steady == 1 || rate < t.unhindered {
			t.unhindered = rate
		}
	case t.steady <= steadyPeriods+2 && rate < t.unhindered/2:
		t.respite = min(max(2*t.respite, leastRespite), mostRespite)
		t.steady, t.resumes = 0, now.Add(t.respite)
	case rate < steadyRate/2:
		t.steady = 0
	case t.steady > steadyPeriods+2:
		t.respite = 0
	}
	t.rest = 0
	if t.steady >= steadyPeriods {
		worth := turnWorth + recordWorth*time.Duration(t.records)/time.Duration(t.turns)
		busy := t.work.Seconds() / length.Seconds()
		t.rest = time.Duration(min(float64(worth)/busy, float64(maxSpacedRest), maxSpacedEvents/rate*float64(time.Second)))
	}
}

// inRespite is false if the clock has been set far back.
func (t *turnSpacer) inRespite(now time.Time) bool {
	return now.Before(t.resumes) && t.resumes.Sub(now) <= t.respite
}
