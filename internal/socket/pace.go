package socket

import (
	"sync/atomic"
	"time"
)

const (
	// pause is how long a busy poller lets input gather.
	pause = 4 * time.Millisecond
	// A poller is busy while it hears from a crowd of different sockets in each period.
	period = 50 * time.Millisecond
	crowd  = 24
)

var busyPollers atomic.Int32

// Gather waits as a poller would: briefly if the process is busy with a crowd, and otherwise not at all.
func Gather() {
	if busyPollers.Load() > 0 {
		time.Sleep(pause)
	}
}

// pace decides whether a poller wakes for each packet or once in a while. It counts sockets, not
// packets: a few that talk quickly are waiting on each other, and a pause would only slow them.
type pace struct {
	began   time.Time // of this period
	current mark
	sockets int
	wasBusy bool
}

// mark is the period in which a socket was last counted.
type mark uint32

// hear counts a socket, once in each period.
func (p *pace) hear(last *mark) {
	if *last != p.current {
		*last = p.current
		p.sockets++
	}
}

func (p *pace) busy(now time.Time) bool {
	if age := now.Sub(p.began); age >= period {
		*p = pace{began: now, current: p.current + 1, wasBusy: p.sockets >= crowd && age < 2*period}
	}
	return p.wasBusy
}
