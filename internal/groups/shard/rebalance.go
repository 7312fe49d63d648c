package shard

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
)

const (
	// A balance that is off its target by more than driftPercent, for driftBlocks in a row, is brought back to it.
	driftPercent, driftBlocks = 60, 6
	// rebalanceEvery bounds what a peer can make us spend on fees by sending money to and fro.
	rebalanceEvery = 24 * time.Hour
)

// drift is stored for each peer that is rebalanced.
type drift struct {
	// Since is the height from which our balance has been too low or too high, or zero.
	Since int32 `cbor:"1,keyasint,omitzero"`
	Low   bool  `cbor:"2,keyasint,omitzero"`
	// Channel and Key name the last splice that was asked for, at the time Asked.
	Channel ln.ShortID `cbor:"3,keyasint,omitzero"`
	Key     string     `cbor:"4,keyasint,omitzero"`
	Asked   time.Time  `cbor:"5,keyasint,omitzero"`
	// Draining is remote.draining, for the next leader.
	Draining ln.ShortID `cbor:"6,keyasint,omitzero"`
}

func init() { keyspace.Declare(keyspace.Rebalancing, new(drift)) }

// rebalancer is the service that keeps our balance with a routing peer near the operator's target, by splicing.
type rebalancer struct{ *host }

func (s rebalancer) start(r *service.Registry) {
	peers := slices.DeleteFunc(s.Named.Routing(), func(id ln.NodeID) bool { return s.Named[id].Balance == 0 || !s.owns(id) })
	for _, id := range peers {
		if r := s.peers[id]; r != nil {
			alias := s.drift(id).Draining
			if i := slices.IndexFunc(r.channels, func(e *entry) bool { return e.Alias == alias }); i >= 0 {
				r.draining = r.channels[i]
			}
		}
	}
	r.OnBlock(func(b *chain.Block) (changed bool) {
		// An old block says nothing of the balance at its time, and a stale disk nothing of the splices since.
		if b.Height < s.blocks.Tip() || s.trust.Halted {
			return false
		}
		for _, id := range peers {
			if r := s.peers[id]; r != nil {
				changed = s.review(r, b.Height) || changed
			}
		}
		return changed
	})
}

func driftKey(peer ln.NodeID) []byte { return append([]byte(keyspace.Rebalancing), peer[:]...) }

func (s rebalancer) drift(peer ln.NodeID) (d drift) {
	if stored := s.env.Get(driftKey(peer)); stored != nil {
		codec.StoredIn(stored, &d)
	}
	return d
}

func (s rebalancer) review(r *remote, height int32) (changed bool) {
	d := s.drift(r.id)
	was, drained := d, r.draining
	r.draining, d.Draining = nil, 0
	switch e, amount := s.plan(r); {
	case e == nil:
		d.Since = 0
	case d.Since == 0 || d.Low != (amount > 0):
		d.Since, d.Low = height, amount > 0
	case height-d.Since < driftBlocks || s.splicedToday(&d):
	case e != drained && e.HasHTLCs() && len(r.channels) > 1:
		r.draining = e // for one block. Core Lightning mishandles a preimage that reaches it during quiescence.
	default:
		r.draining, d.Since = e, height
		s.splice(e, amount, &d)
	}
	if r.draining != nil {
		d.Draining = r.draining.Alias
	}
	if d != was {
		s.env.Put(driftKey(r.id), codec.Marshal(&d))
	}
	return d != was
}

// splicedToday leaves out a splice that has failed, as for a lack of coins or for its fee.
func (s rebalancer) splicedToday(d *drift) bool {
	if s.shared.Now.Sub(d.Asked).Abs() >= rebalanceEvery {
		return false
	}
	done := splicing.FinishedSplice(s.env, d.Channel, d.Key)
	return done == nil || done.Status != op.SpliceFailed
}

// plan returns the channel to splice and by how much, or nil. Other nodes may not use a channel from its splice's first
// confirmation until it is announced again, so there is no plan while any of the peer's channels is being spliced or opened.
func (s rebalancer) plan(r *remote) (*entry, ln.Sat) {
	var open []*entry
	var total ln.Sat
	for _, e := range r.channels {
		switch status := e.Status(); {
		case !e.Routing.IsPublic() || status != op.ChannelOpen && (status != op.ChannelOpening || !e.Opener):
		case status == op.ChannelOpening || e.Request != nil || e.Splicing() || e.Routing.Announcing():
			return nil, 0
		default:
			open, total = append(open, e), total+e.Balance().Sat()
		}
	}
	target := s.Named[r.id].Balance
	lacking := target - total
	if len(open) == 0 || max(lacking, -lacking) <= target*driftPercent/100 {
		return nil, 0
	}
	byBalance := func(a, b *entry) int { return cmp.Compare(a.Balance(), b.Balance()) }
	if lacking > 0 {
		return slices.MinFunc(open, byBalance), lacking
	}
	e := slices.MaxFunc(open, byBalance)
	return e, max(lacking, target/ln.Sat(len(open))-e.Balance().Sat()) // it keeps its own share of the target
}

func (s rebalancer) splice(e *entry, amount ln.Sat, d *drift) {
	request := &op.RequestSplice{
		Key: fmt.Sprintf("rebalance-%v-%d", e.Alias, d.Since), Channel: e.Alias, Amount: amount, FeeLimit: s.Named[e.Peer].RebalanceFee, Mode: op.SpliceNow,
	}
	taken := s.rebalance(e, request)
	if taken {
		d.Channel, d.Key, d.Asked = e.Alias, request.Key, s.shared.Now
	}
}

// rebalance asks for a splice that a rule of the operator's wants, and tells the operator.
func (s *host) rebalance(e *entry, request *op.RequestSplice) (taken bool) {
	s.table.Touch(e)
	event := &op.Rebalance{Peer: e.Peer, Channel: e.Alias, Amount: request.Amount}
	request.ByRule = true
	_, refusal := e.Splicer.RequestSplice(request)
	if refusal != nil {
		event.Refusal = refusal.Message
	}
	s.report(event)
	return refusal == nil
}
