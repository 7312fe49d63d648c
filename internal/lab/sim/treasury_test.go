package sim

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheTreasuryKeepsToItsRulesThroughFaults(t *testing.T) {
	t.Parallel()
	seeds := uint64(10)
	if testing.Short() || raceEnabled {
		seeds = 1
	}
	locked := 0
	RunMany(t.Context(), 1, seeds, runtime.GOMAXPROCS(0), Options{Corner: "treasury"}, func(r Result) {
		if r.Err != nil {
			t.Errorf("splicelab sim --corner treasury --seed %d --trace: %v", r.Seed, r.Err)
		}
		locked += r.Counts["top-ups locked"] + r.Counts["reclaims locked"]
	})
	require.True(t, locked > 0 || seeds == 1, "some splice of the treasury's locks")
}
