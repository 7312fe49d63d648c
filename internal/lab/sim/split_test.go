package sim

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSplitsAndMergesKeepThePromises(t *testing.T) {
	t.Parallel()
	seeds := uint64(24)
	if testing.Short() || raceEnabled {
		seeds = 3
	}
	reached := map[string]int{}
	RunMany(t.Context(), 1, seeds, runtime.GOMAXPROCS(0), Options{Corner: "splits"}, func(r Result) {
		if r.Err != nil {
			t.Errorf("splicelab sim --corner splits --seed %d --trace: %v", r.Seed, r.Err)
		}
		for name, n := range r.Counts {
			reached[name] += n
		}
	})
	if seeds >= 24 {
		for _, name := range []string{"splits done", "merges done", "splits cancelled", "calls redirected"} {
			require.Positive(t, reached[name], name)
		}
	}
}
