package gctuner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const mib, gib = 1 << 20, 1 << 30

// host is a model of processes that share some memory.
type host struct {
	now            time.Time
	total, others  int64
	processes      []*process
	withheld, rush bool
	// peak is the most that was in use.
	peak int64
}

// process is a model of the runtime under a pacer.
type process struct {
	*pacer
	heap Heap
	// unasked counts the collections that the runtime began.
	unasked int
}

func newHost(total int64, processes int, live int64) *host {
	h := &host{now: time.Unix(1e9, 0), total: total}
	for range processes {
		heap := Heap{Live: live, InUse: live, Held: live, Goal: 2 * live}
		h.processes = append(h.processes, &process{heap: heap, pacer: newPacer(ForHub(2), alone, h.now, heap, h.memory)})
	}
	return h
}

func (h *host) used() int64 {
	used := h.others
	for _, p := range h.processes {
		used += p.heap.Held
	}
	return used
}

func (h *host) memory() memory {
	if h.total == 0 {
		return memory{}
	}
	return memory{}.within(h.total, h.total-h.used())
}

// run has each process allocate so much a second, and returns the collections of the first.
func (h *host) run(d time.Duration, rate int64, use float64) int64 {
	before := h.processes[0].heap.Collections
	for range d / adjustEvery {
		h.now = h.now.Add(adjustEvery)
		for _, p := range h.processes {
			p.allocate(rate / int64(time.Second/adjustEvery))
		}
		h.peak = max(h.peak, h.used())
		for _, p := range h.processes {
			if act := p.next(h.now, p.heap, spell{use, h.withheld, h.rush}); act != wait {
				p.collect()
				if act == release {
					p.heap.Held = p.heap.Live
				}
			}
			p.heap.Goal = p.heap.Live + p.heap.Live*int64(p.percent)/100
		}
	}
	return h.processes[0].heap.Collections - before
}

func (p *process) allocate(bytes int64) {
	p.heap.Allocated += bytes
	p.heap.InUse += bytes
	p.heap.Held = max(p.heap.Held, min(p.heap.InUse, p.heap.Goal))
	if p.heap.InUse >= p.heap.Goal {
		p.collect()
		p.unasked++
	}
}

func (p *process) collect() { p.heap.InUse, p.heap.Collections = p.heap.Live, p.heap.Collections+1 }

func TestACalmHeapDoubles(t *testing.T) {
	h := newHost(64*gib, 1, 600*mib)
	require.InDelta(t, 11, h.run(time.Minute, 100*mib, 0.6), 1)
	require.LessOrEqual(t, h.peak, int64(1200*mib))
}

func TestARushPutsItsCollectionOffUntilItIsCalm(t *testing.T) {
	h := newHost(64*gib, 1, 600*mib)
	require.Zero(t, h.run(25*time.Second, 50*mib, 0.95))
	require.Zero(t, h.run(adjustEvery, 50*mib, 0.7), "a moment's lull is not calm")
	require.EqualValues(t, 1, h.run(5*time.Second, 30*mib, 0.6))
	require.Zero(t, h.processes[0].unasked)
}

func TestCPUThatTheHostWithholdsIsNotIdle(t *testing.T) {
	h := newHost(64*gib, 1, 600*mib)
	h.withheld = true
	require.Zero(t, h.run(25*time.Second, 50*mib, 0.6))
}

func TestAProcessThatIsToldOfARushCollectsAfterIt(t *testing.T) {
	h := newHost(64*gib, 1, 600*mib)
	h.rush = true
	require.Zero(t, h.run(25*time.Second, 50*mib, 0.5))
	h.rush = false
	require.EqualValues(t, 1, h.run(2*time.Second, 50*mib, 0.5))
}

func TestAProcessInACrowdPutsCollectionsOffWhileCalm(t *testing.T) {
	h := newHost(64*gib, 1, 600*mib)
	h.processes[0].leastStretch = 0.5
	require.Zero(t, h.run(45*time.Second, 20*mib, 0.1))
	require.EqualValues(t, 1, h.run(10*time.Second, 20*mib, 0.1))
}

func TestSomeFullMomentsDoNotUseUpTheRoomOfARush(t *testing.T) {
	h := newHost(64*gib, 1, 600*mib)
	for range 60 {
		h.run(adjustEvery, 100*mib, 0.95)
		h.run(3*adjustEvery, 100*mib, 0.7)
	}
	require.LessOrEqual(t, h.peak, int64(1200*mib))
}

func TestALongRushStaysUnderItsCeiling(t *testing.T) {
	for live, ceiling := range map[int64]int64{300 * mib: 1200 * mib, 700 * mib: 2 * gib, 3 * gib: 6 * gib} {
		h := newHost(64*gib, 1, live)
		h.run(5*time.Minute, 100*mib, 1)
		require.LessOrEqual(t, h.peak, ceiling)
		require.Greater(t, h.peak, ceiling-200*mib)
	}
}

func TestMachinesThatShareAHostLeaveItsReserve(t *testing.T) {
	for machines, total := range map[int]int64{1: 2 * gib, 3: 6 * gib, 8: 16 * gib} {
		h := newHost(total, machines, 600*mib)
		h.run(5*time.Minute, 200*mib, 1)
		require.LessOrEqual(t, h.peak, total/4*3, machines)
	}
}

func TestMemoryThatAnotherProgramNeedsGoesBackAtOnce(t *testing.T) {
	h := newHost(8*gib, 1, 600*mib)
	h.run(13*time.Second, 100*mib, 1)
	require.Greater(t, h.used(), int64(1800*mib))
	h.others = 5 * gib
	h.run(adjustEvery, 100*mib, 1)
	h.peak = 0
	require.InDelta(t, 10, h.run(time.Minute, 100*mib, 1), 1, "it may still double")
	require.LessOrEqual(t, h.peak-h.others, int64(1200*mib))
}

func TestNothingIsPutOffWhereMemoryCannotBeMeasured(t *testing.T) {
	h := newHost(0, 1, 600*mib)
	h.run(time.Minute, 100*mib, 1)
	require.LessOrEqual(t, h.peak, int64(1200*mib))
}

func TestWhatARushTookGoesBackOnceTheProcessIsQuiet(t *testing.T) {
	h := newHost(64*gib, 1, 500*mib)
	h.run(time.Minute, 100*mib, 1)
	h.run(20*time.Second, mib, 0.1)
	require.Less(t, h.used(), int64(600*mib))
}
