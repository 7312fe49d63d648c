package sim

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASpliceOutIsNotSpendableBeforeItsLock(t *testing.T) {
	t.Parallel()
	if testing.Short() || raceEnabled {
		t.Skip("a few seeds seldom keep a deep splice from locking")
	}
	var reached int
	RunMany(t.Context(), 1, 24, runtime.GOMAXPROCS(0), Options{Corner: "closes-amid-splices"}, func(r Result) {
		if r.Err != nil {
			t.Errorf("seed %d: %v", r.Seed, r.Err)
		}
		reached += r.Counts["deep splice-outs that awaited their lock"]
	})
	require.Positive(t, reached)
	t.Log(reached)
}
