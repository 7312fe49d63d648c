// Package gctuner keeps Go's collector from running all the time in a process that allocates fast
// and keeps little.
package gctuner

import (
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

const (
	adjustEvery = 250 * time.Millisecond
	// collectEvery is the time between collections that the headroom aims for.
	collectEvery = 5 * time.Second
	// leastLive bounds the percentage, which could otherwise be far too high once the heap has grown.
	leastLive = 32 << 20
	// Memory that has not been needed for spareFor goes back to the system, if it is at least leastSpare.
	spareFor   = 5 * time.Second
	leastSpare = 64 << 20
	// A busy process that holds leastGathered or more gathers its pages every so often.
	gatherEvery   = 3 * time.Second
	leastGathered = 64 << 20
	// A busy heap is up to about four times its headroom. So much of it can get huge pages at once, and the rest is gathered.
	heapPerHeadroom, mostMappedAhead = 4, min(4<<30, math.MaxInt/8)
)

// Keep lets the heap grow between collections by up to so many bytes, or double if that is more, for the
// life of the process. It does nothing if GOGC is set, or after the first call. It runs a collection, so call it before the heap is large.
func Keep(most int64) {
	if most > 0 && os.Getenv("GOGC") == "" {
		started.Do(func() { start(most) })
	}
}

var started sync.Once

func start(most int64) {
	mapAhead(int(min(heapPerHeadroom*most, mostMappedAhead)))
	var gathering atomic.Bool
	go func() {
		for range time.Tick(gatherEvery) {
			if gathering.Load() {
				gather()
			}
		}
	}()
	go func() {
		set, last, recent := 100, Read(), int64(0)
		needed := time.Now()
		for now := range time.Tick(adjustEvery) {
			heap := Read()
			recent += heap.Allocated - last.Allocated - recent/int64(collectEvery/adjustEvery)
			last = heap
			// A change stops the world, so small ones are not made.
			if want := percent(room(recent, most), heap.Live); 10*max(want-set, set-want) > set {
				set = want
				debug.SetGCPercent(set)
			}
			// The runtime would wait for its next collection, which can be two minutes off, and then take more.
			if !oversized(heap, set) || busy(heap, recent) {
				needed = now
			} else if now.Sub(needed) >= spareFor {
				debug.FreeOSMemory()
				needed = now
			}
			wanted := busy(heap, recent) && heap.Held >= leastGathered
			if wanted != gathering.Load() {
				preferHuge(wanted)
			}
			gathering.Store(wanted)
		}
	}()
}

// room follows what was allocated in about the last collectEvery, so that a quiet process stays small.
func room(recent, most int64) int64 { return min(recent, most) }

// oversized reports whether the process holds half as much again as its heap will grow to.
func oversized(heap Heap, percent int) bool {
	goal := heap.Live + heap.Live*int64(percent)/100
	return heap.Held-goal > max(goal/2, leastSpare)
}

// busy reports whether the process would allocate all that it holds within about half a minute. Its heap
// swings with the checkpoints, and what it gave back it would soon fault in again.
func busy(heap Heap, recent int64) bool { return 6*recent > heap.Held }

func percent(bytes, live int64) int { return int(max(100, 100*bytes/max(live, leastLive))) }

// Heap is in bytes. Live is what the last collection kept, and InUse adds all that was allocated since.
// Allocated and Allocations count from the start of the process. Held is InUse and what is free but still resident.
type Heap struct{ InUse, Live, Allocated, Allocations, Held int64 }

// Read measures this process's heap.
func Read() Heap {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/gc/heap/allocs:objects"}, {Name: "/gc/heap/tiny/allocs:objects"},
	}
	metrics.Read(samples)
	sample := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	inUse := sample(0) + sample(1)
	return Heap{InUse: inUse, Live: sample(2), Allocated: sample(3), Allocations: sample(5) + sample(6), Held: inUse + sample(4)}
}

// ForHub is the most headroom of a hub's process that has that many threads.
func ForHub(threads int) int64 { return int64(threads) * 256 << 20 }
