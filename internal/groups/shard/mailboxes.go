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
	conn := a.Conn(id)
	conn.Out = append(conn.Out, m)
	a.Flush(id)
}
