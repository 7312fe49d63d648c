package curve

import (
	"runtime"
	"sync"
	"time"
)

// Cohorts lets goroutines that each have an operation or two share batches.
type Cohorts struct {
	mu   sync.Mutex
	open *cohort
}

// cohort is the operations of the goroutines that are ready together.
type cohort struct {
	batch *Batch
	size  int
	full  chan struct{}
	done  sync.WaitGroup
}

// fullCohort is the size past which a batch gains little, and another core had better start one.
const fullCohort = 16

var batches = sync.Pool{New: func() any { return NewBatch() }}

// Compute runs the operations that add queues. If it is the first of a cohort, it waits up to patience for others.
func (c *Cohorts) Compute(patience time.Duration, add func(*Batch)) {
	c.mu.Lock()
	r := c.open
	first := r == nil
	if first {
		r = &cohort{batch: batches.Get().(*Batch), full: make(chan struct{})}
		r.done.Add(1)
		c.open = r
	}
	add(r.batch)
	r.size++
	if r.size == fullCohort {
		c.open = nil
		close(r.full)
	}
	c.mu.Unlock()
	if first {
		c.gather(r, patience)
		r.batch.Wait()
		batches.Put(r.batch)
		r.done.Done()
	}
	r.done.Wait()
}

// gather lets others join, and then closes the cohort.
func (c *Cohorts) gather(r *cohort, patience time.Duration) {
	if patience > 0 {
		select {
		case <-r.full:
		case <-time.After(patience):
		}
	} else {
		// Those that were woken with us get to join. On an idle machine this returns at once.
		runtime.Gosched()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open == r {
		c.open = nil
	}
}
