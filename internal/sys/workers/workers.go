// Package workers runs jobs on goroutines that have run others. A new goroutine would first grow its stack
// several times, which in a handshake costs about as much as the curve does.
package workers

import "sync/atomic"

// mostIdle is how many goroutines a Pool keeps.
const mostIdle = 64

// Pool has as many goroutines as it has jobs.
type Pool struct {
	jobs chan func()
	idle atomic.Int32
	stop <-chan struct{}
}

// NewPool returns one whose idle goroutines end when stop is closed.
func NewPool(stop <-chan struct{}) *Pool {
	return &Pool{jobs: make(chan func()), stop: stop}
}

// Go starts a job, and does not wait.
func (p *Pool) Go(job func()) {
	select {
	case p.jobs <- job:
	default:
		go p.work(job)
	}
}

func (p *Pool) work(job func()) {
	for ; job != nil; job = p.await() {
		job()
	}
}

// await returns nil if this goroutine is not needed.
func (p *Pool) await() (job func()) {
	defer p.idle.Add(-1)
	if p.idle.Add(1) <= mostIdle {
		select {
		case job = <-p.jobs:
		case <-p.stop:
		}
	}
	return job
}
