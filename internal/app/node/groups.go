package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/move"
	"harborlane.example/spliced/internal/sys/bell"
)

// A machine that is to found a group waits planPatience for the control group's answer, and then asks again after askAgain.
const planPatience, askAgain = time.Second, 100 * time.Millisecond

// addedGroups runs, on this machine, the groups that splits have added to a hub.
type addedGroups struct {
	node  *Node
	start group.Start
	news  bell.Bell
	// plan is the control group's last from when it led here.
	plan    atomic.Pointer[move.Plan]
	tending sync.WaitGroup

	// running has the groups that the Host has been given, and asked those of them that the control group has answered for.
	running []replica.GroupID
	asked   map[group.Index]bool
}

func (a *addedGroups) config() move.Config {
	if !a.node.cfg.Coordinator {
		return move.Config{}
	}
	a.news, a.asked = bell.New(), map[group.Index]bool{}
	return move.Config{Known: a.known, LastListed: a.lastListed, OnMap: a.node.noteMap, OnPlan: a.notePlan}
}

func (a *addedGroups) catalog() []replica.AddedGroup {
	return slices.DeleteFunc(slices.Clone(a.node.cfg.Host.Catalog()), func(g replica.AddedGroup) bool {
		return g.ID.Node != a.node.cfg.Tenant || g.ID.Index < group.Shard(a.node.cfg.Shards)
	})
}

func (a *addedGroups) known() (groups []group.Index) {
	for _, g := range a.catalog() {
		if _, led := a.node.cfg.Host.Leader(g.ID); led || g.Begun {
			groups = append(groups, g.ID.Index)
		}
	}
	return groups
}

func (a *addedGroups) lastListed() (last group.Index) {
	for _, g := range a.catalog() {
		last = max(last, g.ID.Index)
	}
	return last
}

func (a *addedGroups) notePlan(p *move.Plan) {
	a.plan.Store(p)
	a.news.Ring()
	a.node.cfg.Host.ReportSoon()
}

// begin starts the groups that this machine has stored, and from then on those that it hears of.
func (a *addedGroups) begin(ctx context.Context, start group.Start) {
	if !a.node.cfg.Coordinator {
		return
	}
	a.start = start
	a.startListed()
	a.tending.Go(func() {
		for a.enlistPlanned() == nil {
			a.startListed()
			var retry <-chan time.Time
			if a.found(ctx) != nil {
				retry = time.After(askAgain)
			}
			select {
			case <-a.news:
			case <-retry:
			case <-ctx.Done():
				return
			}
		}
	})
}

// enlistPlanned fails only if the machine is stopping.
func (a *addedGroups) enlistPlanned() error {
	plan, host := a.plan.Load(), a.node.cfg.Host
	if plan == nil {
		return nil
	}
	var groups []replica.AddedGroup
	machines := len(host.Members())
	for _, g := range plan.Groups {
		// A hub that was restored from a backup has other machines than its plan names.
		if !g.Founding {
			groups = append(groups, replica.AddedGroup{ID: a.node.groupID(g.Index), Begun: true})
		} else if !slices.ContainsFunc(g.Members, func(machine int) bool { return machine >= machines }) {
			groups = append(groups, replica.AddedGroup{ID: a.node.groupID(g.Index), Founders: g.Members})
		}
	}
	return host.Enlist(groups...)
}

func (a *addedGroups) startListed() {
	for _, g := range a.catalog() {
		if !slices.Contains(a.running, g.ID) {
			a.running = append(a.running, g.ID)
			a.node.add(g.ID.Index, a.start)
		}
	}
}

// found asks the control group itself before this machine founds a group. The catalog may come from a stale disk, or from a
// machine that was cut off. But a group that control still lists as founding has not been sent any rows.
func (a *addedGroups) found(ctx context.Context) error {
	host := a.node.cfg.Host
	mine := slices.DeleteFunc(a.catalog(), func(g replica.AddedGroup) bool {
		return g.Begun || a.asked[g.ID.Index] || !slices.Contains(g.Founders, host.Self())
	})
	if len(mine) == 0 {
		return nil
	}
	plan, err := promptly(ctx, planPatience, a.node.plan)
	if err != nil {
		return err
	}
	for _, g := range mine {
		a.asked[g.ID.Index] = true
		if slices.ContainsFunc(plan.Groups, func(p move.Group) bool {
			return p.Index == g.ID.Index && p.Founding && slices.Equal(p.Members, g.Founders)
		}) {
			host.Found(g.ID)
		}
	}
	return nil
}

// end must follow the end of begin's context. It returns the groups that were started.
func (a *addedGroups) end() []replica.GroupID {
	a.tending.Wait()
	return a.running
}

// shards lists the founding shards, and the added ones that have begun.
func (n *Node) shards() (all []group.Index) {
	for i := range n.cfg.Shards {
		all = append(all, group.Shard(i))
	}
	return slices.Compact(slices.Sorted(slices.Values(append(all, n.added.known()...))))
}

func (n *Node) plan(ctx context.Context) (*move.Plan, error) {
	return call[move.Plan](ctx, n, group.Control, &move.GetPlan{})
}

// emptied lists the shards that have had slots, and have none on a map. They keep their events and sums.
func (n *Node) emptied(ctx context.Context, m *slot.Map) (shards []group.Index, _ error) {
	if m.Version == 0 {
		return nil, nil
	}
	plan, err := n.plan(ctx)
	if err != nil {
		return nil, err
	}
	shards = slot.Founding(n.cfg.Shards).Owners()
	for _, g := range plan.Groups {
		if g.Used {
			shards = append(shards, g.Index)
		}
	}
	return slices.DeleteFunc(shards, func(g group.Index) bool { return len(m.Slots(g)) > 0 }), nil
}

// withHistory lists the groups that may have events.
func (n *Node) withHistory(ctx context.Context, m *slot.Map) ([]group.Index, error) {
	emptied, err := n.emptied(ctx, m)
	return slices.Concat([]group.Index{group.Control}, m.Owners(), emptied), err
}
