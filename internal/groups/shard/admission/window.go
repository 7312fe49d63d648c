package admission

import (
	"math"
	"time"
)

// The limit follows Little's law: it is the payments that the machine carries in a second, times how long each should be
// in flight. A queue anywhere on their way, also on another machine, then lowers it. See journal/littles-law.md.
const (
	// A payment waits passes times while it is in flight, and each wait should be aimedWait.
	passes    = 6
	aimedWait = 40 * time.Millisecond
	// Requests cost time, so a machine could stay overloaded by a load that it would carry without them. Once new
	// payments are under drainRatio times what it carries, it aims at drainWait, and clears the backlog in fuller batches.
	drainRatio = 1.25
	drainWait  = 60 * time.Millisecond
	// While nobody asks, the load is near the capacity, and what fuller batches save decides whether the line grows.
	lineWait = 75 * time.Millisecond
	// Asking adds a round trip to the three for which a payment is in flight.
	askingRatio = 4.0 / 3
	// A long wait may be newer than the payments that have ended. So it explains only so much of their time, and leaves leastTransit of it.
	leastTransit = 0.4

	// The throughput is believed soon if it rises, and late if it falls, which may be only a stall.
	quickMemory, throughputMemory = 300 * time.Millisecond, 2 * time.Second
	// The transit time is believed late if it rises, which may be only a queue on another machine.
	transitFalls, transitRises = 2 * time.Second, 3 * time.Second
)

// window estimates how many payments in flight keep a machine busy, with no more than a short queue.
type window struct {
	// inFlight and committed are means over quickMemory. The second is in payments a second.
	inFlight, committed float64
	// These are in payments a second. throughput errs on the high side, and most is the recent peak of the plain mean.
	throughput, mean, most float64
	// transit is the seconds for which a payment would be in flight if the machine had no queue.
	transit float64
}

// follow moves a mean toward a value that has held for some time.
func follow(mean *float64, value float64, held, memory time.Duration) {
	*mean = value + (*mean-value)*math.Exp(-held.Seconds()/memory.Seconds())
}

// observe takes a period's figures.
func (w *window) observe(length, wait time.Duration, inFlight, committed int) {
	rate := float64(committed) / length.Seconds()
	length = min(length, longestPeriod)
	follow(&w.inFlight, float64(inFlight), length, quickMemory)
	follow(&w.committed, rate, length, quickMemory)
	follow(&w.throughput, rate, length, throughputMemory)
	w.throughput = max(w.throughput, w.committed)
	follow(&w.mean, rate, length, throughputMemory)
	follow(&w.most, 0, length, provenMemory)
	w.most = max(w.most, w.mean)
	if w.inFlight < 1 {
		return
	}
	took := min(w.inFlight/w.committed, CountsFor.Seconds())
	transit := max(took-passes*wait.Seconds(), took*leastTransit)
	if transit < w.transit {
		follow(&w.transit, transit, length, transitFalls)
	} else {
		follow(&w.transit, transit, length, transitRises)
	}
}

// size is the payments in flight at which events would wait for aim.
func (w *window) size(aim time.Duration) float64 {
	return w.throughput * (w.transit + passes*aim.Seconds())
}
