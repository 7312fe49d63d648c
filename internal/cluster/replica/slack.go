package replica

import (
	"math"
	"sync/atomic"
	"time"
)

// A rest between turns saves CPU and adds to every payment's wait, so it is worth taking only while CPU is short.
// See journal/resting-by-need.md.
const (
	// The rests shrink until the process uses aimedUse of its cores. The other half is for bursts.
	aimedUse = 0.5
	// A timer that is this late counts as full use, since other programs may have the cores.
	fullLateness = 8 * time.Millisecond
	// slackTime is how long full use takes to end half of the slack, and no use to give half back.
	slackTime = 100 * time.Millisecond
	// mostSlack leaves a short rest, in which the events of one burst gather.
	mostSlack = 0.9
)

// slack is the share of its rests that a machine can afford to skip. One goroutine may observe while others read.
type slack struct{ bits atomic.Uint64 }

func (s *slack) share() float64 { return math.Float64frombits(s.bits.Load()) }

// observe takes the share of the cores that was used over a span, and the lateness of the timer that ended it.
func (s *slack) observe(span time.Duration, use float64, late time.Duration) {
	use = min(max(use, float64(late)/float64(fullLateness)), 1)
	share := s.share() + (aimedUse-use)*float64(span)/float64(slackTime)
	s.bits.Store(math.Float64bits(min(max(share, 0), mostSlack)))
}

// spareSlack is the slack that the machine may spend. It has none in a failover, when a dead machine's peers and backlog fill its
// network: short rests and early notices would add their packets. See journal/a-million-through-a-failure.md.
func (h *Host) spareSlack() float64 {
	if h.pulses.failingOver.Load() {
		return 0
	}
	return h.slack.share()
}

// ShortOfCPU reports whether the machine has used up its slack, and so should not spend CPU to save time.
func (h *Host) ShortOfCPU() bool { return h.spareSlack() == 0 }
