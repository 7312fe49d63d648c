package shard

import "time"

const (
	probeEvery = 50 * time.Millisecond
	// The share is revised once a period, from the shortest wait seen in it, so that a burst counts for nothing.
	loadPeriod = 300 * time.Millisecond
	// A shard is behind when events wait longer than behindAt. It aims to clear the excess within clearIn.
	behindAt = 60 * time.Millisecond
	clearIn  = 2 * time.Second
	// Past swampedAt it does not rely on its peers, and refuses every new payment itself.
	swampedAt = 2 * time.Second

	leastShare = 1.0 / 4096
	// One period cuts the share to no less than deepestCut. Each calm one in a row raises it by riseStep more.
	deepestCut = 0.3
	riseStep   = 0.015
	// cutTakes is how long a cut needs to reach the peers and come back as fewer payments.
	cutTakes = 800 * time.Millisecond
)

// probe is an event that a shard posts to itself, to see how long events wait for a Step. It does
// not pass the gate, because a disk that is merely slow is no reason to take fewer payments.
type probe struct{}

// load works out what share of new payments a hub's shard can carry.
type load struct {
	share float64
	// probes holds when each one under way was sent, and probed when the last was.
	probes []time.Time
	probed time.Time

	began, cut time.Time
	// shortest is the least wait of this period, or negative, and standing that of the last.
	shortest, standing time.Duration
	calm               int
}

func newLoad() load { return load{share: 1, shortest: -1} }

// sendProbe is for a Step that has read from peers, so that an idle shard stays idle.
func (s *shard) sendProbe() {
	if l, now := &s.load, s.shared.Now; s.Coordinator && now.Sub(l.probed).Abs() >= probeEvery {
		l.probes, l.probed = append(l.probes, now), now
		s.env.Post(&probe{})
	}
}

// probeReturned is also told how long a payment would then wait in the intake.
func (l *load) probeReturned(now time.Time, queued time.Duration) {
	if wait := now.Sub(l.probes[0]) + queued; l.shortest < 0 || wait < l.shortest {
		l.shortest = wait
	}
	l.probes = l.probes[1:]
}

// revise ends the period if it is due.
func (l *load) revise(now time.Time) {
	length := now.Sub(l.began).Abs()
	if length < loadPeriod {
		return
	}
	wait := max(l.shortest, 0)
	if l.shortest < 0 && len(l.probes) > 0 {
		wait = now.Sub(l.probes[0])
	}
	switch {
	case wait <= behindAt:
		l.calm++
		l.share = min(1, l.share*(1+riseStep*float64(l.calm)))
	case l.standing > behindAt/2 && now.Sub(l.cut).Abs() >= cutTakes:
		// The growth of the wait is the part of the arrivals that is too much.
		excess := float64(wait-l.standing)/float64(length) + float64(wait-behindAt)/float64(clearIn)
		l.calm = 0
		if excess > 0 {
			l.share, l.cut = max(leastShare, l.share*max(1-excess, deepestCut)), now
		}
	}
	l.began, l.shortest, l.standing = now, -1, wait
}
