package core

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"harborlane.example/spliced/internal/curve"
)

// A turn has one flush and one packet for each machine, however many groups and threads take part. Its two
// long parts, the Steps and their effects, touch nothing but their own reign. So they are dealt into
// shares for other threads, if there is enough to do. See journal/quiet-hub.md.
const (
	// A share of Steps has about shareEvents or more, which fill the vector lanes.
	shareEvents = 64
	// A share of effects has about shareEffects or more, which repay the waking of a thread.
	shareEffects = 96
	// Weights are rough, so a thread that finishes early finds another share.
	sharesPerThread = 2
)

type share struct {
	reigns []*reign
	weight int
}

// deal divides reigns into even shares that weigh about least or more, and puts the heaviest first.
func (c *Core) deal(reigns []*reign, least int, weigh func(*reign) int) []share {
	total := 0
	for _, g := range reigns {
		total += weigh(g)
	}
	n := min(total/least, len(reigns), sharesPerThread*c.Threads)
	if n < 2 || c.Threads == 1 {
		return []share{{reigns, total}}
	}
	slices.SortStableFunc(reigns, func(a, b *reign) int { return cmp.Compare(weigh(b), weigh(a)) })
	shares := make([]share, n)
	for _, g := range reigns {
		lightest := &shares[0]
		for i := range shares {
			if shares[i].weight < lightest.weight {
				lightest = &shares[i]
			}
		}
		lightest.reigns, lightest.weight = append(lightest.reigns, g), lightest.weight+weigh(g)
	}
	slices.SortStableFunc(shares, func(a, b share) int { return cmp.Compare(b.weight, a.weight) })
	return shares
}

func (c *Core) each(shares []share, run func(i int, reigns []*reign)) {
	if len(shares) > 1 && c.Parallel != nil {
		c.Parallel(len(shares), func(i int) { run(i, shares[i].reigns) })
		return
	}
	for i, s := range shares {
		run(i, s.reigns)
	}
}

// stepAll gives each App a Step. Those of a share run side by side on one curve batch.
func (c *Core) stepAll(turn []*reign) {
	shares := c.deal(turn, shareEvents, (*reign).work)
	for len(c.batches) < len(shares) {
		c.batches = append(c.batches, curve.NewBatchFrom(c.newRand()))
	}
	c.each(shares, func(i int, reigns []*reign) {
		for _, g := range reigns {
			g.curve.Join(c.batches[i])
		}
		c.batches[i].Each(len(reigns), func(i int) { reigns[i].step() })
	})
}

// work guesses what the next Step has to do, in events.
func (g *reign) work() int {
	switch events := min(len(g.inbox), maxTurnEvents); {
	case g.loads():
		return maxTurnEvents
	case g.behind:
		return events + shareEvents
	default:
		return max(1, events)
	}
}

// openGates lets out the effects that have been released.
func (c *Core) openGates() {
	if len(c.opening) == 0 {
		return
	}
	c.each(c.deal(c.opening, shareEffects, func(g *reign) int { return g.gate.passed() }), func(_ int, reigns []*reign) {
		for _, g := range reigns {
			g.gate.open()
		}
	})
	for _, g := range c.opening {
		g.opening = false
		c.outbox.take(&g.outbox)
		g.replica.schedule()
	}
	clear(c.opening)
	c.opening = c.opening[:0]
}

// newRand returns a generator for use on another thread.
func (c *Core) newRand() *rand.ChaCha8 {
	var seed [32]byte
	c.rand.Read(seed[:])
	return rand.NewChaCha8(seed)
}
