// Package sim runs a hub of three machines, its peers and a chain from one seed, in simulated time.
//
// The nodes are the real ones, from the replica core up. Disks, networks and clocks are simulated,
// and faults strike between any two events. The promises are checked from outside the nodes: on what
// their disks hold, what crosses their links, and what reaches the chain. docs/internals/simulator.md is the manual.
package sim

import (
	"context"
	"fmt"
	"io"
	"runtime/debug"
	"sync"
	"time"
)

// Options say how a seed is run. The zero value has every fault on.
type Options struct {
	// Without names kinds of fault to leave out, from Faults.
	Without []string
	// Corner, if set, is one of Corners. The run then dwells on faults that plain seeds seldom bring together.
	Corner string
	// Light has every node but the hub read filtered blocks, as a light phone does.
	Light bool
	// Trace, if set, gets a line for everything that happens.
	Trace io.Writer

	// sabotage breaks a node on purpose, to show that the checks can fail.
	sabotage func(*world)
}

// Result is what one seed did.
type Result struct {
	Seed uint64
	// Err is the first broken promise, or nil.
	Err error
	// Digest sums up every record, packet, message and block, and when each came.
	Digest uint64
	// Counts says how often the run reached each situation.
	Counts    map[string]int
	Simulated time.Duration
}

// Run plays one seed. The same seed and options give the same Result.
func Run(seed uint64, options Options) (result Result) {
	w := newWorld(seed, options)
	defer func() {
		p := recover()
		nodePanicked := p != nil && w.err == nil
		if nodePanicked {
			w.fail("panic: %v\n%s", p, debug.Stack())
		}
		result = Result{Seed: seed, Err: w.err, Digest: w.digest, Counts: w.counts, Simulated: w.now}
		if !nodePanicked { // or stopping it could panic again, and end the other seeds
			w.close()
		}
	}()
	w.drawCorner()
	if w.network != nil {
		w.network.run()
		return result
	}
	w.drawClimate()
	w.populate()
	if options.sabotage != nil {
		options.sabotage(w)
	}
	w.setUp()
	switch {
	case w.corner.rollbacks:
		w.stageRollback()
	case w.corner.thieves != nobody:
		w.theft()
	default:
		w.storm()
	}
	if w.corner.towers {
		w.robAbsentPhones()
	} else {
		w.end()
	}
	return result
}

// RunMany plays count seeds from first on, several at a time, until ctx ends. It calls report with
// each Result, never twice at once.
func RunMany(ctx context.Context, first, count uint64, parallel int, options Options, report func(Result)) {
	var (
		workers sync.WaitGroup
		mu      sync.Mutex
		seeds   = make(chan uint64)
	)
	for range parallel {
		workers.Go(func() {
			for seed := range seeds {
				result := Run(seed, options)
				mu.Lock()
				report(result)
				mu.Unlock()
			}
		})
	}
	for i := uint64(0); i < count && ctx.Err() == nil; i++ {
		seeds <- first + i
	}
	close(seeds)
	workers.Wait()
}

// fail records the first broken promise. The run stops once the current event is over.
func (w *world) fail(format string, args ...any) {
	if w.err == nil {
		w.err = fmt.Errorf("at %.3f s: %s", w.now.Seconds(), fmt.Sprintf(format, args...))
		w.say("FAILED", format, args...)
	}
}

// must fails the run for an error of the simulator's own plumbing.
func (w *world) must(err error) {
	if err != nil {
		w.fail("%v", err)
		panic(err)
	}
}
