// Package headroom keeps Go's collector from running all the time in a process that allocates fast
// and keeps little.
package headroom

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	adjustEvery = 250 * time.Millisecond
	// collectEvery is the time between collections that the headroom aims for.
	collectEvery = 5 * time.Second
	// leastLive bounds the percentage, which could otherwise be far too high once the heap has grown.
	leastLive = 32 << 20
)

// Keep lets the heap grow between collections by up to so many bytes, or double if that is more, for the
// life of the process. It does nothing if GOGC is set.
func Keep(most int64) {
	if most <= 0 || os.Getenv("GOGC") != "" {
		return
	}
	go func() {
		set, last, recent := 100, Read(), int64(0)
		for range time.Tick(adjustEvery) {
			heap := Read()
			recent += heap.Allocated - last.Allocated - recent/int64(collectEvery/adjustEvery)
			last = heap
			// A change stops the world, so small ones are not made.
			if want := percent(room(recent, most), heap.Live); 10*max(want-set, set-want) > set {
				set = want
				debug.SetGCPercent(set)
			}
		}
	}()
}

// room follows what was allocated in about the last collectEvery, so that a quiet process stays small.
func room(recent, most int64) int64 { return min(max(recent, most/4), most) }

func percent(bytes, live int64) int { return int(max(100, 100*bytes/max(live, leastLive))) }

// Heap is in bytes. Live is what the last collection kept, and InUse adds all that was allocated since.
// Allocated counts from the start of the process.
type Heap struct{ InUse, Live, Allocated int64 }

// Read measures this process's heap.
func Read() Heap {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}
	metrics.Read(samples)
	bytes := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	return Heap{InUse: bytes(0) + bytes(1), Live: bytes(2), Allocated: bytes(3)}
}

// ForHub is the most headroom of a hub's process that has that many threads.
func ForHub(threads int) int64 { return int64(threads) * 256 << 20 }
