package socket

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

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

	// The rest is its goroutine's own. The express poller's is under serving, since anyone may serve that.
	serving sync.Mutex
	pace    pace
	events  [maxEvents]unix.EpollEvent
	ready   [maxEvents]*tcp
	woken   [maxEvents]Waiter
}

func newPoller() (_ *poller, err error) {
	p := new(poller)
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
	for {
		must(p.bellFile.Read(func(uintptr) bool { return p.serve() }))
		p.ring(0)
		for busy := true; busy; busy = p.serve() {
			time.Sleep(pause)
		}
		p.ring(unix.EPOLLIN)
	}
}

// ring sets which of the set's events reach the bell.
func (p *poller) ring(events uint32) {
	must(unix.EpollCtl(p.bell, unix.EPOLL_CTL_MOD, p.set, &unix.EpollEvent{Events: events}))
}

// serve signals every socket that has news, and reports whether the poller is busy.
func (p *poller) serve() (busy bool) {
	for {
		Nudge()
		events := p.collect()
		now := time.Now()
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
		if len(events) < maxEvents {
			p.mu.Lock()
			p.behindSince = time.Time{}
			p.mu.Unlock()
			return busy
		}
	}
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
