package shard

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/blockcursor"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/groupkit/halt"
	"harborlane.example/spliced/internal/groupkit/mail"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/letters"
)

// host is what the shard shares with the services of this package: the store, the time, the chain, the channels and
// the ways out. It holds no service's state. A service that needs another is given that one by name, in makeServices.
type host struct {
	Config
	env    group.Env
	shared channel.Env
	trust  halt.Gate
	blocks *blockcursor.Reader
	box    *mail.Box
	// slots may come to give the shard fewer, at a Release. To gain any, it is started anew.
	slots *slot.Directory
	feed  *feed.Feed
	table table
	peers peerSet
	pager pager
	sender
	complaints complaints
	// crowdUntil is the pace that all peers share.
	crowdUntil time.Time
	// charged is what this Step has added to it.
	charged time.Duration
	// started is when this leader took over.
	started time.Time
	// rises counts the times that a close has been made to bid again.
	rises uint64
}

// owns reports whether a peer belongs to this shard.
func (s *host) owns(peer ln.NodeID) bool { return s.slots.OwnsKey(peer[:]) }

func (s *host) tell(letter letters.ToControl) { s.box.Send(group.Control, letter) }

// holderOf returns the id under which a peer's channels are kept. The zero id has the stand-ins of other shards' peers.
func (s *host) holderOf(peer ln.NodeID) ln.NodeID {
	if s.slots.Version == 0 || s.owns(peer) {
		return peer
	}
	return ln.NodeID{}
}

// report stores an event for the API's stream, and tells the Observer.
func (s *host) report(event any) {
	s.feed.Add(event)
	s.observe(event)
}

func (s *host) observe(event any) {
	if s.Observer != nil {
		s.env.Emit(event, func() { s.Observer(event) })
	}
}

// wake asks the operator to start the app of a channel's peer.
func (s *host) wake(e *entry, w op.Wake) {
	w.Peer, w.Channel = e.Peer, e.Alias
	s.report(&w)
}

// adopt enters a new channel, and touches it.
func (s *host) adopt(c *channel.Channel) *entry { return s.table.Add(c, s.pager.enter(c.Peer)) }

func (s *host) newAlias(peer ln.NodeID) ln.ShortID { return s.newAliasIn(s.slots.OfKey(peer[:])) }

func (s *host) newAliasIn(at slot.Slot) ln.ShortID {
	for {
		alias := at.Alias(s.env.Rand().Uint64())
		if s.OldIDs {
			alias = ln.ShardAlias(s.slots.Layout.ShardOf(at), uint64(alias))
		}
		if s.table.Get(alias) == nil {
			return alias
		}
	}
}

func (s *host) newOrderID(peer ln.NodeID) ln.ShortID {
	at, random := s.slots.OfKey(peer[:]), s.env.Rand().Uint64()
	if s.OldIDs {
		return ln.ShardOrderID(s.slots.Layout.ShardOf(at), random)
	}
	return at.OrderID(random)
}

// post gives a letter to a service of any shard, this one included.
func (s *host) post(to group.Index, letter any) {
	if to == s.env.Self() {
		s.env.Post(letter)
	} else {
		s.box.Send(to, letter)
	}
}
