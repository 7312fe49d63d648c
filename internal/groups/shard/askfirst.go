package shard

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

// An HTLC can be failed only after two commitments, and that is most of what a refused payment costs. So a payer that has met a
// full channel, or the end of its share of a limit, is told to ask before each payment, as in a deep overload. It is then
// refused before it has sent anything.

// fullRetryAfter is what such a payer is told to wait.
const fullRetryAfter = 500 * time.Millisecond

// askFirst takes the incoming channel of a forward that the switch has shed.
func (s *admitter) askFirst(alias ln.ShortID) { s.tellToAsk(s.table.Get(alias).remote) }

func (s *admitter) tellToAsk(r *remote) {
	// Another hub would not ask before its forwards.
	if s.Coordinator && r.conn != nil && r.asks() && !r.conn.Init.Coordinator && !r.payer.asksFirst {
		r.payer.asksFirst = true
		r.conn.Send(&lnwire.Overload{Active: true})
	}
}

// nextIsFull reports whether to refuse a request for the channel that it names. The payer stops asking once no channel is full,
// and it is well within its share.
func (s *admitter) nextIsFull(r *remote, m *lnwire.AdmissionRequest) bool {
	if r.payer.asksFirst && !s.htlcSwitch.Shedding() && (s.status.Asking || r.payer.active < s.status.PerPeer/2) {
		r.payer.asksFirst = false
		r.conn.Send(&lnwire.Overload{Active: s.status.Asking})
	}
	return r.payer.asksFirst && s.htlcSwitch.Sheds(m.Next.Channel, m.Next.Amount)
}
