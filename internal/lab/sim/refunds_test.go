package sim

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDelayedRefundsAreMadeClaimedAndPunished(t *testing.T) {
	t.Parallel()
	seeds, want := uint64(16), []string{"HTLCs with a delayed refund returned", "HTLCs with a delayed refund delivered", "delayed refunds punished"}
	if testing.Short() || raceEnabled {
		seeds, want = 1, nil
	}
	reached := map[string]int{}
	RunMany(t.Context(), 1, seeds, runtime.GOMAXPROCS(0), Options{Corner: "delayed-refunds"}, func(r Result) {
		if r.Err != nil {
			t.Errorf("splicelab sim --corner delayed-refunds --seed %d --trace: %v", r.Seed, r.Err)
		}
		for name, n := range r.Counts {
			reached[name] += n
		}
	})
	for _, name := range want {
		require.Positive(t, reached[name], name)
	}
}
