package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// paced runs turns for a minute. Given the time of a turn, arrival returns that of the next event.
// It returns how many turns and events there were, and how many of the turns had to wait.
func paced(hurried bool, arrival func(last, turn time.Duration) time.Duration) (turns, events, waits int) {
	var p pace
	start := time.Unix(1000, 0)
	for now, next := time.Duration(0), time.Duration(0); now < time.Minute; turns++ {
		now = next
		if until, resting := p.restsUntil(start.Add(now)); resting {
			now, waits = until.Sub(start), waits+1
		}
		taken := 0
		for ; next <= now; next = arrival(next, now) {
			taken++
		}
		p.took(start.Add(now), taken)
		p.economize(tally{taken, 1, time.Duration(taken) * guessedCost}, hurried)
		events += taken
	}
	return turns, events, waits
}

func every(gap time.Duration) func(last, turn time.Duration) time.Duration {
	return func(last, _ time.Duration) time.Duration { return last + gap }
}

func TestSparseEventsWaitForNothing(t *testing.T) {
	_, _, waits := paced(false, every(10*time.Millisecond))
	require.Zero(t, waits)
}

func TestSteadyLightTrafficSharesTurns(t *testing.T) {
	turns, events, _ := paced(false, every(2500*time.Microsecond))
	require.Greater(t, events, 7*turns)
}

func TestHeavyTrafficRestsNoLongerThanItNeeds(t *testing.T) {
	for _, hurried := range []bool{false, true} {
		turns, events, _ := paced(hurried, every(100*time.Microsecond))
		require.InEpsilon(t, maxSpacedEvents, events/turns, 0.05)
		turns, _, _ = paced(hurried, every(20*time.Microsecond))
		require.InEpsilon(t, int(time.Minute/shortRest), turns, 0.02)
	}
	turns, _, _ := paced(true, every(250*time.Microsecond))
	require.InEpsilon(t, int(time.Minute/longestRest), turns, 0.02)
}

func TestCheapEventsWaitOnlyUntilThereAreEnough(t *testing.T) {
	const turnEvery = 10 * time.Millisecond
	var th turnSpacer
	for turn := range 300 {
		th.took(time.Unix(1000, 0).Add(time.Duration(turn)*turnEvery), tally{maxSpacedEvents, 16, time.Millisecond})
	}
	require.InEpsilon(t, turnEvery, th.rest, 0.05)
}

func TestADeadlineSuspendsTheSpacingOfTurns(t *testing.T) {
	_, _, waits := paced(true, every(2500*time.Microsecond))
	require.Zero(t, waits)
}

func TestASenderThatWaitsForEachAnswerIsSeldomHeldUp(t *testing.T) {
	const gap = 3 * time.Millisecond
	_, events, waits := paced(false, func(_, turn time.Duration) time.Duration { return turn + gap })
	require.Less(t, waits, events/200)
	require.Greater(t, events, int(time.Minute/gap)*97/100)
}
