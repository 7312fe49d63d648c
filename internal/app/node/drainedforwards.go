package node

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/forwards"
)

// A drained machine may have the only copy of some old forwards. So once it has been reached after its drain, the cluster is not settled
// until others have them, or the operator gives them up. No silence and no restart ends that wait.

// A machine looks every handOnEvery whether they have.
const handOnEvery = time.Second

// handOvers follows the archives of the drained machines.
type handOvers struct {
	mu       sync.Mutex
	machines map[int]handOver
}

type handOver struct {
	// stage is the same as in the list of machines, once the format lets that have it.
	stage replica.HandOver
	// has is what the machine last said that it covers, if heard.
	has   forwards.Coverage
	heard bool
}

func (h *handOvers) of(machine int, m replica.Member) handOver {
	h.mu.Lock()
	defer h.mu.Unlock()
	known := h.machines[machine]
	known.stage = max(known.stage, m.HandOver)
	return known
}

func (n *Node) noteHandOver(machine int, to handOver) error {
	h := &n.handOvers
	h.mu.Lock()
	if h.machines == nil {
		h.machines = map[int]handOver{}
	}
	to.stage = max(to.stage, h.machines[machine].stage)
	h.machines[machine] = to
	h.mu.Unlock()
	return n.cfg.Host.NoteHandOver(machine, to.stage)
}

func (h handOver) awaited(linked bool) bool {
	return h.stage == replica.HandingOver || h.stage == replica.NotSeen && linked
}

// stillHandingOn lists the drained machines whose forwards are not known to be safe.
func (n *Node) stillHandingOn() (machines []int) {
	if !n.clustered {
		return nil
	}
	for machine, m := range n.cfg.Host.Members() {
		if m.Drained && n.handOvers.of(machine, m).awaited(n.cfg.Host.Linked(machine)) {
			machines = append(machines, machine)
		}
	}
	return machines
}

func (n *Node) uncopied() string {
	if machines := n.stillHandingOn(); len(machines) > 0 {
		return notYetCopied(machines[0])
	}
	return ""
}

func notYetCopied(machine int) string {
	return fmt.Sprintf("machine %d is drained, and its history of forwards has yet to be copied; keep it running, or give that up with spliced cluster drain %[1]d --abandon-forwards", machine)
}

// AbandonForwards ends the wait for a drained machine's history of forwards.
func (n *Node) AbandonForwards(machine int) error {
	return n.noteHandOver(machine, handOver{stage: replica.HandedOver})
}

// finalFormat refuses one that would stop a machine which is still handing its forwards over.
func (n *Node) finalFormat() (format.Number, error) {
	host := n.cfg.Host
	final, err := host.FinalFormat()
	if err != nil || final == host.Version(host.Self()).Format {
		return final, err
	}
	for _, machine := range n.stillHandingOn() {
		if host.Version(machine).Newest < final {
			return 0, op.Errorf(op.Busy, "%s", notYetCopied(machine))
		}
	}
	return final, nil
}

func (n *Node) watchDrainedArchives(ctx context.Context) {
	for sleep(ctx, handOnEvery) {
		for machine, m := range n.cfg.Host.Members() {
			h := n.handOvers.of(machine, m)
			if m.Drained && h.awaited(n.cfg.Host.Linked(machine)) {
				h.stage = replica.HandingOver
				_ = n.noteHandOver(machine, h) // It fails only as the machine stops.
				h = n.followHandOver(ctx, machine, h)
			}
			if h.stage > m.HandOver || h.heard {
				_ = n.noteHandOver(machine, h)
			}
		}
	}
}

func (n *Node) followHandOver(ctx context.Context, drained int, h handOver) handOver {
	ctx, cancel := context.WithTimeout(ctx, archivePatience)
	defer cancel()
	// Its archive grows while it holds a replica, so that is read first.
	empty := replica.Held(n.cfg.Host.Status(), drained) == 0
	its, err := n.coverageOf(ctx, drained)
	if err == nil {
		h.has, h.heard = its.Coverage, true
	}
	has := h.has
	if !h.heard || err != nil && n.cfg.Host.Linked(drained) {
		has = n.allForwards()
	}
	if empty && n.othersHave(ctx, has) {
		h.stage = replica.HandedOver
	}
	return h
}

// allForwards is what a machine that does not answer may have.
func (n *Node) allForwards() forwards.Coverage {
	all := forwards.Coverage{}
	for _, shard := range n.shards() {
		all[shard] = forwards.Spans{{Through: math.MaxInt64}}
	}
	return all
}

func (n *Node) othersHave(ctx context.Context, has forwards.Coverage) bool {
	var staying []int
	for machine, m := range n.cfg.Host.Members() {
		if !m.Drained {
			staying = append(staying, machine)
		}
	}
	// What lies past a shard's head was lost in an override, and is not copied. The heads come first, since they move on.
	heads := n.headsOf(ctx, slices.Collect(maps.Keys(has)), func(error) forwards.Stamp { return math.MaxInt64 })
	archives, silent := coverages(staying, func(machine int) (*forwards.Found, error) { return n.coverageOf(ctx, machine) })
	if len(archives) == 0 && len(silent) == 0 {
		return true // No machine that stays wants a history.
	}
	safe := forwards.Coverage{}
	for _, found := range archives {
		safe.Merge(found.Coverage)
		safe.Merge(found.Unwanted)
	}
	return !has.Overlaps(safe.MissingUpTo(heads))
}
