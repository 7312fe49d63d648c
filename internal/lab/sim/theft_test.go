package sim

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThievesGainOnlyWhatIsInherent(t *testing.T) {
	t.Parallel()
	for corner, want := range map[string][]string{
		"thieving-hub": {
			"claims that the window saved", "lies at reestablish", "penalties", "settlements left open",
			"channels censored", "spikes in fees", "short runs of a phone", "seeds with differing estimates",
		},
		"thieving-peers": {
			"late claims by thieves", "lies at reestablish",
			"forwards decided on chain, plain to plain", "forwards decided on chain, plain to windowed",
			"forwards decided on chain, windowed to plain", "forwards decided on chain, windowed to windowed",
		},
	} {
		t.Run(corner, func(t *testing.T) {
			t.Parallel()
			seeds := uint64(32)
			if testing.Short() || raceEnabled {
				seeds, want = 2, nil
			}
			reached := map[string]int{}
			RunMany(t.Context(), 1, seeds, runtime.GOMAXPROCS(0), Options{Corner: corner}, func(r Result) {
				if r.Err != nil {
					t.Errorf("splicelab sim --corner %s --seed %d --trace: %v", corner, r.Seed, r.Err)
				}
				for name, n := range r.Counts {
					reached[name] += n
				}
			})
			for _, name := range want {
				require.Positive(t, reached[name], name)
			}
		})
	}
}
