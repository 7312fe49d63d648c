package replica

import (
	"context"
	"slices"
	"time"

	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/replica/core"
)

// Member is a machine that the node has, or has had. Its number is never used again.
type Member struct {
	// Mesh is where the other machines reach it. Peer is where its peers do, if it was added later.
	Mesh, Peer string
	// Drained says that it is to hold nothing. Its seats may still be on their way.
	Drained bool
}

// Members lists the machines by number.
func (h *Host) Members() []Member { return h.members(h.roster()) }

// members lets this machine's settings overrule the roster, so that an address can be changed
// while no group has a leader.
func (h *Host) members(r roster) []Member {
	count := max(1, len(h.cfg.Machines))
	for machine := range r {
		count = max(count, machine+1)
	}
	all := make([]Member, count)
	for machine := range all {
		l := r[machine]
		if all[machine] = (Member{l.Mesh, l.Peer, l.Drained}); machine < len(h.cfg.Machines) {
			all[machine].Mesh = h.cfg.Machines[machine]
		}
	}
	return all
}

// Seats counts the groups that a machine holds, or is copying.
func Seats(groups []GroupStatus, machine int) (seats int) {
	for _, g := range groups {
		if g.Crew.Has(machine) {
			seats++
		}
	}
	return seats
}

func errAlone() error {
	return op.Errorf(op.Unsupported, "this node was made with one machine, and cannot have more or fewer")
}

// AddMember gives a number to a new machine, which takes its share once it runs with that number and
// an empty directory. If one that is not drained has that mesh address already, it returns that one's.
func (h *Host) AddMember(ctx context.Context, mesh, peer string) (machine int, err error) {
	if !h.cfg.clustered() {
		return 0, errAlone()
	}
	var entry listing
	err = h.amend(func(r roster) (roster, error) {
		all := h.members(r)
		machine = slices.IndexFunc(all, func(m Member) bool { return m.Mesh == mesh && !m.Drained })
		switch {
		case machine >= 0:
			entry = r[machine]
			return nil, nil
		case len(all) == MaxMachines:
			return nil, op.Errorf(op.Unsupported, "the node has used all its %d machine numbers", MaxMachines)
		case !h.majority(all, h.Linked):
			return nil, op.Errorf(op.Busy, "a machine can be added only while most of the others are reachable")
		}
		machine, entry = len(all), listing{Mesh: mesh, Peer: peer}
		return roster{machine: entry}, nil
	})
	if err != nil || entry.Confirmed || entry.Mesh == "" {
		return machine, err
	}
	// The second round keeps an addition that a cut-off machine began from taking the number later.
	for _, entry.Confirmed = range []bool{false, true} {
		if err := h.publish(ctx, roster{machine: entry}, true); err != nil {
			return 0, err
		}
		if h.roster()[machine].Mesh != entry.Mesh {
			return 0, op.Errorf(op.Busy, "another machine was added at the same moment; try again")
		}
	}
	return machine, nil
}

// DrainMember has all of a machine's seats moved to others, for good. The machine may be dead.
func (h *Host) DrainMember(ctx context.Context, machine int) error {
	if !h.cfg.clustered() {
		return errAlone()
	}
	drained := roster{machine: {Drained: true}}
	err := h.amend(func(r roster) (roster, error) {
		all := h.members(r)
		if machine < 0 || machine >= len(all) {
			return nil, &op.Error{Code: op.NotFound, Field: "machine", Message: "this node has no machine with that number"}
		}
		all[machine].Drained = true
		if left := len(slices.DeleteFunc(all, func(m Member) bool { return m.Drained })); left < core.Replicas {
			return nil, op.BadField("machine", "would leave %d machines, and each group needs %d; add one first", left, core.Replicas)
		}
		return drained, nil
	})
	if err != nil {
		return err
	}
	return h.publish(ctx, drained, false)
}

// publish waits until all the machines that can be reached have stored a change.
func (h *Host) publish(ctx context.Context, change roster, needsMajority bool) error {
	if err := h.amend(func(roster) (roster, error) { return change, nil }); err != nil {
		return err
	}
	stored := func(machine int) bool { return machine == h.cfg.Self || h.heard(machine).roster.knows(change) }
	return h.await(ctx, func() bool {
		all := h.Members()
		for machine := range all {
			if h.Linked(machine) && !stored(machine) {
				return false
			}
		}
		return !needsMajority || h.majority(all, stored)
	})
}

// majority counts the machines that are not drained, and leaves out added ones that it has never heard.
func (h *Host) majority(all []Member, agrees func(machine int) bool) bool {
	lead := 0
	for machine, m := range all {
		switch {
		case m.Drained:
		case agrees(machine):
			lead++
		case machine < h.Machines() || !h.heard(machine).at.IsZero():
			lead--
		}
	}
	return lead > 0
}

// await polls, for the rare waits on other machines.
func (h *Host) await(ctx context.Context, done func() bool) error {
	for !done() {
		select {
		case <-time.After(10 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		case <-h.stopping:
			return errStopped()
		}
	}
	return nil
}
