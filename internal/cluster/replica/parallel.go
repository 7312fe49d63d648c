package replica

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/sys/socket"
	"harborlane.example/spliced/internal/sys/workers"
)

// parallel returns a core.Config.Parallel that uses up to so many goroutines, the caller's included.
// Each takes the next task when it is free, so the caller never waits for one that found no core.
func parallel(threads int, pool *workers.Pool) func(n int, task func(i int)) time.Duration {
	return func(n int, task func(i int)) time.Duration {
		var (
			next, took atomic.Int64
			left       sync.WaitGroup
		)
		work := func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				began := time.Now()
				task(i)
				took.Add(int64(time.Since(began)))
				left.Done()
			}
		}
		left.Add(n)
		for range min(n, threads) - 1 {
			pool.Go(work)
		}
		work()
		left.Wait()
		return time.Duration(took.Load())
	}
}

// yieldEvery is how often a thread that runs Steps lets others have it. A commit needs a thread about eight times in turn.
const yieldEvery = 400 * time.Microsecond

// yielder gives others up to half of a thread, so that a crowd of handshakes cannot get in ahead of every Step.
func yielder() func() {
	began := time.Now()
	var next, given time.Duration
	return func() {
		now := time.Since(began)
		if now < next {
			return
		}
		socket.Nudge()
		runtime.Gosched()
		resumed := time.Since(began)
		given += resumed - now
		next = max(resumed+yieldEvery, 2*given)
	}
}
