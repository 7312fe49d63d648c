package shard

import (
	"iter"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
)

// support is the service that answers an operator's questions: where a payment is, and where money lies idle.
type support struct {
	*host
	parking *parking
	// ordered is liquidity.Seller.Held.
	ordered func(*op.ListHTLCs) iter.Seq[op.HTLC]
}

func (s *support) start(r *service.Registry) {
	service.Answer(r, s.listHTLCs)
	service.Answer(r, s.capital)
}

func (s *support) listHTLCs(r *op.ListHTLCs) *op.HTLCs {
	list := &op.HTLCs{}
	for h := range s.htlcs(r) {
		list.Incomplete = len(list.HTLCs) == op.MaxListedHTLCs
		if list.Incomplete {
			break
		}
		list.HTLCs = append(list.HTLCs, h)
	}
	return list
}

// htlcs looks only at the active channels, since an idle one has no HTLC.
func (s *support) htlcs(r *op.ListHTLCs) iter.Seq[op.HTLC] {
	return func(yield func(op.HTLC) bool) {
		for _, e := range s.table.Active() {
			for h := range e.ViewHTLCs(r) {
				if h.Since.IsZero() {
					h.Since, h.Older = s.started, true
				}
				if !yield(h) {
					return
				}
			}
		}
		for _, p := range s.parking.all() {
			if o := &p.offer; p.remote != nil && r.Wants(o.Channel, o.Hash) && !yield(op.HTLC{
				Hash: o.Hash, Channel: o.Channel, Peer: p.remote.id, Online: p.remote.link != nil, Amount: o.Amount, Expiry: o.Expiry, Status: op.HTLCHeld,
			}) {
				return
			}
		}
		s.ordered(r)(yield)
	}
}

func (s *support) capital(r *op.GetCapital) *op.Capital {
	c, idle := &op.Capital{}, &op.ListChannels{IdleSince: r.IdleSince}
	count := func(lastUsed op.UnixTime, local ln.Msat) {
		c.Open.Add(op.Holding{Channels: 1, Local: local})
		if idle.Admits(lastUsed, local) {
			c.Dormant.Add(op.Holding{Channels: 1, Local: local})
		}
	}
	for stub := range s.pager.evicted.All {
		count(stub.Idleness.LastUsed, stub.Local)
	}
	for e := range warmed(s.table.From(0)) {
		if e.Listed() && e.Status() == op.ChannelOpen {
			v := e.View()
			count(v.Activity.LastUsed, v.Local)
		}
	}
	return c
}
