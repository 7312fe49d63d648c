package noise

import (
	"sync"
	"time"

	"harborlane.example/spliced/internal/crypto/curve"
)

const (
	// gathering is how long a handshake waits for others at a busy door. One operation costs as much as eight.
	gathering = 10 * time.Millisecond
	// A door is busy if two others would have joined in that time, to go by the last period.
	period   = 10 * gathering
	busyDoor = 20
)

var (
	handshakes curve.Cohorts
	door       traffic
)

// traffic counts the acts that we answer.
type traffic struct {
	mu        sync.Mutex
	since     time.Time
	now, last int
}

func (t *traffic) count() (busy bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if age := now.Sub(t.since); age >= 2*period || age < 0 {
		t.since, t.now, t.last = now, 0, 0
	} else if age >= period {
		t.since, t.now, t.last = now, 0, t.now
	}
	t.now++
	return max(t.last, t.now) >= busyDoor
}

// compute runs the operations that add queues, together with those of other handshakes.
func compute(answering bool, add func(*curve.Batch)) {
	var patience time.Duration
	if answering && door.count() {
		patience = gathering
	}
	handshakes.Compute(patience, add)
}
