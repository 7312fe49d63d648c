// Package bell wakes a goroutine without making the caller wait.
package bell

// Bell is received from by one goroutine. Rings that it has not yet heard count as one.
type Bell chan struct{}

// New returns a Bell that has not been rung.
func New() Bell { return make(Bell, 1) }

// Ring wakes the receiver, now or when it next waits.
func (b Bell) Ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// Silence takes back a ring that nobody has heard.
func (b Bell) Silence() {
	select {
	case <-b:
	default:
	}
}
