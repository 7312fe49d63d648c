package noise

import (
	"runtime"
	"sync"
	"time"

	"harborlane.example/spliced/internal/curve"
)

// cohort is the curve operations of the handshakes that are ready together.
type cohort struct {
	batch *curve.Batch
	size  int
	full  chan struct{}
	done  sync.WaitGroup
}

const (
	// fullCohort is the size past which a batch gains little, and another core had better start one.
	fullCohort = 16
	// gathering is how long a cohort waits for more at a busy door. One operation costs as much as eight.
	gathering = 10 * time.Millisecond
	// A door is busy if two others would have joined in that time, to go by the last period.
	period   = 10 * gathering
	busyDoor = 20
)

var batches = sync.Pool{New: func() any { return curve.NewBatch() }}

var open struct {
	sync.Mutex
	cohort *cohort
	door   traffic
}

// traffic counts the acts that we answer.
type traffic struct {
	since     time.Time
	now, last int
}

func (t *traffic) count(now time.Time) (busy bool) {
	if age := now.Sub(t.since); age >= 2*period || age < 0 {
		*t = traffic{since: now}
	} else if age >= period {
		*t = traffic{since: now, last: t.now}
	}
	t.now++
	return max(t.last, t.now) >= busyDoor
}

// compute runs the operations that add queues, together with those of other handshakes.
func compute(answering bool, add func(*curve.Batch)) {
	open.Lock()
	busy := answering && open.door.count(time.Now())
	r := open.cohort
	first := r == nil
	if first {
		r = &cohort{batch: batches.Get().(*curve.Batch), full: make(chan struct{})}
		r.done.Add(1)
		open.cohort = r
	}
	add(r.batch)
	r.size++
	if r.size == fullCohort {
		open.cohort = nil
		close(r.full)
	}
	open.Unlock()
	if first {
		r.gather(busy)
		r.batch.Wait()
		batches.Put(r.batch)
		r.done.Done()
	}
	r.done.Wait()
}

// gather lets others join, and then closes the cohort.
func (r *cohort) gather(busy bool) {
	if busy {
		select {
		case <-r.full:
		case <-time.After(gathering):
		}
	} else {
		// Those that were woken with us get to join. On an idle machine this returns at once.
		runtime.Gosched()
	}
	open.Lock()
	defer open.Unlock()
	if open.cohort == r {
		open.cohort = nil
	}
}
