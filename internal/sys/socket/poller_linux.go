package socket

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"harborlane.example/spliced/internal/sys/bell"
	"harborlane.example/spliced/internal/sys/prefetch"
)

const (
	coresPerPoller = 4
	maxEvents      = 256
)

// pollers start as they are needed, and last as long as the process.
var pollers struct {
	sync.Mutex
	all  []*poller
	turn int
}

// nextPoller returns each poller in turn, or nil if the system will not give us one.
func nextPoller() *poller {
	pollers.Lock()
	defer pollers.Unlock()
	if len(pollers.all)*coresPerPoller < runtime.GOMAXPROCS(0) {
		if p, err := newPoller(); err == nil {
			pollers.all = append(pollers.all, p)
			go p.run()
		}
	}
	if len(pollers.all) == 0 {
		return nil
	}
	pollers.turn = (pollers.turn + 1) % len(pollers.all)
	return pollers.all[pollers.turn]
}

// poller is an epoll set, and the goroutine that serves its sockets.
//
// While idle it waits in Go's poller, like any goroutine. While busy it must not be there at all, or
// each packet would wake a thread. So Go watches a second set, the bell, in which the first can be muted.
type poller struct {
	set, bell int
	bellFile  syscall.RawConn

	mu      sync.Mutex
	sockets []*tcp // by descriptor
	// behindSince is when it began to serve sockets without having caught up, and otherwise zero.
	behindSince time.Time

	// The rest is under serving, since Nudge and CatchUp serve from other goroutines.
	serving sync.Mutex
	// resumes is the end of the poller's pause between batches, or zero if it is not busy. hurry ends the pause at once.
	resumes time.Time
	hurry   bell.Bell
	// drained is a time since epoch. All events from before it have been collected.
	drained time.Duration
	pace    pace
	events  [maxEvents]unix.EpollEvent
	ready   [maxEvents]*tcp
	woken   [maxEvents]Waiter
}

func newPoller() (_ *poller, err error) {
	p := &poller{hurry: bell.New()}
	p.bell, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	err = unix.SetNonblock(p.bell, true) // or Go would not poll it
	file := os.NewFile(uintptr(p.bell), "epoll")
	defer func() {
		if err != nil {
			file.Close()
		}
	}()
	if err != nil {
		return nil, err
	}
	if err = file.SetDeadline(time.Time{}); err != nil { // fails unless Go polls it
		return nil, err
	}
	p.bellFile, err = file.SyscallConn()
	if err != nil {
		return nil, err
	}
	p.set, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err = unix.EpollCtl(p.bell, unix.EPOLL_CTL_ADD, p.set, &unix.EpollEvent{Events: unix.EPOLLIN}); err != nil {
		unix.Close(p.set)
		return nil, err
	}
	return p, nil
}

func (p *poller) add(t *tcp) error {
	p.mu.Lock()
	if missing := t.fd + 1 - len(p.sockets); missing > 0 {
		p.sockets = append(p.sockets, make([]*tcp, missing)...)
	}
	p.sockets[t.fd] = t
	p.mu.Unlock()
	const wanted = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLPRI | unix.EPOLLET
	return unix.EpollCtl(p.set, unix.EPOLL_CTL_ADD, t.fd, &unix.EpollEvent{Events: wanted, Fd: int32(t.fd)})
}

// remove comes before the close that takes fd out of the set. An event that is already on its way
// may reach the next socket with that number, which then tries for nothing.
func (p *poller) remove(fd int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sockets[fd] = nil
}

func (p *poller) run() {
	timer := time.NewTimer(0)
	for {
		must(p.bellFile.Read(func(uintptr) bool { return p.serveIfDue() > 0 }))
		p.ring(0)
		for left := pause; left > 0; left = p.serveIfDue() {
			timer.Reset(left)
			select {
			case <-timer.C:
			case <-p.hurry:
			}
		}
		p.ring(unix.EPOLLIN)
	}
}

// serveIfDue returns for how long the poller should pause, which is zero unless it is busy.
func (p *poller) serveIfDue() time.Duration {
	p.serving.Lock()
	defer p.serving.Unlock()
	if left := time.Until(p.resumes); left > 0 {
		return left
	}
	busy := p.serve()
	if !busy {
		p.resumes = time.Time{}
		return 0
	}
	p.resumes = time.Now().Add(pause)
	return pause
}

// CatchUp wakes the readers of input that is waiting for the end of a pause. It is for a caller that is about to
// work on a batch of what they deliver. It does nothing in a process that needs several pollers, whose work is too much for one caller.
func CatchUp() {
	pollers.Lock()
	all := pollers.all
	pollers.Unlock()
	if len(all) == 1 {
		all[0].catchUp()
	}
}

func (p *poller) catchUp() {
	if !p.serving.TryLock() {
		return
	}
	defer p.serving.Unlock()
	if p.resumes.IsZero() {
		return
	}
	// To reset the poller's pending timer would have the runtime go through the timers of all the peers.
	_, more := p.serveOnce()
	p.resumes = time.Now()
	if more {
		p.hurry.Ring()
	} else {
		p.resumes = p.resumes.Add(pauseAfterCatchUp)
	}
}

// ring sets which of the set's events reach the bell.
func (p *poller) ring(events uint32) {
	must(unix.EpollCtl(p.bell, unix.EPOLL_CTL_MOD, p.set, &unix.EpollEvent{Events: events}))
}

// serve signals every socket that has news, and reports whether the poller is busy.
func (p *poller) serve() (busy bool) {
	for more := true; more; {
		busy, more = p.serveOnce()
	}
	return busy
}

// serveOnce also reports whether it may have left events behind.
func (p *poller) serveOnce() (busy, more bool) {
	Nudge()
	now := time.Now()
	events := p.collect()
	busy = p.pace.busy(now)
	p.mu.Lock()
	if p.behindSince.IsZero() {
		p.behindSince = now
	}
	for i, e := range events {
		p.ready[i] = p.sockets[e.Fd]
		prefetch.Value(p.ready[i])
	}
	p.mu.Unlock()
	wake(p.signal(events))
	if len(events) == maxEvents {
		return busy, true
	}
	p.drained = now.Sub(epoch)
	p.mu.Lock()
	p.behindSince = time.Time{}
	p.mu.Unlock()
	return busy, false
}

// Lag returns for how long input may have been waiting for a poller that is serving other sockets.
func Lag() (longest time.Duration) {
	pollers.Lock()
	defer pollers.Unlock()
	for _, p := range pollers.all {
		p.mu.Lock()
		if !p.behindSince.IsZero() {
			longest = max(longest, time.Since(p.behindSince))
		}
		p.mu.Unlock()
	}
	return longest
}

// signal returns the readers of the ready sockets.
func (p *poller) signal(events []unix.EpollEvent) []Waiter {
	woken := p.woken[:0]
	for i, t := range p.ready[:len(events)] {
		if t == nil {
			continue
		}
		p.ready[i] = nil
		p.pace.hear(&t.heard)
		if reader := t.signal(events[i].Events); reader != nil {
			// A reader waits only once it has emptied the socket, so this event is of input that is new.
			t.arrivedAfter.Store(int64(p.drained))
			woken = append(woken, reader)
		}
	}
	return woken
}

// wake loads each reader's memory while the one before it runs.
func wake(readers []Waiter) {
	for i, reader := range readers {
		if i == 0 {
			reader.Prefetch()
		}
		if i+1 < len(readers) {
			readers[i+1].Prefetch()
		}
		reader.Wake()
	}
	clear(readers)
}

// collect does not wait, so no signal can interrupt it.
func (p *poller) collect() []unix.EpollEvent {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.set), uintptr(unsafe.Pointer(&p.events)), maxEvents, 0, 0, 0)
	if errno != 0 {
		must(errno)
	}
	return p.events[:n]
}

// must is for calls that fail only if something has closed the poller's own descriptors.
func must(err error) {
	if err != nil {
		panic("socket poller: " + err.Error())
	}
}
