package shard

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groups/recovery/channels"
	"harborlane.example/spliced/internal/groups/shard/liquidity"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/letters"
)

// oldIDs is the service that tells every group the slots of this shard's aliases and order ids from format 6, and
// keeps what the other shards tell. See slot.OldIDs.
//
// A founding shard does that at its first start after the upgrade. Mail keeps its order, so each group has the table
// before it hears that one of those slots has moved.
type oldIDs struct {
	*host
	seller     *liquidity.Seller
	repayments *repayments
	doubted    *channels.DoubtedParts
}

// start follows the loading of the channels and of the other services.
func (s oldIDs) start(r *service.Registry) {
	service.OnEvent(r, func(m *letters.OldIDs) { m.Keep(s.env) })
	shard := int(s.env.Self() - group.Shard(0))
	if !s.Coordinator || s.OldIDs || shard >= int(s.slots.Layout) || s.env.Get(keyspace.OldIDsKey(shard)) != nil {
		return
	}
	letter := &letters.OldIDs{Shard: shard, Table: s.list(shard)}
	if len(letter.Table) == 0 {
		return
	}
	letter.Keep(s.env)
	for _, to := range append(s.slots.Owners(), group.Control) {
		if to != s.env.Self() {
			s.box.Send(to, letter)
		}
	}
}

// list has every id whose rows must stay with a peer.
func (s oldIDs) list(shard int) slot.OldIDs {
	slots := map[ln.ShortID]slot.Slot{}
	isOld := func(id ln.ShortID) bool {
		named, ok := id.FoundingShard()
		return ok && named == shard
	}
	add := func(id ln.ShortID, peer ln.NodeID) {
		if isOld(id) && peer != (ln.NodeID{}) && s.owns(peer) {
			slots[id] = s.slots.OfKey(peer[:])
		}
	}
	for e := range s.table.All() {
		add(e.Alias, e.Peer)
	}
	for stub := range s.pager.evicted.All {
		add(stub.Alias, stub.Peer)
	}
	for c := range channel.Closed(s.env, 0) {
		if !isOld(c.Alias) { // Old aliases sort first.
			break
		}
		add(c.Alias, c.Peer)
	}
	for id, peer := range s.seller.Orders {
		add(id, peer)
	}
	for _, d := range s.repayments.debts {
		add(d.Lost, d.Peer)
	}
	for _, p := range s.doubted.All() {
		add(p.Offer.Channel, p.Offer.Peer)
	}
	return slot.ListOldIDs(slots)
}
