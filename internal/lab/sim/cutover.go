package sim

import (
	"cmp"
	"math"
	"time"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
)

// offersFixedKeysFrom is when a node is upgraded to fixed keys. Half of the peers are, in the course of the storm, so that
// their open channels move amid faults, and their old disks are from before the move.
func (n *node) offersFixedKeysFrom() time.Duration {
	id := n.ring.NodeID()
	switch {
	case n == n.hub || n.corner.refunds:
		return 0
	case n.corner.lostCloses:
		return cmp.Or(n.upgradedAt, math.MaxInt64)
	case id[2]%2 == 0:
		return 0
	}
	return stormLength * time.Duration(id[3]) / 256
}

// offersFixedKeys is false for a downgraded thief, whose own node must not see the claim window that they need.
func (c *conn) offersFixedKeys() bool {
	a, b := c.ends[0], c.ends[1]
	return !a.downgraded && !b.downgraded && c.since >= max(a.offersFixedKeysFrom(), b.offersFixedKeysFrom())
}

// offersTowerKeysFrom is the same for the tower's key. A quarter of the peers get it late, before or after fixed keys.
func (n *node) offersTowerKeysFrom() time.Duration {
	if id := n.ring.NodeID(); n != n.hub && id[4]%4 == 0 {
		return stormLength * time.Duration(id[5]) / 256
	}
	return 0
}

func (c *conn) offersTowerKeys() bool {
	return c.since >= max(c.ends[0].offersTowerKeysFrom(), c.ends[1].offersTowerKeysFrom())
}

// announcements has what an end has given as the point of each of its commitments.
type announcements map[uint64]curve.Point

// checkPoint judges the point that a revoke_and_ack gives for the commitment with that number.
func (k *link) checkPoint(e *end, number uint64, point curve.Point) {
	if !k.sound() || !k.other.sound() {
		return
	}
	if e.points == nil {
		e.points = announcements{}
	}
	first, repeated := e.points[number]
	before, follows := e.points[number-1]
	e.points[number] = point
	init, scheme, was := k.Init(), bolt3.SchemeOf(point), bolt3.SchemeOf(before)
	fixed := scheme.Fixed()
	switch {
	case repeated && first != point:
		k.fail("%v has announced two points for commitment %d", e, number)
	case fixed && (!init.Has(lnwire.FixedKeys) || !init.Has(lnwire.ClaimWindow)):
		k.fail("%v sends a revocation hash to a peer that has not agreed to them", e)
	case scheme == bolt3.TowerKeys && (!init.Has(lnwire.TowerKeys) || init.Coordinator):
		k.fail("%v adds a tower's branch for a peer that has no use for one", e)
	case follows && scheme < was:
		k.fail("%v goes back to an earlier scheme at commitment %d", e, number)
	case follows && !was.Fixed() && fixed:
		k.count("moves to fixed keys")
	case follows && was < scheme:
		k.count("moves on to a tower's key")
	}
}
