package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/cluster/freshness"
	"harborlane.example/spliced/internal/cluster/replica/balance"
	"harborlane.example/spliced/internal/cluster/replica/core"
)

const (
	// handOverPatience bounds a clean stop's wait for other machines to take its groups.
	handOverPatience = 3 * time.Second
	// failoverTakes is how long the peers of a machine that falls silent need to reach its heirs.
	failoverTakes = 10 * time.Second
)

// steer keeps this machine's list current. On the adviser, it also evens out the cluster.
func (h *Host) steer() {
	round := time.NewTicker(roundEvery)
	defer round.Stop()
	seen := &attendance{self: h.cfg.Self, replaceAfter: h.cfg.ReplaceAfter, since: map[int]presence{}}
	for due := false; h.storeHearsay() == nil; {
		members, groups := h.Members(), h.Status()
		h.relist(members, groups)
		h.marker.noteCluster(freshness.Cluster{Machines: len(members), Drained: members[h.cfg.Self].Drained}, h.gossip.joined.Load())
		if h.copied && h.gossip.joined.Load() {
			h.copied = false
			h.workers[0].Background(func() error { return errors.Join(h.mark.Clear(), h.noteImprint()) })
		}
		if due {
			h.weigh(members, groups, seen)
		}
		select {
		case <-round.C:
			due = true
		case <-h.gossip.news:
			due = false
		case <-h.stopping:
			return
		}
	}
}

func (h *Host) weigh(members []Member, groups []GroupStatus, seen *attendance) {
	for _, wish := range h.gossip.announcing.due(time.Now()) {
		h.advise(wish)
	}
	standings := seen.take(time.Now(), members, h.working)
	seen.awaitSteadiness(standings, h.mesh.Stalled)
	seen.holdBack(standings, h.Unfit)
	conditions := h.conditions(len(members))
	h.gossip.awaited.Store(int64(seen.turnout.Observe(conditions)))
	if balance.Adviser(standings, conditions) != h.cfg.Self {
		return
	}
	for machine := range conditions {
		conditions[machine].Shaken, conditions[machine].Congested = h.shaken(machine), h.congested.Load()
	}
	for _, wish := range h.Placement().Plan(standings, asIfDone(groups, h.gossip.announcing.wishes(time.Now())), conditions...) {
		if wish.Kind == core.MoveLead && conditions[wish.From].Slow == "" && conditions[wish.From].Open > 0 {
			h.announce(wish)
		} else {
			h.advise(wish)
		}
	}
}

// shaken reports whether a machine has just fallen silent, or is this one and has just started, as all may have.
func (h *Host) shaken(machine int) bool {
	if machine == h.cfg.Self {
		return time.Since(h.gossip.born) < failoverTakes
	}
	return h.Suspect(machine) && h.mesh.Silence(machine) < failoverTakes
}

// Unsettled says what the cluster is still doing or waiting for, as this machine sees it. If it says
// nothing, any one machine can be stopped, and so can all that are drained.
func (h *Host) Unsettled(groups []GroupStatus) string {
	members := h.Members()
	standings, conditions := make([]balance.Standing, len(members)), h.conditions(len(members))
	if h.DateUnknown() {
		return clocksDiffer
	}
	if machine := slices.IndexFunc(conditions, balance.Condition.Full); machine >= 0 {
		return fmt.Sprintf("machine %d is full and refuses peers, with %d of %d connections; add a machine, or raise the limit on open files",
			machine, conditions[machine].Open, conditions[machine].Most)
	}
	for machine, m := range members {
		standings[machine] = balance.Ready
		if replicas := Held(groups, machine); m.Drained && replicas > 0 {
			if h.zonesNeed(machine, groups) {
				return fmt.Sprintf("machine %d cannot finish draining, or one zone would hold a majority of a group; add a machine in its zone", machine)
			}
			return fmt.Sprintf("machine %d is draining, and still holds %d groups", machine, replicas)
		} else if m.Drained {
			standings[machine] = balance.Leaving
		} else if !h.Linked(machine) {
			return fmt.Sprintf("machine %d is not reachable", machine)
		} else if reason := h.Unfit(machine); reason != "" {
			return fmt.Sprintf("machine %d is unfit to lead: %s", machine, reason)
		}
	}
	for machine, m := range members {
		if m.Drained || machine == h.cfg.Self {
			continue
		}
		if !h.joined(machine) {
			return fmt.Sprintf("machine %d has not joined all its groups", machine)
		}
		for _, other := range h.heard(machine).Unlinked {
			if other >= len(members) || !members[other].Drained {
				return fmt.Sprintf("machine %d has no link to machine %d", machine, other)
			}
		}
	}
	switch {
	case slices.ContainsFunc(groups, waits):
		return "some groups are waiting"
	case !h.cfg.clustered():
	case slices.ContainsFunc(groups, func(g GroupStatus) bool { return g.Membership.Moving() }):
		return "some groups are moving"
	case slices.ContainsFunc(groups, func(g GroupStatus) bool { return g.Membership.Sidelined() != core.Nobody }):
		return "a machine is still sidelined"
	case slices.ContainsFunc(groups, func(g GroupStatus) bool { return len(g.Behind) > 0 }):
		return "some replicas are behind"
	case len(h.expectedMoves(standings, groups, conditions)) > 0:
		return "the groups are not spread evenly yet"
	}
	return ""
}

// expectedMoves returns what the adviser can be trusted to wish. One of another release has other rules for the last few leads.
func (h *Host) expectedMoves(standings []balance.Standing, groups []GroupStatus, conditions []balance.Condition) []core.Wish {
	wishes := h.Placement().Plan(standings, groups, conditions...)
	if adviser := balance.Adviser(standings, conditions); adviser >= 0 && !h.Version(adviser).sameProgram(h.Version(h.cfg.Self)) {
		return balance.Coarse(wishes, groups)
	}
	return wishes
}

func waits(g GroupStatus) bool { return g.Reason != "" }

// HandOver gives the lead of the groups to other machines, ahead of a stop, and has any that is silent sidelined. It
// returns when that is done or cannot be, or after a few seconds.
func (h *Host) HandOver(ids []GroupID) {
	if !h.cfg.clustered() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), handOverPatience)
	defer cancel()
	left := slices.Clone(ids)
	err := h.await(ctx, func() bool {
		left = slices.DeleteFunc(left, func(id GroupID) bool {
			var done bool
			return h.worker(id).ask(func(c *core.Core) { done = c.Retire(id) }) && done
		})
		return len(left) == 0
	})
	if err != nil && !h.stopped() {
		h.cfg.Log.Warn("stopping before every group has a new leader", "groups", len(left))
	} else if h.await(ctx, func() bool { return !slices.ContainsFunc(h.Status(), h.couldNotRejoin) }) != nil && !h.stopped() {
		h.cfg.Log.Warn("stopping before a silent machine is sidelined; this one cannot rejoin until that answers")
	}
}

// couldNotRejoin reports whether a restart would leave this machine waiting for a silent one, which the group can still sideline.
func (h *Host) couldNotRejoin(g GroupStatus) bool {
	m := g.Membership
	canSideline := m.Voters.Len() == core.MinReplicas && m.Sidelined() == core.Nobody
	return !waits(g) && m.Has(h.cfg.Self) && canSideline && slices.ContainsFunc(m.Voters.List(), func(machine int) bool {
		return machine != h.cfg.Self && h.Suspect(machine)
	})
}
