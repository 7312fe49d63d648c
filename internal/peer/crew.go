package peer

import "sync/atomic"

// mostIdle is how many goroutines a crew keeps.
const mostIdle = 64

// crew runs jobs on goroutines that have run others. A new one would grow its stack three times in
// a handshake, which costs about as much as the curve does.
type crew struct {
	jobs chan func()
	idle atomic.Int32
	stop <-chan struct{}
}

func newCrew(stop <-chan struct{}) *crew { return &crew{jobs: make(chan func()), stop: stop} }

// run does not wait.
func (c *crew) run(job func()) {
	select {
	case c.jobs <- job:
	default:
		go c.work(job)
	}
}

func (c *crew) work(job func()) {
	for ; job != nil; job = c.await() {
		job()
	}
}

// await returns nil if this goroutine is not needed.
func (c *crew) await() (job func()) {
	defer c.idle.Add(-1)
	if c.idle.Add(1) <= mostIdle {
		select {
		case job = <-c.jobs:
		case <-c.stop:
		}
	}
	return job
}
