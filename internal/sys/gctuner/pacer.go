package gctuner

import "time"

const (
	adjustEvery = 250 * time.Millisecond
	// collectEvery is the time between collections that the headroom aims for.
	collectEvery = 5 * time.Second
	// leastLive bounds the percentage, which could otherwise be far too high once the heap has grown.
	leastLive = 32 << 20
	// Memory that has not been needed for spareFor goes back to the system, if it is at least leastSpare.
	spareFor   = 5 * time.Second
	leastSpare = 64 << 20

	// A collection takes a quarter of the threads' time while it marks, and leaves a queue wherever less was idle.
	// So it is put off from a strain of calm, and for as long as it can be from one of short. See journal/collecting-when-calm.md.
	calm, short = 0.76, 0.86
	// Strain is the process's use of its threads, over about meanOver.
	meanOver = time.Second
	// A process that uses this much of its threads' time is busy, however little it allocates.
	busyUse = 0.4
	// Memory is measured again after this much allocation, or after spareFor.
	measureAfter = 8 << 20
)

// policy says how far a process puts collections off.
type policy struct {
	// Its heap stays within these multiples of what is live and of its most headroom.
	perLive, perHeadroom int64
	// leastStretch is the share of the way to that ceiling that the heap goes even when it is calm.
	leastStretch float64
	// So much of it can get huge pages at once, and the rest is gathered.
	mostMappedAhead int64
	collect         func()
}

// spell is the time between two adjustments.
type spell struct {
	// use is the share of its threads' time that the process used.
	use float64
	// late says that the pacer had to wait for a thread. So it does when the host withholds CPU, which use would count as idle.
	late bool
	// rush says that the process has been told of one.
	rush bool
}

type action int

const (
	wait action = iota
	collect
	// release collects, and gives what is free back to the system.
	release
)

// pacer decides when to collect. Where it may put a collection off it also begins it, and the runtime's own goal is a
// backstop further on. Otherwise the runtime begins it.
type pacer struct {
	most int64
	policy
	measure func() memory

	// percent is what the runtime must be given.
	percent int
	// recent is what was allocated in about the last collectEvery, and grown since the last collection.
	recent, grown int64
	// use leaves out the lateness that strain counts.
	use, strain float64
	last        Heap
	// The machine's memory was measured when the process had allocated and held so much.
	memory   memory
	measured struct {
		at   time.Time
		heap Heap
	}
	needed, released time.Time
}

func newPacer(most int64, rules policy, now time.Time, heap Heap, measure func() memory) *pacer {
	return &pacer{most: most, policy: rules, measure: measure, percent: 100, last: heap, needed: now}
}

// next is called after each spell, with the heap as it is then.
func (p *pacer) next(now time.Time, heap Heap, s spell) action {
	p.observe(now, heap, s)
	usual, ceiling, backstop := p.bounds(heap.Live)
	// A change stops the world, so small ones are not made.
	if want := percent(backstop-heap.Live, heap.Live); 10*max(want-p.percent, p.percent-want) > p.percent {
		p.percent = want
	}
	// The fuller the heap, the less calm the moment need be.
	goal := usual + int64(float64(ceiling-usual)*min(max((p.strain-calm)/(short-calm), p.leastStretch), 1))
	if !oversized(heap, goal) || p.busy() {
		p.needed = now
	}
	// The runtime would wait for its next collection, which can be two minutes off, and then take more.
	idle := now.Sub(p.needed) >= spareFor
	crowded := p.memory.crowded() && heap.Held > usual+max(usual/4, leastSpare) && now.Sub(p.released) >= spareFor
	if idle || crowded {
		p.needed, p.released = now, now
		return release
	}
	// Marking must end by the goal, and takes up to a second.
	marking := min(p.recent/int64(collectEvery/time.Second), (goal-heap.Live)/4)
	// The runtime may begin from seven tenths of the way to its own goal, and a second collection would follow that one.
	mayHaveBegun := 10*p.grown >= 7*(heap.Goal-heap.Live)
	if ceiling > usual && heap.Live+p.grown+marking >= goal && !mayHaveBegun {
		return collect
	}
	return wait
}

func (p *pacer) observe(now time.Time, heap Heap, s spell) {
	allocated := heap.Allocated - p.last.Allocated
	p.recent += allocated - p.recent/int64(collectEvery/adjustEvery)
	if p.grown += allocated; heap.Collections != p.last.Collections {
		p.grown = min(allocated, max(heap.InUse-heap.Live, 0))
	}
	const weight = float64(adjustEvery) / float64(meanOver)
	strain := min(s.use, 1)
	if s.late || s.rush {
		strain = 1
	}
	p.use += weight * (s.use - p.use)
	p.strain += weight * (strain - p.strain)
	p.last = heap
	if heap.Allocated-p.measured.heap.Allocated >= measureAfter || now.Sub(p.measured.at) >= spareFor {
		p.memory, p.measured.at, p.measured.heap = p.measure(), now, heap
	}
}

// bounds returns the size at which a collection ends when CPU is to spare, when it is short, and if the pacer is late.
// A heap may always double. All beyond that must be affordable, and where memory cannot be measured nothing is put off.
func (p *pacer) bounds(live int64) (usual, ceiling, backstop int64) {
	usual = live + max(live, room(p.recent, p.most))
	if p.memory.limit == 0 {
		return usual, usual, usual
	}
	budget := max(2*live, p.memory.budget(p.measured.heap.Held))
	usual = min(usual, budget)
	stretch := min(min(p.perLive*live, p.perHeadroom*p.most)-usual, (budget-usual)/2)
	if stretch < leastSpare {
		return usual, usual, usual
	}
	return usual, usual + stretch, usual + 2*stretch
}

// room follows what was allocated in about the last collectEvery, so that a quiet process stays small.
func room(recent, most int64) int64 { return min(recent, most) }

// oversized reports whether the process holds half as much again as its heap will grow to.
func oversized(heap Heap, goal int64) bool { return heap.Held-goal > max(goal/2, leastSpare) }

// busy reports whether the process works hard, or would allocate all that it holds within about half a minute. Its heap
// swings with the checkpoints, and what it gave back it would soon fault in again.
func (p *pacer) busy() bool { return p.use >= busyUse || 6*p.recent > p.last.Held }

func percent(bytes, live int64) int { return int(max(100, 100*bytes/max(live, leastLive))) }
