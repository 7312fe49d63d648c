package shard

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/liquidity"
	"harborlane.example/spliced/internal/groups/shard/mailbox"
	"harborlane.example/spliced/internal/groups/shard/service"
)

var errMailboxMoved = op.Errorf(op.Unavailable, "another machine is taking over the wallet's shard")

// startMailbox has messages wait for a sleeping peer as long as payments do.
func (s *shard) startMailbox(r *service.Registry) {
	s.mailbox = mailbox.New(addressees{&s.market}, max(s.HoldFor, leastHold))
	r.OnStep(service.Prepare, func() (due time.Time) {
		s.mailbox.Tick(s.shared.Now)
		return due
	})
	r.OnStep(service.Review, s.mailbox.Due)
	r.OnRelease(func() { s.mailbox.Drop(func(peer ln.NodeID) bool { return !s.owns(peer) }, errMailboxMoved) })
}

// addressees is the shard as its mailbox sees it.
type addressees struct{ *market }

// Reach implements mailbox.Peers.
func (a addressees) Reach(id ln.NodeID) (conn any, absent bool) {
	presence := a.Probe(id)
	if presence == liquidity.Running {
		return a.Conn(id), false
	}
	return nil, presence == liquidity.Absent
}

// Send implements mailbox.Peers.
func (a addressees) Send(id ln.NodeID, m lnwire.Message) {
	if onion, ok := m.(*lnwire.OnionMessage); ok && !a.peers[id].admitsOnion(onion, a.shared.Now) {
		return
	}
	conn := a.Conn(id)
	conn.Out = append(conn.Out, m)
	a.Flush(id)
}

// A wallet reads ten onion messages of the usual size a second, after a burst of a hundred, and drops the rest.
const (
	onionByteTime = time.Second / (10 * lnwire.OnionSize)
	onionBurst    = 10 * time.Second
)

// admitsOnion keeps strangers who know a wallet's offer from filling its link, and holding up its payments.
func (r *remote) admitsOnion(m *lnwire.OnionMessage, now time.Time) bool {
	owed := min(max(0, r.onionsPaidUntil.Sub(now)), onionBurst) + time.Duration(max(len(m.Packet), lnwire.OnionSize))*onionByteTime
	if owed > onionBurst {
		r.onionsPaidUntil = now.Add(min(r.onionsPaidUntil.Sub(now), onionBurst)) // The clock may have been set back.
		return false
	}
	r.onionsPaidUntil = now.Add(owed)
	return true
}
