package sim

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPublicChannelsAreAnnouncedThroughFaults(t *testing.T) {
	t.Parallel()
	seeds := uint64(8)
	if testing.Short() || raceEnabled {
		seeds = 1
	}
	looks := 0
	RunMany(t.Context(), 1, seeds, runtime.GOMAXPROCS(0), Options{Corner: "public-channels"}, func(r Result) {
		if r.Err != nil {
			t.Errorf("splicelab sim --corner public-channels --seed %d --trace: %v", r.Seed, r.Err)
		}
		looks += r.Counts["looks at a public channel"]
	})
	require.True(t, looks > 0 || seeds < 8, "some public channel outlives the storm")
}
