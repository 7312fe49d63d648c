package sim

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLightPhonesKeepThePromises(t *testing.T) {
	t.Parallel()
	seeds := uint64(16)
	if testing.Short() || raceEnabled {
		seeds = 2
	}
	replays := 0
	RunMany(t.Context(), 1, seeds, runtime.GOMAXPROCS(0), Options{Light: true}, func(r Result) {
		if r.Err != nil {
			t.Errorf("splicelab sim --light --seed %d --trace: %v", r.Seed, r.Err)
		}
		replays += r.Counts["replays by light phones"]
	})
	require.Positive(t, replays)
}
