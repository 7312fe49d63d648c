package wan

import (
	"sync"
	"time"
)

// tick is how coarse delays are. They are rounded up, so that all that falls due in a tick shares one timer.
const tick = 2 * time.Millisecond

var epoch = time.Now()

// now is the time since the process began.
func now() time.Duration { return time.Since(epoch) }

// after returns the first tick that is at least delay from now.
func after(delay time.Duration) time.Duration {
	if delay == 0 {
		return now()
	}
	return (now() + delay + tick).Truncate(tick)
}

// agenda holds what to do at each tick.
var agenda = struct {
	sync.Mutex
	due map[time.Duration][]func()
}{due: map[time.Duration][]func(){}}

// After runs f, which must not block, at the first tick that is at least delay from now.
func After(delay time.Duration, f func()) { at(after(delay), f) }

// at runs f, which must not block, at a time that after returned.
func at(due time.Duration, f func()) {
	left := due - now()
	if left <= 0 {
		f()
		return
	}
	agenda.Lock()
	defer agenda.Unlock()
	list := agenda.due[due]
	if list == nil {
		time.AfterFunc(left, func() { strike(due) })
	}
	agenda.due[due] = append(list, f)
}

func strike(due time.Duration) {
	agenda.Lock()
	list := agenda.due[due]
	delete(agenda.due, due)
	agenda.Unlock()
	for _, f := range list {
		f()
	}
}
