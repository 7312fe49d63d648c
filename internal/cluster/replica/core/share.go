package core

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"harborlane.example/spliced/internal/crypto/curve"
)

// A turn has one flush and one packet for each machine, however many groups and threads take part. Its two
// long parts, the Steps and their effects, touch nothing but their own leadership. So they are dealt into
// shares for other threads, if there is enough to do. See journal/quiet-hub.md.
const (
	// A share of Steps takes about shareTime or more. A shorter one would leave the vector lanes empty. Shares are
	// this short only while a thread is idle.
	shareTime = 1500 * time.Microsecond
	// An App that is behind has about this many events' work besides its inbox.
	backlogEvents = 64
	// A share of effects has about shareEffects or more, which repay the waking of a thread.
	shareEffects = 96
)

// cost is the time that Steps have lately taken for an event. It differs tenfold between processors.
type cost struct {
	time   time.Duration
	events int
}

const (
	// The estimate begins as guessedEvents at guessedCost, and rests on up to costEvents.
	guessedCost               = 50 * time.Microsecond
	guessedEvents, costEvents = 256, 4096
)

func (c *cost) add(took time.Duration, events int) {
	c.time, c.events = c.time+took, c.events+events
	for c.events > costEvents {
		c.time, c.events = c.time/2, c.events/2
	}
}

// within returns how many events fit in a time: one at least.
func (c *cost) within(d time.Duration) int {
	return max(1, int(d*time.Duration(c.events+guessedEvents)/(c.time+guessedEvents*guessedCost)))
}

type share struct {
	leaderships []*leadership
	weight      int
}

func (g *leadership) ownShare() share { return share{[]*leadership{g}, g.work()} }

// deal divides leaderships into up to most even shares that weigh about least or more, and puts the heaviest first.
func (c *Core) deal(leaderships []*leadership, least, most int, weigh func(*leadership) int) []share {
	total := 0
	for _, g := range leaderships {
		total += weigh(g)
	}
	n := min(total/least, len(leaderships), most)
	if n < 2 {
		return []share{{leaderships, total}}
	}
	slices.SortStableFunc(leaderships, func(a, b *leadership) int { return cmp.Compare(weigh(b), weigh(a)) })
	shares := make([]share, n)
	for _, g := range leaderships {
		lightest := &shares[0]
		for i := range shares {
			if shares[i].weight < lightest.weight {
				lightest = &shares[i]
			}
		}
		lightest.leaderships, lightest.weight = append(lightest.leaderships, g), lightest.weight+weigh(g)
	}
	slices.SortStableFunc(shares, func(a, b share) int { return cmp.Compare(b.weight, a.weight) })
	return shares
}

func (c *Core) each(shares []share, run func(share)) (took time.Duration) {
	if c.Parallel != nil {
		return c.Parallel(len(shares), func(i int) { run(shares[i]) })
	}
	for _, s := range shares {
		run(s)
		took += time.Duration(s.weight) * guessedCost
	}
	return took
}

// stepShare runs Steps side by side on one curve batch.
func (c *Core) stepShare(s share, batch *curve.Batch, yields bool) {
	if yields {
		// With Steps on every thread, the log, the mesh and the followers would wait for a share to end.
		batch.PauseWith(c.Yielder())
		defer batch.PauseWith(nil)
	}
	batch.Each(len(s.leaderships), func(i int) {
		g := s.leaderships[i]
		if g.curve.Join(batch); !g.apart {
			g.step()
		}
	})
	for _, g := range s.leaderships {
		if g.apart {
			g.step()
		}
	}
}

// light reports whether a share is too short to keep anybody waiting.
func (c *Core) light(s share) bool { return s.weight < c.cost.within(shareTime) }

// work guesses what the next Step has to do, in events.
func (g *leadership) work() int {
	switch events := min(len(g.inbox), maxTurnEvents); {
	case g.loads():
		return maxTurnEvents // Several in a row could cost an election.
	case g.behind:
		return min(events+backlogEvents, maxTurnEvents)
	default:
		return max(1, events)
	}
}

// openGates lets out the effects that have been released.
func (c *Core) openGates() {
	if len(c.opening) == 0 {
		return
	}
	c.each(c.deal(c.opening, shareEffects, c.Threads, func(g *leadership) int { return g.gate.passed() }), func(s share) {
		for _, g := range s.leaderships {
			g.gate.count(c.Meter, c.now)
			g.openGate()
		}
	})
	var failed []*leadership
	for _, g := range c.opening {
		if g.gate.failure != nil {
			failed = append(failed, g)
		}
		g.opening = false
		c.outbox.take(&g.outbox)
		g.replica.schedule()
	}
	clear(c.opening)
	c.opening = c.opening[:0]
	for _, g := range failed {
		g.abandonGate()
	}
}

// newRand returns a generator for use on another thread.
func (c *Core) newRand() *rand.ChaCha8 {
	var seed [32]byte
	_, _ = c.rand.Read(seed[:]) // It cannot fail.
	return rand.NewChaCha8(seed)
}
