package peer

import (
	"errors"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"harborlane.example/spliced/internal/sys/socket"
)

// journal/a-full-network.md has the reasons for these figures.
const (
	throttleEvery = 200 * time.Millisecond
	// leastCeiling is in handshakes a second. Nor is the ceiling cut below usualRoom times their mean over usualMemory. The network has
	// carried that mean beside all the payments, and with less the usual callers would themselves become a crowd.
	leastCeiling           = 200
	usualRoom, usualMemory = 2, time.Minute
	// The ceiling is cut by ceilingCut once in cutEvery, which is about how long a call takes to bring all its packets. It rises by
	// ceilingRise in each throttleEvery, to ceilingRoom times what is used, and is lifted once it has not mattered for liftAfter.
	ceilingCut, ceilingRise, ceilingRoom = 0.6, 1.04, 1.5
	cutEvery, liftAfter                  = time.Second, 10 * time.Second
	// No call is wanted while the line would take longestLine, which is well before a caller gives up.
	longestLine = time.Second
	// The share of the SYNs that are answered changes by shareCut to shareRise at a time. It is at least
	// leastShare, so that the size of the crowd stays known.
	shareCut, shareRise, leastShare = 0.1, 1.5, 1.0 / 256
)

// throttle keeps callers from filling a machine's network. A call that is taken costs tens of packets, and under loss most
// of them are wasted, since the caller gives up and calls again. One whose SYN is ignored costs about a packet a second,
// whatever the caller runs. So while the network is full, handshakes have a ceiling, and only as many SYNs are answered as fit under it.
type throttle struct {
	ceiling *rate.Limiter
	// calls and handshakes count those since the last revision.
	calls, handshakes atomic.Int64
	// thinned is when SYNs were last ignored, or nil.
	thinned atomic.Pointer[time.Time]

	// The rest belong to the goroutine that revises.
	share float64
	pace  float64 // handshakes a second, lately
	usual float64 // and while there was no ceiling
	// cut is when the ceiling was last cut, and needed when the network was last full or a crowd was waiting.
	cut, needed time.Time
}

func newThrottle() *throttle {
	return &throttle{ceiling: rate.NewLimiter(rate.Inf, leastCeiling/10), share: 1}
}

func (t *throttle) active() bool { return t.ceiling.Limit() != rate.Inf }

// Congested reports whether this machine's network is full, or has just been. Its peers should then send less.
func (m *Manager) Congested() bool { return m.throttle.active() }

// KeptOut reports whether a full network has kept callers out so lately.
func (m *Manager) KeptOut(within time.Duration) bool {
	at := m.throttle.thinned.Load()
	return at != nil && time.Since(*at) < within
}

// admit returns when another handshake may begin, or false if stop closes first.
func (t *throttle) admit(stop <-chan struct{}) bool {
	t.handshakes.Add(1)
	delay := t.ceiling.Reserve().Delay()
	return delay == 0 || sleep(delay, stop, nil)
}

// revise takes the time since the last revision, and how many callers are in line.
func (t *throttle) revise(now time.Time, age time.Duration, inLine int, congested bool) {
	calls := float64(t.calls.Swap(0)) / age.Seconds()
	t.pace += (float64(t.handshakes.Swap(0))/age.Seconds() - t.pace) / 3
	if !t.active() && !congested {
		t.usual += (t.pace - t.usual) * min(float64(age)/float64(usualMemory), 1)
	}
	if congested || t.share < 1 {
		t.needed = now
	}
	ceiling := float64(t.ceiling.Limit())
	switch {
	case now.Sub(t.needed) >= liftAfter:
		t.ceiling.SetLimitAt(now, rate.Inf)
		return
	case !congested:
		ceiling = min(ceiling*ceilingRise, max(ceiling, t.pace*ceilingRoom))
	case now.Sub(t.cut) >= cutEvery:
		t.cut, ceiling = now, max(min(ceiling, t.pace)*ceilingCut, leastCeiling, usualRoom*t.usual)
	}
	t.ceiling.SetLimitAt(now, rate.Limit(ceiling))
	// The whole ceiling is wanted until the line is half as long as it may be.
	wanted := min(ceiling, 2*(ceiling-float64(inLine)/longestLine.Seconds()))
	t.share = min(max(t.share*min(max(wanted/max(calls, 1), shareCut), shareRise), leastShare), 1)
	if t.share < 1 {
		t.thinned.Store(&now)
	}
}

func (m *Manager) throttleCalls(listener net.Listener, line *line) {
	t, warn := m.throttle, rate.Sometimes{Interval: time.Minute}
	for last := time.Now(); sleep(throttleEvery, m.ctx.Done(), nil); {
		was, now := t.share, time.Now()
		t.revise(now, now.Sub(last), line.length(), m.cfg.Congested())
		if last = now; t.share == was {
			continue
		}
		err := socket.Thin(listener, t.share)
		warn.Do(func() {
			if err == nil {
				m.cfg.Log.Warn("the network is full; letting peers in slowly, and taking few payments until they are in")
			} else if !errors.Is(err, net.ErrClosed) {
				m.cfg.Log.Warn("the network is full, and callers cannot be kept out", "error", err)
			}
		})
	}
}
