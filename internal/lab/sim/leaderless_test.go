package sim

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAHubWithNoLeaderPunishesCheats(t *testing.T) {
	t.Parallel()
	seeds, want := uint64(8), []string{"balances swept without a leader", "HTLCs swept without a leader"}
	if testing.Short() || raceEnabled {
		seeds, want = 1, nil
	}
	reached := map[string]int{}
	RunMany(t.Context(), 1, seeds, runtime.GOMAXPROCS(0), Options{Corner: "leaderless"}, func(r Result) {
		if r.Err != nil {
			t.Errorf("splicelab sim --corner leaderless --seed %d --trace: %v", r.Seed, r.Err)
		}
		for name, n := range r.Counts {
			reached[name] += n
		}
	})
	for _, name := range want {
		require.Positive(t, reached[name], name)
	}
}

func TestAHubThatPunishesOnlyWithALeaderIsCaught(t *testing.T) {
	t.Parallel()
	caught := 0
	RunMany(t.Context(), 1, 3, runtime.GOMAXPROCS(0), Options{Corner: "leaderless", Without: Faults(), sabotage: func(w *world) { w.hub.unguarded = true }}, func(r Result) {
		if r.Err != nil {
			require.ErrorContains(t, r.Err, "since the hub has no leader")
			caught++
		}
	})
	require.Positive(t, caught)
}

func TestAHubWithNoLeaderClaimsTheForwardsThatItHasPaid(t *testing.T) {
	t.Parallel()
	for _, unguarded := range []bool{false, true} {
		reached := 0
		options := Options{Corner: "unclaimed", Without: Faults(), sabotage: func(w *world) { w.hub.unguarded = unguarded }}
		RunMany(t.Context(), 1, 3, runtime.GOMAXPROCS(0), options, func(r Result) {
			if reached += r.Counts["HTLCs claimed without a leader"]; r.Err != nil {
				require.True(t, unguarded, "seed %d: %v", r.Seed, r.Err)
				require.ErrorContains(t, r.Err, "can take it back, since the hub has no leader")
				reached++
			}
		})
		require.Positive(t, reached)
	}
}
