package socket

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// Signal tells one direction of a connection that it is worth another try.
type Signal struct {
	mu       sync.Mutex
	raised   bool
	err      error  // set once closed, and while the deadline has passed
	waiter   Waiter // woken once, when raised or err is set
	deadline time.Time
	timer    *time.Timer
}

// Raise wakes the waiter, if there is one. So the caller must hold no lock.
func (s *Signal) Raise() {
	if waiter := s.raise(); waiter != nil {
		waiter.Wake()
	}
}

// raise leaves the waking to its caller.
func (s *Signal) raise() Waiter {
	s.mu.Lock()
	defer s.mu.Unlock()
	waiter := s.waiter
	s.raised, s.waiter = true, nil
	return waiter
}

// take lowers the signal. It comes before the try, so that what arrives meanwhile raises it again.
func (s *Signal) take() (raised bool, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil {
		raised, s.raised = s.raised, false
	}
	return raised, s.err
}

func (s *Signal) notify(w Waiter) {
	if !s.enlist(w) {
		go w.Wake()
	}
}

// enlist makes w the waiter, unless there is nothing to wait for.
func (s *Signal) enlist(w Waiter) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.raised || s.err != nil {
		return false
	}
	s.waiter = w
	return true
}

// sleeper is a goroutine in wait.
type sleeper struct {
	woken sync.WaitGroup
	wake  Func
}

var sleepers = sync.Pool{New: func() any {
	s := new(sleeper)
	s.wake = s.woken.Done
	return s
}}

func (s *Signal) wait() {
	me := sleepers.Get().(*sleeper)
	defer sleepers.Put(me)
	me.woken.Add(1)
	if !s.enlist(me.wake) {
		me.wake()
	}
	me.woken.Wait()
}

// fail needs mu.
func (s *Signal) fail(err error) {
	s.err = err
	if s.waiter != nil {
		go s.waiter.Wake()
		s.waiter = nil
	}
}

// clearDeadline needs mu.
func (s *Signal) clearDeadline() {
	if s.timer != nil {
		s.timer.Stop()
	}
	s.deadline, s.timer = time.Time{}, nil
}

func (s *Signal) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.clearDeadline()
	s.fail(net.ErrClosed)
}

func (s *Signal) setDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if errors.Is(s.err, net.ErrClosed) {
		return s.err
	}
	s.deadline, s.err = t, nil
	switch left := time.Until(t); {
	case t.IsZero():
		s.clearDeadline()
	case left <= 0:
		s.fail(os.ErrDeadlineExceeded)
	case s.timer == nil:
		s.timer = time.AfterFunc(left, s.expire)
	default:
		s.timer.Reset(left)
	}
	return nil
}

func (s *Signal) expire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	// The deadline may have moved while this waited for the lock.
	if !s.deadline.IsZero() && time.Until(s.deadline) <= 0 {
		s.fail(os.ErrDeadlineExceeded)
	}
}
