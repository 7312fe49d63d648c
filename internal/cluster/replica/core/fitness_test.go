package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

func (m *machine) setUnfit(unfit bool) { m.life.core.SetUnfit(unfit) }

// leads counts the groups that a machine leads.
func (m *machine) leads() (n int) {
	for _, s := range m.life.core.Status() {
		if s.Role == core.Leader {
			n++
		}
	}
	return n
}

func TestAnUnfitMachineHandsItsLeadsToAFitOne(t *testing.T) {
	for seed := range uint64(5) {
		w := running(t, seed, 6)
		w.load(10*time.Second, 100)
		w.machines[0].setUnfit(true)
		w.machines[1].setUnfit(true)
		require.True(t, w.run(3*time.Second, func() bool { return w.machines[2].leads() == 6 }))

		w.run(time.Second, nil)
		w.steer(core.MoveLead, 2, 0)
		w.run(10*time.Second, nil)
		require.Equal(t, 4, w.seen["handing over"], "each goes straight there, and no wish brings one back")
	}
}

func TestNothingMovesWhenAllAreUnfit(t *testing.T) {
	w := running(t, 1, 3)
	for _, unfit := range []bool{true, false, true, false} {
		for _, m := range w.machines {
			m.setUnfit(unfit)
			w.run(700*time.Millisecond, nil)
		}
		w.run(10*time.Second, nil)
	}
	require.Equal(t, 3, w.seen["leaderships"])
}

func TestBriefUnfitnessMovesNothing(t *testing.T) {
	w := running(t, 1, 3)
	for i := range 20 {
		w.machines[0].setUnfit(i%2 == 0)
		w.run(time.Second, nil)
	}
	require.Equal(t, 3, w.seen["leaderships"])
}

func TestASlowMachineIsTheLastHeirAndTheMeterTellsHandoversFromElections(t *testing.T) {
	for seed := range uint64(10) {
		w := running(t, seed, 1)
		meter := func(m int) *core.Meter { return w.machines[m].life.core.Meter }
		w.machines[1].life.core.SetSlow(true)
		w.machines[0].setUnfit(true)
		require.True(t, w.run(3*time.Second, func() bool { return w.machines[2].leads() == 1 }), "seed %d", seed)
		require.EqualValues(t, 1, meter(0).Handovers.Load())
		require.Zero(t, meter(2).Elections.Load())

		w.machines[0].setUnfit(false)
		w.run(time.Second, nil)
		w.machines[2].crash()
		w.put(1)
		require.EqualValues(t, 2, meter(0).Elections.Load(), "seed %d", seed)
		require.Zero(t, meter(1).Elections.Load())
	}
}

func TestAnUnfitMachineIsElectedOnlyIfNoFitOneCanBe(t *testing.T) {
	for seed := range uint64(20) {
		w := running(t, seed, 1)
		w.machines[1].setUnfit(true)
		w.machines[2].setUnfit(seed%4 == 0)
		w.machines[0].crash()
		w.put(1)
		if seed%4 != 0 {
			require.Equal(t, 1, w.machines[2].leads(), "seed %d", seed)
		}
		require.Equal(t, 2, w.seen["leaderships"], "seed %d", seed)
	}
}

// watchDisks tells each Core how long its flush has lasted, as a Host does, for some time.
func (w *world) watchDisks(d time.Duration) {
	const every = 200 * time.Millisecond
	for _, m := range w.machines {
		for at := w.upTo(every); at < d; at += every {
			w.after(at, func() {
				var wait time.Duration
				if m.life.flushing {
					wait = w.now.Sub(m.life.flushBegan)
				}
				m.life.core.SetDiskWait(wait)
			})
		}
	}
}

func TestAHungDiskGivesUpItsLeadsAfterOneWrite(t *testing.T) {
	for _, othersUnfit := range []bool{false, true} {
		w := running(t, 1, 6)
		w.watchDisks(time.Minute)
		w.machines[1].setUnfit(othersUnfit)
		w.machines[2].setUnfit(othersUnfit)
		w.machines[0].flush = time.Hour
		w.put(0)
		require.True(t, w.run(core.HungAfter+time.Second, func() bool { return w.machines[0].leads() == 0 }))
		w.load(20*time.Second, 100)
		w.run(30*time.Second, nil)
		require.Equal(t, 2, w.seen["handing over"])
		require.Greater(t, w.seen["answers"], 1000)
	}
}

func TestAHungDiskIsNotSentTheLogOverAndOver(t *testing.T) {
	for _, hung := range []int{0, 1} { // A new leader probes the old one, and an old leader streams.
		w := running(t, 1, 1)
		w.watchDisks(time.Minute)
		var sent [3]int
		w.intercept = func(_, to int, packet []byte) bool {
			sent[to] += len(packet)
			return false
		}
		w.machines[hung].flush = time.Hour
		w.load(20*time.Second, 1000)
		w.run(20*time.Second, nil)
		require.Greater(t, w.seen["answers"], 1000)
		require.Less(t, sent[hung], 2*max(sent[1-hung], sent[2]), "machine %d", hung)
	}
}

func TestSlowDisksMoveNoLead(t *testing.T) {
	for _, flushes := range [][3]time.Duration{
		{400 * time.Millisecond, time.Millisecond, time.Millisecond},
		{5 * time.Second, 5 * time.Second, 5 * time.Second},
		{4 * time.Second, 3 * time.Second, 6 * time.Second},
		{time.Hour, time.Hour, time.Hour},
	} {
		for seed := range uint64(3) {
			w := running(t, seed, 3)
			w.watchDisks(30 * time.Second)
			for i, m := range w.machines {
				m.flush = flushes[i]
			}
			w.load(30*time.Second, 10)
			w.run(30*time.Second, nil)
			require.Zero(t, w.seen["handing over"], "%v, seed %d", flushes, seed)
			require.Equal(t, 3, w.seen["leaderships"], "%v, seed %d", flushes, seed)
		}
	}
}
