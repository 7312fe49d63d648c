package node

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/groupkit/forwards"
)

// A drained machine may have the only copy of some old forwards. So the cluster is not settled while that machine runs, until others have them.

// A machine looks every handOnEvery whether they have. An archive that fails to answer in handOnTries rounds is taken to be turned off.
const handOnEvery, handOnTries = time.Second, 10

// handedOn has the numbers of the drained machines whose forwards are safe.
type handedOn struct{ sync.Map }

// stillHandingOn lists the others.
func (n *Node) stillHandingOn() (machines []int) {
	if n.cfg.Forwards == nil {
		return nil
	}
	for machine, m := range n.cfg.Host.Members() {
		if _, done := n.handedOn.Load(machine); m.Drained && !done && n.cfg.Host.Linked(machine) {
			machines = append(machines, machine)
		}
	}
	return machines
}

func (n *Node) uncopied() string {
	if machines := n.stillHandingOn(); len(machines) > 0 {
		return fmt.Sprintf("machine %d is drained, and its history of forwards has yet to be copied", machines[0])
	}
	return ""
}

func (n *Node) watchDrainedArchives(ctx context.Context) {
	unanswered := map[int]int{}
	for sleep(ctx, handOnEvery) {
		for _, machine := range n.stillHandingOn() {
			if replica.Held(n.cfg.Host.Status(), machine) > 0 {
				break
			}
			done, answered := n.hasHandedOn(ctx, machine)
			if !answered {
				unanswered[machine]++
			}
			if !done && unanswered[machine] < handOnTries {
				break
			}
			n.handedOn.Store(machine, true)
		}
	}
}

func (n *Node) hasHandedOn(ctx context.Context, drained int) (done, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, archivePatience)
	defer cancel()
	its, err := n.searchArchive(ctx, drained, noEntries)
	if err != nil {
		return false, false
	}
	safe := forwards.Coverage{}
	for machine, m := range n.cfg.Host.Members() {
		if m.Drained || !n.cfg.Host.Linked(machine) {
			continue
		}
		if found, err := n.searchArchive(ctx, machine, noEntries); err == nil {
			safe.Merge(found.Coverage)
			safe.Merge(found.Unwanted)
			answered = true
		}
	}
	// What lies past a shard's head was lost in an override, and is not copied.
	heads := n.headsOf(ctx, slices.Collect(maps.Keys(its.Coverage)), func() forwards.Stamp { return math.MaxInt64 })
	return !its.Coverage.Overlaps(safe.MissingUpTo(heads)), answered
}
