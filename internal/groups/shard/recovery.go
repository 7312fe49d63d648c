package shard

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groups/recovery/channels"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/stray"
)

func (s *shard) newRecovery() *channels.Service {
	return channels.New(channels.Host{
		Shard: (*recoveryShard)(&s.host), Env: s.env, Shared: &s.shared, Gate: &s.trust, Blocks: s.blocks, Box: s.box, Slots: s.slots, Switch: s.htlcSwitch, Resolved: s.resolved,
		Ring: s.Ring, Chain: s.Chain, Log: s.Log, Disk: s.Disk, Named: s.Named, Vault: s.Vault, Descent: s.Descent, Birth: s.Birth,
		Coordinator: s.Coordinator, Sells: s.Sell != nil, KeysByPeer: s.KeysByPeer, MayBeCopy: s.MayBeCopy,
	})
}

func (e *entry) forRecovery() *channels.Channel {
	if e == nil {
		return nil
	}
	return &e.recovery
}

func (r *remote) forRecovery() *channels.Peer {
	if r == nil {
		return nil
	}
	return &r.recovery
}

func forRecovery(entries []*entry) []*channels.Channel {
	list := make([]*channels.Channel, len(entries))
	for i, e := range entries {
		list[i] = &e.recovery
	}
	return list
}

// recoveryPeer implements channels.Remote.
type recoveryPeer remote

func (r *recoveryPeer) Conn() *channel.Conn                { return r.conn }
func (r *recoveryPeer) Dialled() bool                      { return len(r.addrs) > 0 }
func (r *recoveryPeer) Channels() []*channels.Channel      { return forRecovery(r.channels) }
func (r *recoveryPeer) Refuse(id ln.ChannelID, why string) { (*remote)(r).refuse(id, why) }

func (r *recoveryPeer) Find(id ln.ChannelID) *channels.Channel {
	return (*remote)(r).find(id).forRecovery()
}

// recoveryShard implements channels.Shard.
type recoveryShard host

func (s *recoveryShard) Active() []*channels.Channel        { return forRecovery(s.table.Active()) }
func (s *recoveryShard) Loaded() []*channels.Channel        { return forRecovery(s.table.From(0)) }
func (s *recoveryShard) Get(a ln.ShortID) *channels.Channel { return s.table.Get(a).forRecovery() }
func (s *recoveryShard) Use(a ln.ShortID) *channels.Channel { return s.table.Use(a).forRecovery() }
func (s *recoveryShard) Touch(e *channels.Channel)          { s.table.Touch(s.table.Loaded(e.Alias)) }
func (s *recoveryShard) NewAlias(at slot.Slot) ln.ShortID   { return (*host)(s).newAliasIn(at) }
func (s *recoveryShard) Peer(id ln.NodeID) *channels.Peer   { return s.peers[id].forRecovery() }
func (s *recoveryShard) PeerIDs() []ln.NodeID               { return s.peers.ids() }
func (s *recoveryShard) HolderOf(id ln.NodeID) ln.NodeID    { return (*host)(s).holderOf(id) }
func (s *recoveryShard) Flush(r *channels.Peer)             { s.flush((*remote)(r.Remote.(*recoveryPeer))) }
func (s *recoveryShard) Post(to group.Index, letter any)    { (*host)(s).post(to, letter) }
func (s *recoveryShard) Report(event any)                   { (*host)(s).report(event) }

func (s *recoveryShard) LoadPeer(id ln.NodeID) *channels.Peer { return s.pager.peer(id).forRecovery() }

func (s *recoveryShard) Choices(alias ln.ShortID) []*channels.Channel {
	return forRecovery((*host)(s).choices(alias, ln.NodeID{}))
}

func (s *recoveryShard) FundsIdleChannel(o wire.OutPoint) bool {
	return s.table.idle.byOutPoint[o] != nil || s.pager.evicted.FundedBy(o) != nil
}

func (s *recoveryShard) Adopt(c *channel.Channel) *channels.Channel {
	return &(*host)(s).adopt(c).recovery
}

func (s *recoveryShard) Reassign(c *channels.Channel, to ln.NodeID) *channels.Peer {
	e := s.table.Loaded(c.Alias)
	from := e.remote
	s.table.Reassign(e, s.pager.enter(to))
	s.peers.tidy(from)
	return &e.remote.recovery
}

func (s *recoveryShard) Evicted(yield func(ln.NodeID, *stray.Script) bool) {
	for stub := range s.pager.evicted.All {
		if !yield(stub.Peer, &stub.Payout) {
			return
		}
	}
}
