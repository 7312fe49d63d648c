package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

func TestAnElectionEndsOnSlowDisks(t *testing.T) {
	for _, flush := range []time.Duration{time.Second, 3 * time.Second, 5 * time.Second} {
		for slow := 1; slow <= 2; slow++ {
			t.Run(fmt.Sprint(slow, " with flushes of up to ", flush), func(t *testing.T) {
				for seed := range uint64(10) {
					w := running(t, seed, 1)
					for _, m := range w.machines[1 : 1+slow] {
						m.flush = flush
					}
					w.machines[0].crash()
					require.True(t, w.reads(2, 2*time.Minute), "seed %d", seed)
				}
			})
		}
	}
}

func TestAnElectionEndsOverASlowLink(t *testing.T) {
	for _, trip := range []time.Duration{time.Second, 2500 * time.Millisecond} {
		for seed := range uint64(20) {
			w := running(t, seed, 1)
			w.intercept = func(from, to int, packet []byte) bool {
				w.after(trip/2, func() { w.deliver(from, to, packet) })
				return true
			}
			w.machines[0].crash()
			require.True(t, w.reads(2, time.Minute), "%v, seed %d", trip, seed)
			w.run(30*time.Second, nil)
			require.Equal(t, 2, w.seen["leaderships"], "%v, seed %d", trip, seed)
		}
	}
}

func TestAMachineThatHearsNothingIsSidelinedAndStaysSo(t *testing.T) {
	w := running(t, 1, 1)
	w.cut[[2]int{0, 2}], w.cut[[2]int{1, 2}] = true, true
	w.sideline(2)
	w.machines[2].restartOn(w.machines[2].copyDisk())
	require.False(t, w.run(time.Minute, w.sidelined(core.Nobody)))
	w.machines[1].restartOn(w.machines[1].copyDisk())
	require.True(t, w.reads(1, 5*time.Second))
}

func TestAMachineThatIsAboutToStopHasASilentOneSidelined(t *testing.T) {
	for _, m := range []int{0, 1} {
		w := running(t, 1, 1)
		w.isolate(2)
		w.machines[m].life.core.Retire(w.groups[0].id)
		require.True(t, w.run(2*time.Second, w.sidelined(2)))
		w.machines[m].restartOn(w.machines[m].copyDisk())
		require.True(t, w.reads(m, 5*time.Second))
	}
}

func TestABackloggedMachineTakesOnNoRecords(t *testing.T) {
	w := running(t, 1, 1)
	leader, follower := w.machines[0], w.machines[1]
	w.run(time.Second, nil)
	follower.life.core.SetBacklogged(true)
	before := follower.status().Last
	w.put(0)
	w.run(3*time.Second, nil)
	require.Equal(t, before, follower.status().Last)
	follower.life.core.SetBacklogged(false)
	require.True(t, w.run(time.Second, w.level))

	leader.life.core.SetBacklogged(true)
	answered := w.call(leader, w.groups[0], &write{1})
	require.False(t, w.run(3*time.Second, answered))
	leader.life.core.SetBacklogged(false)
	require.True(t, w.run(time.Second, answered))
}

func TestAHandoverEndsOverSlowLinksUnderLoad(t *testing.T) {
	for _, trip := range []time.Duration{1200 * time.Millisecond, 2500 * time.Millisecond} {
		for seed := range uint64(10) {
			w := running(t, seed, 1)
			var oneWay time.Duration
			w.intercept = func(from, to int, packet []byte) bool {
				if from != 0 && to != 0 {
					return false
				}
				w.after(oneWay, func() { w.deliver(from, to, packet) })
				return true
			}
			load := func() {
				w.call(w.machines[0], w.groups[0], &write{1})
				w.run(50*time.Millisecond, nil)
			}
			for ; oneWay < trip/2; oneWay += 25 * time.Millisecond { // as a queue fills, so that no election is called
				load()
			}
			require.Equal(t, 1, w.seen["leaderships"], "%v, seed %d", trip, seed)
			for range 400 {
				if load(); w.seen["leaderships"] == 1 {
					w.steer(core.MoveLead, 0, 1)
				}
			}
			require.Equal(t, 2, w.seen["leaderships"], "%v, seed %d", trip, seed)
		}
	}
}
