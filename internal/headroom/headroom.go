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
	// leastLive bounds the percentage, which could otherwise be far too high once the heap has grown.
	leastLive = 32 << 20
)

// Keep lets the heap grow between collections by so many bytes, or double if that is more, for the life
// of the process. It does nothing if GOGC is set.
func Keep(bytes int64) {
	if bytes <= 0 || os.Getenv("GOGC") != "" {
		return
	}
	go func() {
		set := 100
		for range time.Tick(adjustEvery) {
			// A change stops the world, so small ones are not made.
			if want := percent(bytes, Read().Live); 10*max(want-set, set-want) > set {
				set = want
				debug.SetGCPercent(set)
			}
		}
	}()
}

func percent(bytes, live int64) int { return int(max(100, 100*bytes/max(live, leastLive))) }

// Heap is in bytes. Live is what the last collection kept, and InUse adds all that was allocated since.
type Heap struct{ InUse, Live int64 }

// Read measures this process's heap.
func Read() Heap {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return Heap{int64(samples[0].Value.Uint64() + samples[1].Value.Uint64()), int64(samples[2].Value.Uint64())}
}

// ForHub is the headroom of a hub's process that has that many threads.
func ForHub(threads int) int64 { return int64(threads) * 64 << 20 }
