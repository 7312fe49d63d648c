package noise

import (
	"runtime"
	"sync"

	"harborlane.example/spliced/internal/curve"
)

// cohort is the curve operations of the handshakes that happen to be ready together.
type cohort struct {
	batch *curve.Batch
	size  int
	done  sync.WaitGroup
}

// fullCohort is the size past which a batch gains little, and another core had better start one.
const fullCohort = 32

var batches = sync.Pool{New: func() any { return curve.NewBatch() }}

var open struct {
	sync.Mutex
	cohort *cohort
}

// compute runs the operations that add queues, together with those of other handshakes.
func compute(add func(*curve.Batch)) {
	open.Lock()
	r := open.cohort
	first := r == nil
	if first {
		r = &cohort{batch: batches.Get().(*curve.Batch)}
		r.done.Add(1)
		open.cohort = r
	}
	add(r.batch)
	r.size++
	if r.size == fullCohort {
		open.cohort = nil
	}
	open.Unlock()
	if !first {
		r.done.Wait()
		return
	}
	// Those that were woken with us get to join. On an idle machine this returns at once.
	runtime.Gosched()
	open.Lock()
	if open.cohort == r {
		open.cohort = nil
	}
	open.Unlock()
	r.batch.Wait()
	batches.Put(r.batch)
	r.done.Done()
}
