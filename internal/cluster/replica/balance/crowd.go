package balance

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

// A slow machine serves its peers late, but a full one serves some not at all. Phones that wait for those stay connected, so
// it stays full. Descriptors therefore come before speed. See journal/the-collapse-at-full-size.md.
const (
	// A machine is tight from tightShare of its limit. The rest is for the phones that stay longer in a failover, and the callers at its door.
	tightShare = 0.8
	// A machine whose events wait for swampedWait keeps each payment for seconds.
	swampedWait = 250 * time.Millisecond
)

// Crowd is a machine's connections, and the most that it can have. The zero Crowd has no limit.
type Crowd struct {
	Open int `cbor:"1,keyasint"`
	Most int `cbor:"2,keyasint"`
}

// Full allows for the few places that peers have just left.
func (c Crowd) Full() bool { return c.Most > 0 && c.Open >= c.Most-c.Most/100 }

func (c Crowd) tight() bool { return c.Most > 0 && float64(c.Open) >= tightShare*float64(c.Most) }

func (c Condition) swamped() bool { return c.Wait >= swampedWait }

// countPeers counts those who have yet to follow their shard, or to come back, as if they had. Only the
// connections that a machine really has make it full, since a handover would cut those off.
func (p *planner) countPeers(conditions []Condition) {
	var peers, awaited, slots int
	for i, c := range conditions {
		peers, awaited, slots = peers+c.Open, max(awaited, c.Awaited), slots+p.machines[i].slots
	}
	p.perSlot = float64(peers+awaited) / float64(max(slots, 1))
	for i, c := range conditions {
		m := &p.machines[i]
		m.Condition, m.expected = c, max(c.Open, p.peers(m.slots))
	}
}

func (p *planner) peers(slots int) int { return int(p.perSlot * float64(slots)) }

// crowdWith returns the connections that a machine would have if it led another group. A full machine's shards have more peers than
// have got in, so they count for at least those, or two machines would pass a shard to and fro.
func (p *planner) crowdWith(m machine, g core.Status) Crowd {
	open := m.expected + p.peers(slots(g))
	if from := p.machines[g.Leader]; from.Full() && from.slots > 0 {
		open = max(open, from.Open*(m.slots+slots(g))/from.slots)
	}
	return Crowd{open, m.Most}
}

// shortHanded reports whether a machine is away, or has yet to catch up.
func (p *planner) shortHanded() bool {
	return slices.ContainsFunc(p.machines, func(m machine) bool {
		return m.Standing == Absent || m.Standing == Lost || m.catchingUp && m.Slow == ""
	})
}
