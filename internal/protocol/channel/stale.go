package channel

import (
	"cmp"
	"errors"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// freezeIfRolledBack follows the loading of a channel. One from a stale disk never signs again, even if its peer
// says that nothing has changed: the peer may hold a later revocation, or a close that the lost state signed.
func (c *Channel) freezeIfRolledBack() {
	switch {
	case !c.Guard.RolledBack() || !c.offChain():
	case c.Closing.Signed():
		c.freeze()
	default:
		c.failIfFunded("the node was restored from a stale backup: waiting for the peer to close")
	}
}

// greeting is a connection on which a closing channel has yet to speak.
type greeting struct {
	conn *Conn
	// heard says that the peer's channel_reestablish has come, and differs that its numbers do not fit ours.
	heard, differs bool
	// forLostState says that they fit a later state of ours. lnd would take our real ones for a lost revocation, and never close.
	forLostState bool
	// points, offers and signed are from our backup with the peer.
	points *[2]curve.Point
	offers []onchain.PeerReport
	signed *onchain.SignedCommitment
}

func (g *greeting) hear(err error) {
	g.heard, g.differs, g.forLostState = true, err != nil, errors.Is(err, errUnsigned)
}

// awaitsRecovery reports whether the peer is left alone until the operator orders the recovery. Where no HTLC has a
// deadline, the operator chooses when all those closes are paid for.
func (r *resolver) awaitsRecovery() bool {
	c := r.c
	return c.env.Trust.Halted && c.Guard.Withholds() && !c.greeting.differs && !r.monitor.Behind() && len(r.frozen.HTLCs) == 0
}

// greet asks the peer to close too, once on each connection. Our numbers go first, so that a peer with an old disk
// learns that before our error tempts it to publish.
func (r *resolver) greet() {
	c, conn := r.c, r.c.greeting.conn
	if conn == nil || r.awaitsRecovery() {
		return
	}
	// Core Lightning hangs up on any word about a channel that it knows to be closing, so it must speak first.
	if base.Foreign(conn.Init) && !c.greeting.heard {
		r.askForPoint(conn)
		return
	}
	c.greeting.conn = nil
	if c.Recovers() {
		return
	}
	numbers, failure := c.numbers(), &lnwire.Error{On: c.on(), Data: []byte(cmp.Or(c.Closing.Reason, "the channel is closed"))}
	switch p := &r.Progress; {
	case !c.Closing.Forced || p.Final && p.Kind != onchain.Lost:
		if r.monitor.Behind() && c.env.LostForwards != nil && !base.Foreign(conn.Init) {
			conn.Out = append(conn.Out, numbers) // for the preimages of what we have paid it since
		}
	case !c.onlyPeerCanClose():
		conn.Out = append(conn.Out, numbers, failure)
	case !base.Foreign(conn.Init): // If it has just started, and our numbers agree, it would leave the close to us.
		conn.Out = append(append(conn.Out, numbers, failure), Disown(c.env, numbers)...)
	case c.Guard.RolledBack() && (!c.greeting.differs || c.greeting.forLostState):
		conn.Out = append(append(conn.Out, Disown(c.env, numbers)...), failure)
	default:
		conn.Out = append(conn.Out, numbers, failure)
	}
}

// askForPoint speaks first to lnd, which repeats the numbers of a closed channel only in answer to ours. A peer that
// splices is not lnd. One that hangs up all the same is left alone until the next block.
func (r *resolver) askForPoint(conn *Conn) {
	c := r.c
	if r.askedAt != c.env.Tip && !conn.Init.Has(lnwire.Splice) && !c.Recovers() && r.monitor.LacksPoint() {
		r.askedAt = c.env.Tip
		conn.Out = append(conn.Out, c.numbers())
	}
}

// StaleBalance returns our share of a Stale channel as the disk has it, until its close is mined.
func StaleBalance(c *Channel) (balance ln.Sat, stale bool) {
	unmined := !c.spent() || c.Untraced()
	if c.Guard.Freshness() != recovery.Stale || !unmined || !c.Listed() || c.Recovers() || c.Closed() {
		return 0, false
	}
	return c.commits.Paid().Ours.Sat(), true
}

// PeerPoints returns the per-commitment points of the oldest commitment that the peer may publish, and of the one after it.
func PeerPoints(c *Channel) [2]curve.Point {
	return [2]curve.Point{c.commits.RemotePoint(), c.commits.NextRemotePoint()}
}

// AwaitsRevocation reports whether the peer holds a commitment with the second of those too.
func AwaitsRevocation(c *Channel) bool { return c.commits.AwaitsRevocation() }

// RecallPoints takes the PeerPoints of a state that may be later than ours.
func RecallPoints(c *Channel, points [2]curve.Point) {
	c.greeting.points = &points
}
