package sim

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClosesAreSweptAndPunishedAcrossAMoveToFixedKeys(t *testing.T) {
	t.Parallel()
	seeds, want := uint64(12), []string{"closes forgotten", "moves to fixed keys", "penalties"}
	if testing.Short() || raceEnabled {
		seeds, want = 1, nil
	}
	reached := map[string]int{}
	RunMany(t.Context(), 1, seeds, runtime.GOMAXPROCS(0), Options{Corner: "lost-closes"}, func(r Result) {
		if r.Err != nil {
			t.Errorf("splicelab sim --corner lost-closes --seed %d --trace: %v", r.Seed, r.Err)
		}
		for name, n := range r.Counts {
			reached[name] += n
		}
	})
	for _, name := range want {
		require.Positive(t, reached[name], name)
	}
}
