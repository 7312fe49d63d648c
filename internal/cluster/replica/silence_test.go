package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMachineIsMissedLaterAfterADelay(t *testing.T) {
	all := newSilences()
	pass := func(beats int, heard bool) (firstMissed int) {
		for range beats {
			all.beat(0)
			if quiet := all.missed(1, heard, false); firstMissed == 0 {
				firstMissed = quiet
			}
		}
		return firstMissed
	}
	calm := func() { pass((mostStrain+1)*easeBeats, true) }
	require.Equal(t, missedBeats, pass(2*lastBeat, false))
	require.Zero(t, pass(1, false), "Raft's timers have taken over")
	pass(1, true)
	require.Equal(t, missedBeats, pass(2*lastBeat, false), "an outage is no delay")

	calm()
	require.Zero(t, pass(missedBeats-1, false))
	pass(1, true)
	require.Greater(t, pass(2*lastBeat, false), missedBeats, "after the mate was late")

	calm()
	all.beat(5 * beatEvery)
	require.Greater(t, pass(2*lastBeat, false), 2*missedBeats-1, "after this machine was late")

	calm()
	require.Equal(t, missedBeats, pass(2*lastBeat, false), "delays are forgotten")

	calm()
	all.beat(5 * beatEvery)
	require.Equal(t, 1, all.missed(1, true, true), "a closed connection counts at once")
}

// A cut leaves the last packets of two mates some beats apart. The machine must still see that it has lost both.
func TestAStrainedMachineMissesTogetherTheMatesThatFellSilentTogether(t *testing.T) {
	for gap := range togetherBeats + 1 {
		all, together := newSilences(), false
		for beat := range 2 * lastBeat {
			all.beat(mostStrain * beatEvery)
			first, second := all.missed(1, false, false), all.missed(2, beat < gap, false)
			together = together || first > 0 && second > 0
		}
		require.True(t, together, "%d beats apart", gap)
	}
}
