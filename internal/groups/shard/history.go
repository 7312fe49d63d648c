package shard

import (
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel"
	"time"
)

// viewChanged logs a channel only when its status is new: its connections come and go too often.
func (s *shard) viewChanged(e *entry) {
	view := e.View()
	if view.Status != e.logged {
		e.logged = view.Status
		s.feed.Add(view)
		if view.Status == op.ChannelForceClosing {
			s.complain(e.remote, "a channel is closing on chain", "channel", e.Alias.String(), "reason", view.CloseReason)
		}
	}
	s.noteLostFunding(e)
	if e.Gone() {
		s.feed.File(e.Books())
		s.repayments.channelEnded(e)
	}
	// A bump changes a request's fee and txid, but not its status.
	for _, v := range e.Splicer.Splices() {
		s.feed.File(&v)
	}
	s.observe(view)
}

// vanished gives a last event to a channel that has had one, and goes without ever being funded.
func (s *shard) vanished(e *entry) {
	if e.Listed() || e.Recovers() || e.logged == "" || e.logged == op.ChannelClosed {
		return
	}
	view := e.View()
	view.Local, view.Remote, e.logged = 0, 0, view.Status
	s.feed.Add(view)
	s.observe(view)
}

// timeline adds the channels that have no final row yet.
func (s *shard) timeline(r *op.ReadTimeline) *op.Timeline {
	t := s.feed.Timeline(r)
	s.htlcSwitch.Payments.Show(&t.Payments)
	for e := range s.table.All() {
		if _, posted := channel.PostedBalance(e.Channel); !posted && e.Listed() && !e.Opening.Unproven() {
			b := e.Books()
			if !e.Closed() { // Its peer's word, or a reorg, has given it more to claim.
				b.ClosedAt = time.Time{}
			}
			t.Changing = append(t.Changing, *b)
		}
	}
	return t
}
