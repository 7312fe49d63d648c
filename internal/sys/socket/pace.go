package socket

import "time"

const (
	// pause is how long a busy poller lets input gather.
	pause = 4 * time.Millisecond
	// pauseAfterCatchUp is longer, since the caller of CatchUp will probably call again by then.
	pauseAfterCatchUp = 7 * time.Millisecond
	// A poller is busy while it hears from a crowd of different sockets in each period.
	period = 50 * time.Millisecond
	crowd  = 24
	// A socket that had been quiet for longer than this does not count. The pings of idle links are no load.
	recent = mark(5 * time.Second / period)
)

// pace decides whether a poller wakes for each packet or once in a while. It counts sockets, not
// packets: a few that talk quickly are waiting on each other, and a pause would only slow them.
type pace struct {
	current mark
	sockets int
	wasBusy bool
}

// mark numbers a period. Zero is long ago.
type mark int64

var epoch = time.Now().Add(-time.Hour)

// hear counts a socket, once in each period.
func (p *pace) hear(last *mark) {
	if gap := p.current - *last; gap > 0 && gap <= recent {
		p.sockets++
	}
	*last = p.current
}

func (p *pace) busy(now time.Time) bool {
	if current := mark(now.Sub(epoch) / period); current != p.current {
		*p = pace{current: current, wasBusy: p.sockets >= crowd && current == p.current+1}
	}
	return p.wasBusy
}
