package peer

import "sync/atomic"

// mostIdle is how many goroutines a workerPool keeps.
const mostIdle = 64

// workerPool runs jobs on goroutines that have run others. A new one would grow its stack three times in
// a handshake, which costs about as much as the curve does.
type workerPool struct {
	jobs chan func()
	idle atomic.Int32
	stop <-chan struct{}
}

func newWorkerPool(stop <-chan struct{}) *workerPool {
	return &workerPool{jobs: make(chan func()), stop: stop}
}

// run does not wait.
func (p *workerPool) run(job func()) {
	select {
	case p.jobs <- job:
	default:
		go p.work(job)
	}
}

func (p *workerPool) work(job func()) {
	for ; job != nil; job = p.await() {
		job()
	}
}

// await returns nil if this goroutine is not needed.
func (p *workerPool) await() (job func()) {
	defer p.idle.Add(-1)
	if p.idle.Add(1) <= mostIdle {
		select {
		case job = <-p.jobs:
		case <-p.stop:
		}
	}
	return job
}
