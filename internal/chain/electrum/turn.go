package electrum

import (
	"sync"
	"time"
)

// turnPatience is how long a server waits for the others' headers, which would probably spare it their download. That is in all,
// and it earns the time back as a straggler does, so a server that is slow in its turns cannot slow another by much.
const turnPatience = 2 * time.Second

// takeTurn returns the function that ends the turn. A server that has no patience left goes ahead without one.
func (s *session) takeTurn() (done func()) { return s.takeTurnWith(&s.server.turns) }

func (s *session) takeTurnWith(p *patience) (done func()) {
	c, began := s.client, time.Now()
	select {
	case c.downloading <- struct{}{}:
	default:
		defer func() { p.spend(time.Since(began)) }()
		select {
		case c.downloading <- struct{}{}:
		case <-time.After(p.left()):
			return func() {}
		case <-s.ctx.Done():
			return func() {}
		}
	}
	release := func() { <-c.downloading }
	overdue := time.AfterFunc(turnPatience, release)
	return func() {
		if overdue.Stop() {
			release()
		}
	}
}

// patience is what a server has left of turnPatience.
type patience struct {
	mu sync.Mutex
	// whole is when it will have earned all of it back.
	whole time.Time
}

func (p *patience) left() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return turnPatience - max(0, time.Until(p.whole))/forgiveness
}

func (p *patience) spend(waited time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.whole = time.Now().Add(max(0, time.Until(p.whole)) + waited*forgiveness)
}
