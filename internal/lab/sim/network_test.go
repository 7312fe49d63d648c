package sim

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPaymentsIntoTheNetworkKeepThePromises(t *testing.T) {
	t.Parallel()
	seeds, want := uint64(60), []string{
		"outside payments in parts", "bad routes", "outside payments split by a phone", "leaders killed at a relay's record",
		"shards overridden", "forwards forgotten by one shard", "outside payments paid and timed out in part",
	}
	if testing.Short() || raceEnabled {
		seeds, want = 4, want[:2]
	}
	reached := map[string]int{}
	RunMany(t.Context(), 1, seeds, runtime.GOMAXPROCS(0), Options{Corner: "trampoline"}, func(r Result) {
		if r.Err != nil {
			t.Errorf("splicelab sim --corner trampoline --seed %d --trace: %v", r.Seed, r.Err)
		}
		for name, n := range r.Counts {
			reached[name] += n
		}
	})
	for _, name := range want {
		require.Positive(t, reached[name], name)
	}
}

// With no other fault, the first records of a run are those of its first few payments.
func TestALeaderDiesAtEveryRecordOfARelay(t *testing.T) {
	t.Parallel()
	records := 40
	if testing.Short() || raceEnabled {
		records = 4
	}
	for n := 1; n <= records; n++ {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			r := Run(1, Options{Corner: "trampoline", Without: Faults(), sabotage: func(w *world) {
				w.network.diesAt = func(record int) bool {
					if record == 1 { // The storm's own payments may all be too small for parts.
						w.after(0, func() { w.network.pay(w.network.phones[0], 400_000_000, accept) })
					}
					return record == n
				}
			}})
			require.NoError(t, r.Err)
			require.Equal(t, 1, r.Counts["leaders killed at a relay's record"])
			require.Positive(t, r.Counts["outside payments in parts"])
		})
	}
}
