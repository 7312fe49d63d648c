package sim

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATowerPunishesForPhonesThatAreOffForGood(t *testing.T) {
	t.Parallel()
	seeds, want := uint64(9), []string{"tower outages", "balances swept by the tower", "second stages swept by the tower", "payments claimed by the tower", "payments claimed on a phone's own commitment"}
	if testing.Short() || raceEnabled {
		seeds, want = 1, nil
	}
	reached := map[string]int{}
	// Few channels outlive a storm, so it may take further seeds to reach each theft.
	missed := func(name string) bool { return reached[name] == 0 }
	for first := uint64(1); first == 1 || first < 5*seeds && slices.ContainsFunc(want, missed); first += seeds {
		RunMany(t.Context(), first, seeds, runtime.GOMAXPROCS(0), Options{Corner: "towers"}, func(r Result) {
			if r.Err != nil {
				t.Errorf("splicelab sim --corner towers --seed %d --trace: %v", r.Seed, r.Err)
			}
			for name, n := range r.Counts {
				reached[name] += n
			}
		})
	}
	for _, name := range want {
		require.Positive(t, reached[name], name)
	}
}

// towerRescues has what each theft counts for a victim that it does not rob.
var towerRescues = []string{"payments claimed by the tower", "balances swept by the tower", "second stages swept by the tower", "payments claimed on a phone's own commitment"}

func TestATowerDefeatsEachTheftInACalmWorld(t *testing.T) {
	t.Parallel()
	require.Len(t, towerRescues, len(towerThefts))
	for theft, name := range towerRescues {
		r := Run(1, Options{Corner: "towers", Without: Faults(), sabotage: func(w *world) { w.tower.theft = theft }})
		require.NoError(t, r.Err, "theft %d", theft)
		require.Positive(t, r.Counts[name], name)
	}
}

func TestATowerThatDropsUpdatesIsCaughtInEachTheft(t *testing.T) {
	t.Parallel()
	for theft := range towerThefts {
		var r Result
		// A seed may leave no channel with room to rob. The first that has a victim must fail.
		for seed := uint64(1); seed <= 8 && r.Err == nil && !slices.ContainsFunc(towerRescues, func(name string) bool { return r.Counts[name] > 0 }); seed++ {
			r = Run(seed, Options{Corner: "towers", Without: Faults(), sabotage: func(w *world) { w.tower.deaf, w.tower.theft = true, theft }})
		}
		require.ErrorContains(t, r.Err, "called guarded", "theft %d", theft)
	}
}
