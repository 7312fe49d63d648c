package node

import (
	"cmp"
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

// A drained machine may have the only copy of some old forwards. So the cluster is not settled until others have them, or that machine is gone.

const (
	// A machine looks every handOnEvery whether they have.
	handOnEvery = time.Second
	// handOnGrace is for how long a drained machine may give no answer, as in a restart, before its archive is taken to be lost.
	handOnGrace = 2 * time.Minute
)

// handOvers follows the archives of the drained machines.
type handOvers struct {
	mu       sync.Mutex
	machines map[int]handOver
}

type handOver struct {
	// has is what the machine last said that it covers, and heard is when. asked is the time of the first question.
	has          forwards.Coverage
	asked, heard time.Time
	// done says that others have all of that.
	done bool
}

func (h *handOvers) of(machine int) handOver {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.machines[machine]
}

func (h *handOvers) set(machine int, to handOver) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.machines == nil {
		h.machines = map[int]handOver{}
	}
	h.machines[machine] = to
}

func (h handOver) awaited(linked bool, now time.Time) bool {
	if h.asked.IsZero() {
		return linked
	}
	return !h.done && now.Sub(cmp.Or(h.heard, h.asked)) < handOnGrace
}

// stillHandingOn lists the drained machines whose forwards are not known to be safe.
func (n *Node) stillHandingOn() (machines []int) {
	if !n.clustered {
		return nil
	}
	for machine, m := range n.cfg.Host.Members() {
		if m.Drained && n.handOvers.of(machine).awaited(n.cfg.Host.Linked(machine), time.Now()) {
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
		for machine, m := range n.cfg.Host.Members() {
			h, linked := n.handOvers.of(machine), n.cfg.Host.Linked(machine)
			if m.Drained && !h.done && (linked || h.awaited(linked, time.Now())) {
				n.handOvers.set(machine, n.followHandOver(ctx, machine, h))
			}
		}
	}
}

func (n *Node) followHandOver(ctx context.Context, drained int, h handOver) handOver {
	ctx, cancel := context.WithTimeout(ctx, archivePatience)
	defer cancel()
	h.asked = cmp.Or(h.asked, time.Now())
	// Its archive grows while it holds a replica, so that is read first.
	empty := replica.Held(n.cfg.Host.Status(), drained) == 0
	switch its, err := n.coverageOf(ctx, drained); {
	case err != nil && (h.heard.IsZero() || n.cfg.Host.Linked(drained)):
		return h
	case err == nil && !its.Off:
		h.has, h.heard = its.Coverage, time.Now()
	}
	h.done = empty && n.othersHave(ctx, h.has)
	return h
}

func (n *Node) othersHave(ctx context.Context, has forwards.Coverage) bool {
	var staying []int
	for machine, m := range n.cfg.Host.Members() {
		if !m.Drained {
			staying = append(staying, machine)
		}
	}
	archives, silent := coverages(staying, func(machine int) (*forwards.Found, error) { return n.coverageOf(ctx, machine) })
	if len(archives) == 0 && len(silent) == 0 {
		return true // No machine that stays wants a history.
	}
	safe := forwards.Coverage{}
	for _, found := range archives {
		safe.Merge(found.Coverage)
		safe.Merge(found.Unwanted)
	}
	// What lies past a shard's head was lost in an override, and is not copied.
	heads := n.headsOf(ctx, slices.Collect(maps.Keys(has)), func() forwards.Stamp { return math.MaxInt64 })
	return !has.Overlaps(safe.MissingUpTo(heads))
}
