package node

import (
	"context"
	"fmt"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/groupkit/forwards"
)

// A drained machine may have the only copy of some old forwards. So the cluster is not settled while that machine runs, until others have them.

// A machine looks every handOnEvery whether they have.
const handOnEvery = time.Second

// handedOn has the numbers of the drained machines whose forwards are safe.
type handedOn struct{ sync.Map }

// stillHandingOn lists the others.
func (n *Node) stillHandingOn() (machines []int) {
	if !n.comparesArchives() {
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
	for sleep(ctx, handOnEvery) {
		for _, machine := range n.stillHandingOn() {
			if replica.Held(n.cfg.Host.Status(), machine) > 0 || !n.hasHandedOn(ctx, machine) {
				break
			}
			n.handedOn.Store(machine, true)
		}
	}
}

func (n *Node) hasHandedOn(ctx context.Context, drained int) bool {
	ctx, cancel := context.WithTimeout(ctx, archivePatience)
	defer cancel()
	its, err := n.searchArchive(ctx, drained, noEntries)
	if err != nil {
		return false
	}
	var staying []int
	for machine, m := range n.cfg.Host.Members() {
		if !m.Drained {
			staying = append(staying, machine)
		}
	}
	archives, silent := coverages(staying, func(machine int) (*forwards.Found, error) {
		if !n.cfg.Host.Linked(machine) {
			return nil, net.ErrClosed
		}
		return n.searchArchive(ctx, machine, noEntries)
	})
	if len(archives) == 0 && len(silent) == 0 {
		return true // No machine that stays wants a history.
	}
	safe := forwards.Coverage{}
	for _, found := range archives {
		safe.Merge(found.Coverage)
		safe.Merge(found.Unwanted)
	}
	// What lies past a shard's head was lost in an override, and is not copied.
	heads := n.headsOf(ctx, slices.Collect(maps.Keys(its.Coverage)), func() forwards.Stamp { return math.MaxInt64 })
	return !its.Coverage.Overlaps(safe.MissingUpTo(heads))
}
