package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/balance"
)

func TestAMachineThatWasAwayGivesItselfNothingAtFirst(t *testing.T) {
	a, now := &attendance{replaceAfter: time.Hour, since: map[int]presence{}}, time.Unix(1000, 0)
	after := func(d time.Duration, cutOff bool) (own balance.Standing) {
		for range d / roundEvery {
			now = now.Add(roundEvery)
			own = a.take(now, make([]Member, 3), func(machine int) bool { return machine == 0 || !cutOff })[0]
		}
		return own
	}
	require.Equal(t, balance.Ready, after(2*warmUp, false))

	require.Equal(t, balance.Absent, after(2*warmUp, true))
	require.Equal(t, balance.Absent, after(warmUp-roundEvery, false))
	require.Equal(t, balance.Ready, after(roundEvery, false))

	now = now.Add(warmUp) // frozen
	require.Equal(t, balance.Absent, after(warmUp, false))
	require.Equal(t, balance.Ready, after(roundEvery, false))
}

func TestAMachineThatKeepsFallingUnfitWaitsLongerEachTime(t *testing.T) {
	a := &attendance{last: time.Unix(1000, 0)}
	round := func(reason string) balance.Standing {
		a.last = a.last.Add(roundEvery)
		standings := []balance.Standing{balance.Ready}
		a.holdBack(standings, func(int) string { return reason })
		return standings[0]
	}
	outage := func() (probation time.Duration) {
		for range 4 {
			require.Equal(t, balance.Unfit, round("blind"))
		}
		for probation = roundEvery; round("") == balance.Unfit; probation += roundEvery {
		}
		return probation
	}
	require.Equal(t, balance.Ready, round(""))
	require.Equal(t, []time.Duration{warmUp, 2 * warmUp, 4 * warmUp}, []time.Duration{outage(), outage(), outage()})
	a.last = a.last.Add(longestProbation)
	require.Equal(t, warmUp, outage())
}

func TestAMachineThatKeepsStallingGetsNoLeadBack(t *testing.T) {
	for _, stalling := range []int{0, 1} { // this machine, and another
		a, now := &attendance{replaceAfter: time.Hour, since: map[int]presence{}}, time.Unix(1000, 0)
		round := func(after time.Duration, stalled bool) []balance.Standing {
			now = now.Add(after)
			standings := a.take(now, make([]Member, 3), func(int) bool { return true })
			a.awaitSteadiness(standings, func(machine int) bool { return stalled && (machine == stalling || stalling == 0) })
			return standings
		}
		for range 2 * warmUp / roundEvery {
			round(roundEvery, false)
		}
		for range 3 {
			if stalling == 0 {
				round(1100*time.Millisecond, true)
			} else {
				round(roundEvery, true)
			}
			for range 7 {
				standings := round(roundEvery, false)
				require.Equal(t, balance.Unfit, standings[stalling])
				require.Equal(t, balance.Ready, standings[2])
			}
		}
		round(roundEvery, false)
		round(roundEvery, false)
		require.Equal(t, balance.Ready, round(roundEvery, false)[stalling])
	}
}
