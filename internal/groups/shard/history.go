package shard

import (
	"bytes"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/op"
)

// report stores an event for the API's stream, and tells the Observer.
func (s *shard) report(event any) {
	s.feed.Add(event)
	s.observe(event)
}

// viewChanged logs a channel only when its status is new: its connections come and go too often.
func (s *shard) viewChanged(e *entry) {
	view := e.View()
	if view.Status != e.logged {
		e.logged = view.Status
		s.feed.Add(view)
	}
	if e.Gone() {
		s.feed.File(e.Books())
		s.channelEnded(e)
	}
	// A bump changes a request's fee and txid, but not its status.
	if e.Request != nil {
		s.feed.File(e.Splice())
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

// list answers the requests that read many things and change none. It returns false for any other.
func (s *shard) list(call *group.Call) bool {
	switch r := call.Request.(type) {
	case *op.GetTotals:
		totals := &op.Totals{Doubts: s.doubts(), Stale: s.blocks.Stale()}
		for e := range s.table.All() {
			if e.Listed() {
				totals.Count(e.View())
			}
		}
		call.Reply(totals)
		return true
	case *op.GetCensus:
		call.Reply(s.census())
		return true
	case *op.GetBooks:
		if s.feed != nil {
			call.Reply(s.books())
			return true
		}
	case *op.ListRows:
		if r.Table == op.PeerTable {
			call.Reply(s.peerRows(r))
			return true
		}
	}
	return s.feed.Call(call)
}

func (s *shard) books() *op.ShardBooks {
	books := &op.ShardBooks{Forwards: s.feed.Forwards(), Height: s.blocks.Height()}
	for e := range s.table.All() {
		if e.Listed() {
			books.Channels = append(books.Channels, *e.Books())
		}
	}
	return books
}

func (s *shard) peerRows(r *op.ListRows) *op.Rows {
	answer := &op.Rows{}
	for _, id := range s.peerIDs() {
		if bytes.Compare(id[:], r.After) <= 0 {
			continue
		}
		answer.More = len(answer.Rows) == r.Limit
		if answer.More {
			break
		}
		answer.Rows = append(answer.Rows, op.Row{Key: id[:], Value: codec.Marshal(new(s.peers[id].view()))})
	}
	return answer
}

func (s *shard) census() *op.Census {
	c := op.NewCensus(s.blocks.Height())
	for e := range s.table.All() {
		if e.Listed() {
			c.Count(e.View())
		}
	}
	for _, r := range s.peers {
		if r.link != nil {
			c.ConnectedPeers++
		}
	}
	return c
}
