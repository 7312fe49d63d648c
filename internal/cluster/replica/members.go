package replica

import (
	"context"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/op"
)

// Member is a machine that the node has, or has had. Its number is never used again.
type Member struct {
	// Mesh is where the other machines reach it. Peer is where its peers do, if it was added later.
	Mesh, Peer string
	// Drained says that it is to hold nothing. Its replicas may still be on their way.
	Drained bool
	// Zone names the machines that may fail together with it. It may be empty.
	Zone     string
	HandOver HandOver
}

// Needed is true of a drained machine too, for as long as a group cannot do without it.
func (m Member) Needed(replicas int) bool { return !m.Drained || replicas > 0 }

// Members lists the machines by number.
func (h *Host) Members() []Member { return h.members(h.roster()) }

// members lets this machine's settings overrule the roster, so that an address can be changed
// while no group has a leader.
func (h *Host) members(r roster) []Member {
	all := make([]Member, r.count(max(1, len(h.cfg.Machines))))
	for machine := range all {
		l := r[machine]
		all[machine] = Member{Mesh: l.Mesh, Peer: l.Peer, Drained: l.Drained, Zone: l.Zone, HandOver: l.HandOver}
		if machine < len(h.cfg.Machines) {
			all[machine].Mesh = h.cfg.Machines[machine]
		}
	}
	return all
}

// Held counts the groups that a machine holds, or is copying.
func Held(groups []GroupStatus, machine int) (replicas int) {
	for _, g := range groups {
		if g.Membership.Has(machine) {
			replicas++
		}
	}
	return replicas
}

func errAlone() error {
	return op.Errorf(op.Unsupported, "this node has one machine; if it is a hub, spliced cluster add on that machine makes it a cluster at its next start")
}

// AddMember gives a number to a new machine, which takes its share once it runs with that number and
// an empty directory. If one that is still needed has that mesh address, it returns that one's.
func (h *Host) AddMember(ctx context.Context, mesh, peer, zone string) (machine int, err error) {
	if !h.cfg.clustered() {
		return 0, errAlone()
	}
	if err := CheckZone("zone", zone); err != nil {
		return 0, err
	}
	all, groups := h.Members(), h.Status()
	for machine, m := range all {
		if m.Mesh == mesh && m.Needed(Held(groups, machine)) {
			return machine, m.checkZone(machine, zone)
		}
	}
	if zone == "" && slices.ContainsFunc(all, func(m Member) bool { return m.Zone != "" && !m.Drained }) {
		return 0, op.BadField("zone", "is required, since this node's machines have zones")
	}
	// The control group gives the number. It can outlast a zone that had most of the machines.
	if h.lead(all, groups) <= 0 && !h.reachesRegistry() {
		return 0, op.Errorf(op.Busy, "a machine can be added only while most of the others, or the control group's leader, are reachable")
	}
	machine, given, err := h.claimNumber(ctx, &claim{Mesh: mesh, Peer: peer, Zone: zone, From: len(all)})
	if err != nil {
		return 0, err
	}
	// All the listings, since an earlier caller may have died before it passed its own on.
	if err := h.amend(func(roster) (roster, error) { return given, nil }); err != nil {
		return 0, err
	}
	if listed := given[machine].Peer; listed != peer {
		return 0, op.Errorf(op.Conflict, "machine %d is listed at %s and %s; give both, or neither", machine, mesh, listed)
	}
	if err := h.members(given)[machine].checkZone(machine, zone); err != nil {
		return 0, err
	}
	return machine, h.spread(ctx, given)
}

// checkZone is for a machine that is added again, where no zone means the one that it has.
func (m Member) checkZone(machine int, zone string) error {
	if zone != "" && zone != m.Zone {
		return op.Errorf(op.Conflict, "machine %d has these addresses and the zone %q; change that with spliced cluster zone", machine, m.Zone)
	}
	return nil
}

func errNoSuchMachine() error {
	return &op.Error{Code: op.NotFound, Field: "machine", Message: "this node has no machine with that number"}
}

// DrainMember has all of a machine's replicas moved to others, for good. The machine may be dead.
func (h *Host) DrainMember(ctx context.Context, machine int) error {
	if !h.cfg.clustered() {
		return errAlone()
	}
	known := h.roster()
	request := &drain{Machine: machine, Machines: len(h.members(known)), Known: known}
	if machine < 0 || machine >= request.Machines {
		return errNoSuchMachine()
	}
	drained, refusal := request.apply(nil)
	if refusal != nil {
		return refusal
	}
	if !known[machine].Drained {
		if h.zonesNeed(machine, h.Status()) {
			return errNeededByZones()
		}
		agreed, err := h.claimDrain(ctx, request)
		if err != nil {
			return err
		}
		drained = drained.merge(agreed)
	}
	if err := h.amend(func(roster) (roster, error) { return drained, nil }); err != nil {
		return err
	}
	return h.spread(ctx, drained)
}

// NoteHandOver stores a drained machine's stage, and passes it on. It does nothing in a format that has none.
func (h *Host) NoteHandOver(machine int, stage HandOver) error {
	if !format.Has(format.HandOvers) {
		return nil
	}
	return h.amend(func(roster) (roster, error) { return roster{machine: {HandOver: stage}}, nil })
}

// spare reports whether a machine is out of reach while most others, and enough for a group, are within it. However
// many such are drained at once, those remain.
func (h *Host) spare(machine int) bool {
	all, reached := h.Members(), 0
	for other, m := range all {
		if !m.Drained && h.reaches(other) {
			reached++
		}
	}
	return !h.reaches(machine) && reached >= h.Placement().Wanted() && h.lead(all, h.Status()) > 0
}

// spread waits until all the machines that are working have stored some listings.
func (h *Host) spread(ctx context.Context, change roster) error {
	return h.await(ctx, func() bool {
		for other := range h.Members() {
			if other != h.cfg.Self && h.working(other) && !h.heard(other).Roster.knows(change) {
				return false
			}
		}
		return true
	})
}

// lead is how many more of the needed machines this one reaches than it does not. It leaves out added ones that it has never heard.
func (h *Host) lead(all []Member, groups []GroupStatus) (lead int) {
	for machine, m := range all {
		switch {
		case !m.Needed(Held(groups, machine)):
		case h.reaches(machine):
			lead++
		case !m.Drained && (machine < h.Machines() || !h.heard(machine).at.IsZero()):
			lead--
		}
	}
	return lead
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
