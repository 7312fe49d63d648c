package sim

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStaleHubKeepsThePromisesAtItsDeadlines(t *testing.T) {
	t.Parallel()
	seeds := uint64(32)
	if testing.Short() || raceEnabled {
		seeds = 2
	}
	lost := 0
	RunMany(t.Context(), 1, seeds, runtime.GOMAXPROCS(0), Options{Corner: "stale-deadlines"}, func(r Result) {
		if r.Err != nil {
			t.Errorf("splicelab sim --corner stale-deadlines --seed %d --trace: %v", r.Seed, r.Err)
		}
		lost += r.Counts["outputs that a stale hub lost"]
	})
	require.True(t, lost > 0 || seeds < 32, "the corner still reaches a loss")
}

func TestAHubThatIsRestoredFromItsSeedKeepsThePromises(t *testing.T) {
	t.Parallel()
	seeds := uint64(8)
	if testing.Short() || raceEnabled {
		seeds = 1
	}
	restored := 0
	RunMany(t.Context(), 1, seeds, runtime.GOMAXPROCS(0), Options{Corner: "seed-hub"}, func(r Result) {
		if r.Err != nil {
			t.Errorf("splicelab sim --corner seed-hub --seed %d --trace: %v", r.Seed, r.Err)
		}
		restored += r.Counts["hubs rolled back"]
	})
	require.True(t, restored > 0 || seeds < 8, "the corner still reaches a restore")
}

func TestAStaleHubPunishesWhatItsBackupCan(t *testing.T) {
	t.Parallel()
	playCorners(t, map[string][]string{"stale-cheats": {"penalties of stale nodes", "outputs left: unlisted-2, revoked after the backup"}})
}
