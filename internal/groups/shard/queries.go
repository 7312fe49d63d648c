package shard

import (
	"cmp"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/network/named"
	"harborlane.example/spliced/internal/protocol/breach"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
	"harborlane.example/spliced/internal/protocol/payments"
)

// queries is the service that answers the requests which read many things and change none.
type queries struct {
	*host
	// towerDuty reports whether the watchtower is about to answer.
	towerDuty func() bool
	strangers *strangers
	payments  *payments.Sender
	// doubts says why the balance may be incomplete.
	doubts    func() op.Doubts
	buyerDuty func() string
	// awaited is liquidity.Buyer.Awaited.
	awaited func() ln.Msat
	// totalling holds the calls of GetTotals until the end of the Step, when the wallet has been sent word of every change.
	totalling []*group.Call
}

func (s *queries) start(r *service.Registry) {
	service.OnCall(r, func(_ *op.GetTotals, call *group.Call) { s.totalling = append(s.totalling, call) })
	r.OnStep(service.Finish, s.answerTotals)
	service.Answer(r, s.census)
	service.Answer(r, s.duty)
	service.Answer(r, s.stake)
	service.Answer(r, s.listPeers)
	service.Answer(r, s.listChannels)
	service.Answer(r, s.listSplices)
	service.OnCall(r, s.listRows)
	service.Answer(r, func(r *op.FindPreimages) *op.Preimages { return breach.FindPreimages(s.env, r) })
}

func (s *queries) answerTotals() (wake time.Time) {
	for _, call := range s.totalling {
		call.Reply(s.totals())
	}
	s.totalling = nil
	return wake
}

func (s *queries) totals() *op.Totals {
	totals := &op.Totals{Doubts: s.doubts(), Stale: s.blocks.Stale(), PendingIn: s.awaited().Sat()}
	if !s.Coordinator && format.Has(format.BalanceCuts) {
		totals.Cut.Height = s.blocks.Height()
		totals.Cut.ToControl, totals.Cut.ToShard = s.box.Counts(group.Control)
	}
	totals.Add(new(s.pager.evicted.Totals()))
	for e := range warmed(s.table.From(0)) {
		if e.Listed() {
			totals.Count(e.View())
		}
	}
	return totals
}

// stake looks only at the active channels, since an idle one has no HTLC and a final funding.
func (s *queries) stake(r *op.GetStake) *op.Stake {
	return &op.Stake{AtRisk: slices.ContainsFunc(s.table.Active(), func(e *entry) bool { return channel.MayLose(e.Channel, r.Hash) })}
}

func (s *queries) listRows(r *op.ListRows, call *group.Call) {
	switch {
	case r.Table == op.PeerTable:
		call.Reply(s.peerRows(r))
	case s.feed != nil && (len(r.Slots) > 0 || r.Table == op.PaymentTable):
		call.Reply(s.payments.ShownRows(r, s.storedRows))
	case !s.feed.Call(call):
		call.Reply(errUnsupported(r))
	}
}

func (s *queries) storedRows(r *op.ListRows) *op.Rows {
	if len(r.Slots) > 0 {
		return s.feed.RowsOfSlots(r, s.slots)
	}
	return s.feed.Rows(r)
}

func (s *queries) peerRows(r *op.ListRows) *op.Rows {
	answer := &op.Rows{}
	for p := range s.peersAfter(r.After) {
		answer.More = len(answer.Rows) == r.Limit
		if answer.More {
			break
		}
		answer.Rows = append(answer.Rows, op.Row{Key: p.ID[:], Value: codec.Marshal(&p)})
	}
	return answer
}

func (s *queries) census(*op.GetCensus) *op.Census {
	c := op.NewCensus(s.blocks.Height())
	c.Totals, c.Channels[op.ChannelOpen] = s.pager.evicted.Totals(), s.pager.evicted.Len()
	c.Evicted = s.pager.evicted.Len()
	c.StrangerStake, c.PayeeStake = s.strangers.stakes()
	c.RoutingPeers = publicChannels{s.host}.census()
	for e := range warmed(s.table.From(0)) {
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

func (s *queries) listPeers(*op.ListPeers) *op.Peers {
	return &op.Peers{Peers: slices.Collect(s.peersAfter(nil))}
}

func (r *remote) view(table named.Peers) op.Peer {
	p := op.Peer{ID: r.id, Addrs: r.addrs, Connected: r.link != nil, Routing: table.Routes(r.id), Risk: table[r.id].Risk}
	for _, e := range r.channels {
		if !e.Recovers() && !e.Closed() {
			p.Channels++
		}
	}
	return p
}

func (s *queries) listChannels(r *op.ListChannels) *op.Channels {
	match := func(alias ln.ShortID, id ln.ChannelID, peer ln.NodeID) bool {
		return alias > r.After && cmp.Or(r.Alias, alias) == alias && cmp.Or(r.ID, id) == id && cmp.Or(r.Peer, peer) == peer
	}
	var list []op.Channel
	for e := range s.candidates(r) {
		if r.Limit > 0 && len(list) == r.Limit {
			break
		}
		if e.Listed() && match(e.Alias, e.ID, e.Peer) && (!r.Online || e.Online()) && (!r.Requesting || e.PeerRequest != nil && e.Status() == op.ChannelOpen) {
			if v := e.View(); r.Wants(v) {
				list = append(list, *v)
			}
		}
	}
	if !r.Live && !r.Online && !r.Requesting && !r.Alarmed && !r.OnlyOpen() && (r.Alias == 0 || len(list) == 0) {
		live := len(list)
		for v := range channel.Closed(s.env, max(r.After, r.Alias)) {
			if r.Limit > 0 && len(list)-live == r.Limit || r.Alias != 0 && v.Alias != r.Alias {
				break
			}
			if match(v.Alias, v.ID, v.Peer) {
				list = append(list, *v)
			}
		}
	}
	slices.SortFunc(list, func(a, b op.Channel) int { return cmp.Compare(a.Alias, b.Alias) })
	if r.Limit > 0 {
		list = list[:min(len(list), r.Limit)]
	}
	return &op.Channels{Channels: list}
}

func (s *queries) listSplices(r *op.ListSplices) *op.Splices {
	list := &op.Splices{}
	if !r.ResizedSince.IsZero() {
		list.Resizes = s.feed.Resizes(r.Channel, r.ResizedSince)
	}
	for _, v := range splicing.FinishedSplices(s.env, r.Channel) {
		list.Splices = append(list.Splices, *v)
	}
	for _, e := range s.table.Active() {
		if e.Request != nil && cmp.Or(r.Channel, e.Alias) == e.Alias {
			list.Splices = append(list.Splices, e.Splicer.Splices()...)
		}
	}
	return list
}
