package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

// narrow has each link carry so many bytes a second, in order. It returns a count of the bytes of large packets.
func (w *world) narrow(rate int) (carried *int) {
	carried = new(int)
	free := map[[2]int]time.Time{}
	w.intercept = func(from, to int, packet []byte) bool {
		link := [2]int{from, to}
		if w.cut[link] {
			return true
		}
		if len(packet) > 1000 {
			*carried += len(packet)
		}
		wait := max(free[link].Sub(w.now), 0) + time.Duration(len(packet))*time.Second/time.Duration(rate)
		free[link] = w.now.Add(wait)
		w.after(wait+time.Millisecond, func() { w.deliver(from, to, packet) })
		return true
	}
	return carried
}

// stocked returns a cluster whose groups each hold at most so many bytes.
func stocked(t *testing.T, seed uint64, groups, bytes int) *world {
	const values = 64
	w := newWorld(t, seed, 3, groups)
	w.retain = 64 << 10
	require.True(t, w.run(10*time.Second, w.whole))
	for range values {
		for _, tr := range w.groups {
			w.call(w.machines[0], tr, &write{bytes / values})
		}
	}
	require.True(t, w.run(time.Minute, func() bool { return w.seen["answers"] == values*groups && w.level() }))
	w.run(time.Second, nil)
	return w
}

func TestAnEmptyMachineIsSentItsDataOnce(t *testing.T) {
	const groups, bytes = 24, 1 << 20
	for _, c := range []struct {
		rate int
		job  time.Duration
	}{{rate: 1 << 20}, {rate: 1 << 30, job: 8 * time.Second}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			w := stocked(t, 1, groups, bytes)
			carried := w.narrow(c.rate)
			w.machines[2].job = c.job
			w.machines[2].restartEmpty()
			require.True(t, w.run(10*time.Minute, func() bool { return *carried > groups*bytes*5/4 || w.whole() }))
			require.Less(t, *carried, groups*bytes*5/4)
			require.Equal(t, groups, w.seen["copied a group's state"])
			require.Zero(t, w.seen["sidelined a silent machine"])
		})
	}
}

// The group writes many times the log that it keeps while one copy travels. The ledger checks the copy's keys once it leads.
func TestOneCopyIsEnoughOnABusyGroup(t *testing.T) {
	for seed := range uint64(3) {
		w := stocked(t, seed, 1, 4<<20)
		m := w.machines[2]
		w.narrow(1 << 20)
		w.load(time.Minute, 2000)
		m.job = 300 * time.Millisecond
		m.restartEmpty()
		require.True(t, w.run(30*time.Second, func() bool { return m.whole() && len(m.status().Behind) == 0 }))
		w.steer(core.MoveLead, 0, 2)
		require.True(t, w.run(5*time.Second, func() bool { return m.status().Role == core.Leader }))
		w.put(2)
		require.Equal(t, 1, w.seen["copied a group's state"])
	}
}

func TestACopyGoesOnAfterItsLinkWasCut(t *testing.T) {
	const bytes = 8 << 20
	w := stocked(t, 1, 1, bytes)
	carried := w.narrow(1 << 20)
	w.machines[2].restartEmpty()
	require.True(t, w.run(time.Minute, func() bool { return *carried > bytes/2 }))
	w.isolate(2)
	w.run(20*time.Second, nil)
	clear(w.cut)
	require.True(t, w.run(time.Minute, w.whole))
	require.Less(t, *carried, bytes*9/8)
}

func TestACopyWhoseSourceRestartsBeginsAgain(t *testing.T) {
	w := stocked(t, 1, 1, 4<<20)
	carried := w.narrow(1 << 20)
	w.machines[2].restartEmpty()
	require.True(t, w.run(time.Minute, func() bool { return *carried > 1<<20 }))
	w.machines[0].restartOn(w.machines[0].copyDisk())
	require.True(t, w.run(time.Minute, func() bool { return w.whole() && w.level() }))
}

func TestLateRequestsDoNotStopACopyForGood(t *testing.T) {
	w := running(t, 1, 1)
	for range 100 {
		require.True(t, w.run(time.Second, w.call(w.machines[0], w.groups[0], &write{20_000})))
	}
	var firsts []func()
	midway := false
	w.intercept = func(from, to int, packet []byte) bool {
		if core.Fetched(packet) == 0 {
			firsts = append(firsts, func() { w.deliver(from, to, packet) })
		}
		midway = midway || core.Fetched(packet) == 2
		return core.Fetched(packet) == 2
	}
	m := w.machines[2]
	for range 2 {
		midway = false
		m.restartEmpty()
		require.True(t, w.run(10*time.Second, func() bool { return midway }))
	}
	// The earlier life's request ends the copy at its source, and this life's begins it again.
	w.intercept = nil
	for _, deliver := range firsts {
		deliver()
	}
	require.True(t, w.run(time.Minute, m.whole), m.status().Reason)
}

func TestACopyFromAfarHasSeveralPiecesOnTheirWay(t *testing.T) {
	const pieces, oneWay = 32, 40 * time.Millisecond
	w := stocked(t, 1, 1, pieces<<18)
	var began time.Time
	w.intercept = func(from, to int, packet []byte) bool {
		if core.Fetched(packet) == 0 {
			began = w.now
		}
		w.after(oneWay, func() { w.deliver(from, to, packet) })
		return true
	}
	w.machines[2].job = time.Millisecond
	w.machines[2].restartEmpty()
	require.True(t, w.run(time.Minute, func() bool { return w.seen["copied a group's state"] > 0 }))
	require.Less(t, w.now.Sub(began), pieces*2*oneWay/2, "in simulated time")
}

// The ledger checks the copy's keys once it leads.
func TestACopyIsWholeHoweverItsPiecesAreLostOrOvertaken(t *testing.T) {
	for seed := range uint64(4) {
		w := stocked(t, seed, 1, 6<<20)
		m := w.machines[2]
		w.intercept = func(from, to int, packet []byte) bool {
			if core.Fetched(packet) < 0 && !core.Bulk(packet) {
				return false
			}
			for range []int{0, 1, 1, 1, 1, 1, 1, 1, 2, 2}[w.rand.IntN(10)] {
				w.after(w.upTo(40*time.Millisecond), func() { w.deliver(from, to, packet) })
			}
			return true
		}
		w.load(5*time.Second, 2000)
		m.restartEmpty()
		require.True(t, w.run(2*time.Minute, func() bool { return m.whole() && len(m.status().Behind) == 0 }))
		w.steer(core.MoveLead, 0, 2)
		require.True(t, w.run(5*time.Second, func() bool { return m.status().Role == core.Leader }))
		w.put(2)
	}
}
