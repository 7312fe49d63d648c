package sim

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATowerPunishesForPhonesThatAreOffForGood(t *testing.T) {
	t.Parallel()
	seeds, want := uint64(9), []string{"tower outages", "balances swept by the tower", "second stages swept by the tower", "payments claimed by the tower"}
	if testing.Short() || raceEnabled {
		seeds, want = 1, nil
	}
	reached := map[string]int{}
	RunMany(t.Context(), 1, seeds, runtime.GOMAXPROCS(0), Options{Corner: "towers"}, func(r Result) {
		if r.Err != nil {
			t.Errorf("splicelab sim --corner towers --seed %d --trace: %v", r.Seed, r.Err)
		}
		for name, n := range r.Counts {
			reached[name] += n
		}
	})
	for _, name := range want {
		require.Positive(t, reached[name], name)
	}
}

func TestATowerThatDropsUpdatesIsCaughtInEachTheft(t *testing.T) {
	t.Parallel()
	for theft := range towerThefts {
		r := Run(1, Options{Corner: "towers", Without: Faults(), sabotage: func(w *world) { w.tower.deaf, w.tower.theft = true, theft }})
		require.ErrorContains(t, r.Err, "called guarded", "theft %d", theft)
	}
}
