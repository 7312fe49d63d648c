package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
)

// narrowLinks has each machine's links carry so many bytes a second, and queue the rest.
func (w *world) narrowLinks(rates ...int) {
	free := map[[2]int]time.Time{}
	w.intercept = func(from, to int, packet []byte) bool {
		link := [2]int{from, to}
		wait := max(free[link].Sub(w.now), 0) + time.Duration(len(packet))*time.Second/time.Duration(min(rates[from], rates[to]))
		free[link] = w.now.Add(wait)
		w.after(wait+time.Millisecond, func() { w.deliver(from, to, packet) })
		return true
	}
}

func TestOpenBugAFollowerBehindAFullLinkCopiesItsGroupOverIt(t *testing.T) {
	w := running(t, 1, 1)
	w.narrowLinks(4e5, 4e5, 3e5)
	before := w.seen["copied a group's state"]
	for range 3000 { // 500 kB a second
		w.call(w.machines[0], w.groups[0], &write{5000})
		w.run(10*time.Millisecond, nil)
	}
	require.True(t, w.run(10*time.Minute, w.whole), "it recovers once the load has ended")
	copies := w.seen["copied a group's state"] - before
	openbugs.Expect(t, "surge-2", copies == 0, "a group slows down to what its links carry", copies)
}

func TestOpenBugAReplicaThatWasAwayFetchesTheHistoryThatItHad(t *testing.T) {
	w := withHistory(t, 1)
	w.intercept = func(int, int, []byte) bool { return false }
	m := w.machines[2]
	m.crash()
	for range 8 { // more than the log keeps, and far less than the history
		require.True(t, w.run(5*time.Second, w.call(w.machines[0], w.groups[0], &write{historyBytes / 140})))
	}
	m.awaitCopy()
	w.requireSameRows()
	fetched := m.life.core.Meter.BackfilledBytes.Load()
	openbugs.Expect(t, "backfill-1", fetched < historyBytes/4, "a replica fetches only the history that was written while it was away", fetched)
}
