package noise

import (
	"runtime"
	"sync"

	"harborlane.example/spliced/internal/curve"
)

// round is the curve operations of the handshakes that happen to be ready together.
type round struct {
	batch *curve.Batch
	size  int
	done  sync.WaitGroup
}

// fullRound is the size past which a batch gains little, and another core had better start one.
const fullRound = 32

var open struct {
	sync.Mutex
	round *round
}

// compute runs the operations that add queues, together with those of other handshakes.
func compute(add func(*curve.Batch)) {
	open.Lock()
	r := open.round
	first := r == nil
	if first {
		r = &round{batch: curve.NewBatch()}
		r.done.Add(1)
		open.round = r
	}
	add(r.batch)
	r.size++
	if r.size == fullRound {
		open.round = nil
	}
	open.Unlock()
	if !first {
		r.done.Wait()
		return
	}
	// Those that were woken with us get to join. On an idle machine this returns at once.
	runtime.Gosched()
	open.Lock()
	if open.round == r {
		open.round = nil
	}
	open.Unlock()
	r.batch.Wait()
	r.done.Done()
}
