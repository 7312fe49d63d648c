package shard

import (
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/money/treasury"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
)

const (
	treasuryEvery = 5 * time.Second
	// A top-up that has failed or been cancelled is asked for again in the next period of topUpPeriod blocks.
	topUpPeriod = 6
	// maxReclaims is shared by all the shards. It leaves half of a settlement to customers, and bounds the offline
	// channels that their requests keep in memory.
	maxReclaims = 150
	// reclaimPatience is how long a reclaim stays queued, if no missed settlements end it sooner.
	reclaimPatience = 24 * time.Hour
)

// treasurer is the service that applies the treasury.Rules. Its splices are ordinary requests, so a new leader needs no more state than those.
type treasurer struct {
	*host
	reviewed time.Time
	// refused has the key of each peer's last refused top-up, so that it is reported once.
	refused map[ln.NodeID]string
}

func (s *treasurer) start(r *service.Registry) {
	if s.Treasury.Reclaim.IdleFor == 0 { // The operator may just have turned the rule off.
		for _, e := range s.table.Active() {
			s.yield(e)
		}
	}
	if len(s.Treasury.TopUps) > 0 || s.Treasury.Reclaim.IdleFor > 0 {
		s.reviewed, s.refused = s.started, map[ln.NodeID]string{}
		r.OnStep(service.Prepare, s.review)
	}
}

func (s *treasurer) review() (due time.Time) {
	if s.shared.Now.Sub(s.reviewed).Abs() >= treasuryEvery {
		s.reviewed = s.shared.Now
		if !s.trust.Halted && (s.DateUnknown == nil || !s.DateUnknown()) {
			for _, rule := range s.Treasury.TopUps {
				s.topUp(rule)
			}
			s.reclaimIdle()
		}
	}
	return s.reviewed.Add(treasuryEvery)
}

// topUp splices into the peer's largest channel, once none of them has a splice of ours or a purchase under way.
func (s *treasurer) topUp(rule treasury.TopUp) {
	var largest *entry
	var local, capacity ln.Sat
	for _, e := range s.channelsIfLow(rule) {
		switch status := e.Status(); {
		case status == op.ChannelClosing || status == op.ChannelForceClosing:
			capacity += e.Funding.Capacity // the peer decides how long that keeps our money
			continue
		case status != op.ChannelOpen && (status != op.ChannelOpening || !e.Opener):
			continue
		case status == op.ChannelOpening || e.Request != nil || e.PeerRequest != nil && e.PeerRequest.Inbound != 0:
			return
		case largest == nil || e.Funding.Capacity > largest.Funding.Capacity:
			largest = e
		}
		// HTLCs in flight count as ours, so that a payment which fails causes no splice.
		local, capacity = local+e.Funding.Capacity-e.View().Remote.Sat(), capacity+e.Funding.Capacity
	}
	amount := rule.Amount(local, capacity)
	if largest == nil || amount == 0 {
		return
	}
	key := fmt.Sprintf("treasury top-up %v-%.8s-%d", largest.Alias, largest.Funding.OutPoint.Hash, s.shared.Height/topUpPeriod)
	if key == s.refused[rule.Peer] || splicing.FinishedSplice(s.env, largest.Alias, key) != nil {
		return
	}
	taken := s.splice(largest, key, amount)
	if !taken {
		s.refused[rule.Peer] = key
	}
}

// channelsIfLow loads an evicted peer only if its rule may apply.
func (s *treasurer) channelsIfLow(rule treasury.TopUp) []*entry {
	if !s.owns(rule.Peer) {
		return nil
	}
	if r := s.peers[rule.Peer]; r != nil {
		return r.channels
	}
	record := s.pager.evicted.Record(rule.Peer)
	if record == nil {
		return nil
	}
	var local ln.Msat
	for _, c := range record.Channels {
		local += c.Local
	}
	if local.Sat() >= rule.Below {
		return nil
	}
	return s.pager.peer(rule.Peer).channels
}

func (s *treasurer) splice(e *entry, key string, amount ln.Sat) (taken bool) {
	return s.rebalance(e, &op.RequestSplice{Key: key, Channel: e.Alias, Amount: amount, FeeLimit: s.Treasury.FeeLimit, Mode: op.SpliceAuto})
}

func reclaiming(e *entry) bool {
	return e.Request.ByTreasury() && e.Request.Amount < 0
}

// yield withdraws a channel's reclaim, unless that is signed, because the customer needs the money after all.
func (s *treasurer) yield(e *entry) {
	if reclaiming(e) && e.Splicer.Splices()[0].Status == op.SpliceQueued {
		s.table.Touch(e)
		e.Activity.LastReclaim = op.Unix(s.shared.Date())
		_, _ = e.Splicer.CancelSplice(e.Request.Key) // One that cannot be withdrawn takes its course.
	}
}

func (s *treasurer) reclaimIdle() {
	room := max(1, s.slots.Share(maxReclaims))
	for _, e := range s.table.Active() {
		if reclaiming(e) && s.outdated(e) {
			s.yield(e)
		}
		if reclaiming(e) {
			room--
		}
	}
	for _, alias := range s.idleChannels(room) {
		s.reclaim(s.table.Use(alias))
	}
}

// outdated reports whether a reclaim's customer has come back to the channel, or cannot be woken for it.
func (s *treasurer) outdated(e *entry) bool {
	asked := e.Request.Created
	return e.Activity.LastUsed >= op.Unix(asked) || e.PeerRequest != nil || s.shared.Date().Sub(asked) >= reclaimPatience || !e.Splicer.WorthWaitingFor()
}

// idleChannels finds up to limit channels to reclaim, without reading the store.
func (s *treasurer) idleChannels(limit int) (aliases []ln.ShortID) {
	if limit <= 0 || s.Treasury.Reclaim.IdleFor == 0 {
		return nil
	}
	consider := func(alias ln.ShortID, peer *ln.NodeID, idle channel.Idleness, local ln.Msat) {
		if len(aliases) < limit && s.reclaimable(idle, local) > 0 && !s.exempt(*peer) {
			aliases = append(aliases, alias)
		}
	}
	for e := range s.table.All() {
		if e.Status() == op.ChannelOpen && e.Splicer.Idle() {
			consider(e.Alias, &e.Peer, e.Activity.Idleness, e.Balance())
		}
	}
	for stub := range s.pager.evicted.All {
		consider(stub.Alias, &stub.Peer, stub.Idleness, stub.Local)
	}
	return aliases
}

func (s *treasurer) reclaimable(idle channel.Idleness, local ln.Msat) ln.Sat {
	// It goes by the clock, since the date may still follow a former leader's that was fast.
	return s.Treasury.Reclaimable(s.shared.Now, idle.LastUsed, idle.LastReclaim, local.Sat())
}

func (s *treasurer) exempt(peer ln.NodeID) bool {
	return s.Named.Has(peer) || slices.ContainsFunc(s.Treasury.TopUps, func(t treasury.TopUp) bool { return t.Peer == peer })
}

// reclaim counts as a try even if it asks for nothing, so that the channel is not loaded again at each review.
// It leaves what a customer has bought for as long as that was promised. What it keeps must be spendable, so that comes on top of our reserve.
func (s *treasurer) reclaim(e *entry) {
	amount := s.reclaimable(e.Activity.Idleness, e.View().Spendable)
	e.Activity.LastReclaim = op.Unix(s.shared.Date())
	promised := e.Opening.PromisedFor() > 0 || e.Splicer.CapacityPromised()
	if amount > 0 && e.Settles && !promised && e.Splicer.WorthWaitingFor() {
		s.splice(e, fmt.Sprintf("treasury reclaim %v-%d", e.Alias, e.Activity.LastReclaim), -amount)
	}
}
