// Package grouptest runs group.Apps in memory, on one goroutine and a manual clock.
//
// A test either lets a World run by itself (Run, Advance, Turn) or moves one Group by hand (Step,
// Commit, Crash). The same seed gives the same run.
package grouptest

import (
	"math/rand/v2"
	"time"

	"harborlane.example/spliced/internal/contract/group"
)

// maxTurns ends a test whose Apps never go quiet.
const maxTurns = 10_000_000

// World is a clock and the nodes that share it.
type World struct {
	// Rand makes the World's own choices. Tests may draw from it too.
	Rand *rand.Rand
	// Loss is the chance that a message between groups is dropped.
	Loss float64

	now       time.Time
	monotonic bool // now has a monotonic reading
	groups    []*Group
}

// New returns an empty World.
func New(seed uint64) *World {
	return &World{Rand: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1_800_000_000, 0).UTC()}
}

// Now reads the clock.
func (w *World) Now() time.Time { return w.now }

// Node is a set of groups that can Send to each other.
type Node struct {
	// Drop, if set, sees each message as it leaves the gate, and returns true to lose it.
	Drop func(from, to group.Index, message any) bool

	world  *World
	groups map[group.Index]*Group
}

// NewNode adds a node with no groups.
func (w *World) NewNode() *Node { return &Node{world: w, groups: map[group.Index]*Group{}} }

// Add starts an App on an empty store and runs its first Step, without committing it.
func (n *Node) Add(index group.Index, start group.Start) *Group {
	g := &Group{node: n, index: index, start: start, disk: map[string][]byte{}}
	n.groups[index] = g
	n.world.groups = append(n.world.groups, g)
	g.Restart()
	return g
}

// Group returns a group that was added, or nil.
func (n *Node) Group(index group.Index) *Group { return n.groups[index] }

// Turn runs one Step or commits one, chosen at random, and reports whether there was any to do.
func (w *World) Turn() bool {
	var moves []func()
	for _, g := range w.groups {
		if g.ready() {
			moves = append(moves, func() { g.Step() })
		}
		if len(g.uncommitted) > 0 && !g.Stalled {
			moves = append(moves, g.commitOne)
		}
	}
	if len(moves) == 0 {
		return false
	}
	moves[w.Rand.IntN(len(moves))]()
	return true
}

// Run takes turns until nothing is left to do at the present time.
func (w *World) Run() {
	for range maxTurns {
		if !w.Turn() {
			return
		}
	}
	panic("grouptest: the groups never go quiet")
}

// Skip moves the clock and runs nothing.
func (w *World) Skip(d time.Duration) { w.now = w.now.Add(d) }

// Advance lets d pass, and runs the World at each moment that an App asked to be woken.
func (w *World) Advance(d time.Duration) {
	end := w.now.Add(d)
	for w.Run(); w.now.Before(end); w.Run() {
		next := end
		for _, g := range w.groups {
			if !g.wake.IsZero() && g.wake.Before(next) {
				next = g.wake
			}
		}
		w.now = next
	}
}
