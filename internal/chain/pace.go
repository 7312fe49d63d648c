package chain

import (
	"slices"
	"time"
)

const (
	// A chain keeps a pace once steadyGaps gaps in a row have been seen, with none over irregular times
	// their mean and that at least minPace. Blocks that come on command, in bursts, never look so.
	steadyGaps = 32
	irregular  = 8
	minPace    = 900 * time.Millisecond
	// stallGaps without a block is a stall. Blocks that come at random leave such a gap once in 10^10,
	// and it is less than the 34 that a forward has in hand at the least.
	stallGaps = 24
)

// pace holds the latest times between blocks, by our own clock.
type pace struct {
	gaps  [steadyGaps]time.Duration
	count int
}

// add takes the time in which the tip rose by some blocks. watched says that we ran for all of it.
func (p *pace) add(took time.Duration, blocks int32, watched bool) {
	switch {
	case !watched:
	case p.broken(took / time.Duration(blocks)):
		*p = pace{} // the chain itself had stopped, so it does not keep a pace
	case blocks <= maxLag || p.steady():
		p.gaps[p.count%steadyGaps] = took / time.Duration(blocks)
		p.count++
	default:
		*p = pace{}
	}
}

func (p *pace) mean() (sum time.Duration) {
	for _, gap := range p.gaps {
		sum += gap
	}
	return sum / steadyGaps
}

func (p *pace) steady() bool {
	mean := p.mean()
	return p.count >= steadyGaps && mean >= minPace && slices.Max(p.gaps[:]) <= irregular*mean
}

// broken reports whether a steady chain has been quiet for too long.
func (p *pace) broken(quiet time.Duration) bool {
	return quiet > stallGaps*minPace && p.steady() && quiet > stallGaps*p.mean()
}
