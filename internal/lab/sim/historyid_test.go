package sim

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAKeyThatNamesItsHistoryIsNeverCarriedOutTwice(t *testing.T) {
	t.Parallel()
	seeds := uint64(8)
	if testing.Short() || raceEnabled {
		seeds = 1
	}
	reached := map[string]int{}
	for _, corner := range []string{"", "stale-hub", "seed-hub", "vaults"} {
		RunMany(t.Context(), 1, seeds, runtime.GOMAXPROCS(0), Options{Corner: corner, sabotage: func(w *world) { w.retryKeys(withHistory) }}, func(r Result) {
			if r.Err != nil {
				t.Errorf("corner %q, seed %d: %v", corner, r.Seed, r.Err)
			}
			for name, n := range r.Counts {
				reached[name] += n
			}
		})
	}
	for _, name := range []string{"forgotten keys that their history stopped", "stored outcomes given to another history", "keys that kept their history through a sealed restore"} {
		require.True(t, reached[name] > 0 || seeds == 1, name)
		t.Log(name, reached[name])
	}
}

func TestARestoredHubCarriesOutNoKeyAgainThatHasNoHistory(t *testing.T) {
	t.Parallel()
	if testing.Short() || raceEnabled {
		t.Skip("it takes several seeds")
	}
	stopped := 0
	RunMany(t.Context(), 1, 8, runtime.GOMAXPROCS(0), Options{Corner: "seed-hub", sabotage: func(w *world) { w.retryKeys(withoutHistory) }}, func(r Result) {
		if r.Err != nil {
			t.Errorf("seed %d: %v", r.Seed, r.Err)
		}
		stopped += r.Counts["forgotten keys that were stopped without a history"]
	})
	require.Positive(t, stopped)
}

func TestAKeyWithNoHistoryIsCaughtBeingCarriedOutTwice(t *testing.T) {
	t.Parallel()
	if testing.Short() || raceEnabled {
		t.Skip("it takes several seeds")
	}
	caught := 0
	RunMany(t.Context(), 1, 8, runtime.GOMAXPROCS(0), Options{Corner: "seed-hub", sabotage: func(w *world) { w.retryKeys(unguarded) }}, func(r Result) {
		if r.Err != nil && strings.Contains(r.Err.Error(), "a second invoice") {
			caught++
		}
	})
	require.Positive(t, caught)
	t.Log(caught)
}
