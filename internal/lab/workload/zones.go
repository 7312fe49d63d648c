package workload

import "time"

// Hub describes how the hub is laid out. The zero Hub leaves that to the product's defaults and the run's options.
type Hub struct {
	Replicas int
	// Zones has PerZone machines each. ZoneRTT is the round trip between any two.
	Zones, PerZone int
	ZoneRTT        time.Duration
}

// Machines is how many the zones have, or zero if there are none.
func (h Hub) Machines() int { return h.Zones * h.PerZone }

// ZoneOf returns the machines in one machine's zone, which are neighbours by number.
func (h Hub) ZoneOf(machine int) (machines []int) {
	for i := range h.PerZone {
		machines = append(machines, machine-machine%h.PerZone+i)
	}
	return machines
}

func parseHub(t *table) Hub {
	h := Hub{
		Replicas: t.integer("replicas", 0, bounds{3, 6}),
		Zones:    t.integer("zones", 0, bounds{3, 16}),
		PerZone:  t.integer("machines_per_zone", 0, bounds{1, 16}),
		ZoneRTT:  t.millis("zone_rtt_ms", 0),
	}
	if h.Machines() == 0 && h != (Hub{Replicas: h.Replicas}) {
		t.fail("zones", "and machines_per_zone are both needed for a hub in zones")
	}
	return h
}
