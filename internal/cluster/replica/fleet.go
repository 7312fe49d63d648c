package replica

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/cluster/replica/balance"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/slot"
)

// Fleet sums up a cluster's machines, for the decision to add a group.
type Fleet struct {
	// Machines leaves out those that are drained, and those that neither work nor hold anything.
	Machines int
	// Well says that all of them are working, and that no group is blocked.
	Well bool
	// HasRoom says that one of them could take more work.
	HasRoom bool
}

// Fleet is for a cluster.
func (h *Host) Fleet() Fleet {
	members, groups := h.Members(), h.Status()
	f := Fleet{Well: !slices.ContainsFunc(groups, func(g GroupStatus) bool { return g.Blocked })}
	for machine, c := range h.conditions(len(members)) {
		working := h.working(machine)
		if members[machine].Drained || !working && Held(groups, machine) == 0 {
			continue
		}
		f.Machines++
		f.Well = f.Well && working
		f.HasRoom = f.HasRoom || c.HasRoom() && h.Unfit(machine) == ""
	}
	return f
}

// ChooseFounders returns the machines that a new group should begin on, by the rules that place all others, with its
// first leader in front. pending has those of the groups that have yet to start. It returns nil while too few machines,
// or too few zones, are working.
func (h *Host) ChooseFounders(pending [][]int) []int {
	members, groups := h.Members(), h.Status()
	standings := make([]balance.Standing, len(members))
	for machine, m := range members {
		if !m.Drained && h.working(machine) {
			standings[machine] = balance.Ready
		}
	}
	for _, founders := range pending {
		if len(founders) > 0 {
			groups = append(groups, GroupStatus{Leader: founders[0], Membership: core.Membership{Voters: core.VotersOf(founders...), In: core.Nobody, Out: core.Nobody}})
		}
	}
	voters, ok := h.Placement().Choose(standings, groups)
	if !ok {
		return nil
	}
	leads := map[int]int{}
	for _, g := range groups {
		if !g.Empty {
			leads[g.Leader]++
		}
	}
	founders := voters.List()
	for _, machine := range founders {
		if h.Unfit(machine) != "" || h.Verdict(machine).Handicap > 0 {
			leads[machine] += len(groups)
		}
	}
	slices.SortStableFunc(founders, func(a, b int) int { return cmp.Compare(leads[a], leads[b]) })
	return founders
}

// markEmpty keeps the shards that merges have emptied from counting as a machine's work.
func (h *Host) markEmpty(groups []GroupStatus) {
	d := h.gossip.door.Load()
	if d == nil {
		return
	}
	newest := (*d).Map()
	for _, m := range h.Maps() {
		newest = slot.Newer(newest, m)
	}
	if newest == nil {
		return
	}
	slots := map[group.Index]int{}
	for r, owner := range newest.Ranges() {
		slots[owner] += r.Len()
	}
	for i, g := range groups {
		if g.ID.Index != group.Control {
			groups[i].Slots, groups[i].Empty = slots[g.ID.Index], slots[g.ID.Index] == 0
		}
	}
}
