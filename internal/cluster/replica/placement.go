package replica

import (
	"context"
	"errors"
	"maps"
	"regexp"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/cluster/replica/balance"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/op"
)

var zoneName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// CheckZone takes the name by which the caller knows the value. An empty zone is none.
func CheckZone(field, zone string) error {
	if zone != "" && !zoneName.MatchString(zone) {
		return op.BadField(field, "must be up to 63 letters, digits, dots, hyphens and underscores, and begin with a letter or digit")
	}
	return nil
}

// Placement returns how many replicas each group should have, and the machines' zones.
func (h *Host) Placement() balance.Placement {
	r := h.roster()
	return r.placement(len(h.members(r)))
}

// zonesNeed is for a count of replicas that 0.4.0 accepted, or that later zones cannot hold.
func (h *Host) zonesNeed(machine int, groups []GroupStatus) bool {
	r := h.roster()
	machines := len(h.members(r))
	return r.placement(machines).Needs(machine, groups, machines, r.drained)
}

// placement has no zones while all the active machines are in one, since there is then nothing to spread over.
func (r roster) placement(machines int) balance.Placement {
	p := balance.Placement{Replicas: r[0].Replicas}
	zones, active := make([]string, machines), map[string]bool{}
	for machine := range zones {
		zones[machine] = r[machine].Zone
		if !r[machine].Drained {
			active[zones[machine]] = true
		}
	}
	if len(active) > 1 {
		p.Zones = zones
	}
	return p
}

// arrangement asks the registry for another placement. The caller has a roster, and knows of so many Machines.
type arrangement struct {
	// Replicas is zero if it is to stay as it is.
	Replicas int            `cbor:"1,keyasint,omitzero"`
	Zones    map[int]string `cbor:"2,keyasint,omitzero"`
	Machines int            `cbor:"3,keyasint"`
	Known    roster         `cbor:"4,keyasint"`
}

// SetReplicas has every group grow or shrink to so many replicas. It does not wait for that.
func (h *Host) SetReplicas(ctx context.Context, replicas int) error {
	if replicas < core.MinReplicas || replicas > core.MaxReplicas {
		return op.BadField("replicas", "must be from %d to %d", core.MinReplicas, core.MaxReplicas)
	}
	return h.arrange(ctx, &arrangement{Replicas: replicas})
}

// SetZones puts machines in zones, by their numbers. It does not wait for the replicas to move.
func (h *Host) SetZones(ctx context.Context, zones map[int]string) error {
	machines := len(h.Members())
	for _, machine := range slices.Sorted(maps.Keys(zones)) {
		if machine < 0 || machine >= machines {
			return errNoSuchMachine()
		}
		if err := CheckZone("zone", zones[machine]); err != nil {
			return err
		}
	}
	return h.arrange(ctx, &arrangement{Zones: zones})
}

func (h *Host) arrange(ctx context.Context, a *arrangement) error {
	if !h.cfg.clustered() {
		return errAlone()
	}
	a.Known = h.roster()
	a.Machines = len(h.members(a.Known))
	brief, cancel := context.WithTimeout(ctx, claimPatience)
	defer cancel()
	_, given, err := granted(h.Call(brief, registryGroup, a))
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return op.Errorf(op.Unavailable, "the control group's leader has not answered, so the change may or may not take effect; repeat it")
	} else if err != nil {
		return err
	}
	if err := h.amend(func(roster) (roster, error) { return given, nil }); err != nil {
		return err
	}
	return h.spread(ctx, given)
}

// apply returns the listings with the caller's added, and a new revision of all that it sets.
func (a *arrangement) apply(given roster) (roster, *op.Error) {
	all := given.merge(a.Known)
	for machine, zone := range a.Zones {
		l := all[machine]
		l.Zone, l.ZoneRevision = zone, l.ZoneRevision+1
		all[machine] = l
	}
	if a.Replicas == 0 {
		return all, nil
	}
	if active := all.active(a.Machines); active < a.Replicas {
		return nil, op.BadField("replicas", "is more than the %d machines that are not drained; add some first", active)
	}
	machines := all.count(a.Machines)
	fits := func() bool { return all.placement(machines).Capacity(machines, all.drained) > 0 }
	fitted := fits()
	l := all[0]
	l.Replicas, l.ReplicasRevision = a.Replicas, l.ReplicasRevision+1
	all[0] = l
	if fitted && !fits() { // The groups would keep their size, and a drain would be judged by the smaller one.
		return nil, op.BadField("replicas", "would give one zone a majority of each group; add a machine in another zone first")
	}
	return all, nil
}

func (r registry) answerArrangement(a *arrangement) any {
	given, refusal := a.apply(r.given())
	if refusal != nil {
		return refusal
	}
	r.env.Put(registryKey, codec.Marshal(given))
	return &grant{Given: given}
}

// settings returns the placement that this machine was made with, as listings that any later change overrules.
func (c *Config) settings() roster {
	r := roster{}
	for machine, zone := range c.Zones {
		if zone != "" {
			r[machine] = listing{Zone: zone}
		}
	}
	if c.Replicas > core.MinReplicas {
		r = r.merge(roster{0: {Replicas: c.Replicas}})
	}
	return r
}
