package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// After an override, the machine that was left out may have records, and have seen elections, that the
// others know nothing of. It alone must stop, however the two histories compare.
func TestOnlyTheOverruledMachineStops(t *testing.T) {
	for _, c := range []struct{ elections, lost, after int }{{0, 5, 8}, {0, 8, 1}, {0, 5, 0}, {1, 5, 8}, {2, 5, 8}, {2, 8, 1}} {
		for seed := range uint64(6) {
			t.Run(fmt.Sprintf("%+v seed %d", c, seed), func(t *testing.T) {
				w := running(t, seed+1, 1)
				tr := w.groups[0]
				put := func(machine int) { require.True(t, w.run(10*time.Second, w.call(w.machines[machine], tr, &write{1}))) }
				only := func(machine int) {
					clear(w.cut)
					w.isolate(machine)
				}
				only(1)
				for range c.elections {
					before := w.machines[0].status().Term
					w.isolate(0)
					w.run(3*time.Second, nil)
					only(1)
					put(0)
					require.Greater(t, w.machines[0].status().Term, before)
				}
				for range c.lost {
					put(0)
				}
				w.run(100*time.Millisecond, nil)

				only(0)
				w.machines[2].restartEmpty()
				require.True(t, w.machines[2].life.core.Override(tr.id))
				tr.history, tr.longest = map[uint64]uint64{}, 0
				for range c.after {
					put(1)
				}
				w.run(5*time.Second, nil)
				if seed%2 == 1 {
					w.machines[0].crash()
					w.machines[0].start()
				}

				var stopped []int
				w.onFailure = func(machine int, err error) {
					require.ErrorContains(t, err, "went on without")
					stopped = append(stopped, machine)
				}
				clear(w.cut)
				w.run(10*time.Second, nil)
				require.Equal(t, []int{0}, stopped)
				put(1)
			})
		}
	}
}

func TestEveryLaterAppIsToldOfAnOverride(t *testing.T) {
	w := running(t, 1, 1)
	tr := w.groups[0]
	w.machines[2].crash()
	w.machines[1].restartEmpty()
	require.False(t, w.reads(0, 2*time.Second))
	require.Zero(t, tr.overrides)
	require.True(t, w.machines[1].life.core.Override(tr.id))
	require.True(t, w.reads(0, 5*time.Second))
	require.EqualValues(t, 1, tr.overrides)

	tr.overrides = 0
	for _, m := range w.machines {
		m.restartOn(m.copyDisk())
	}
	require.True(t, w.reads(2, 5*time.Second))
	require.EqualValues(t, 1, tr.overrides)
}
