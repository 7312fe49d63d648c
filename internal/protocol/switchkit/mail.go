package switchkit

import (
	"encoding/binary"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/slot"
)

// MaxBacklog is how many letters may wait for one shard before new payments for it are refused.
// Answers are never refused; the HTLCs in flight bound those.
const MaxBacklog = 8192

// Deliver hands a letter to a shard, which may be this one.
func (s *Shard) Deliver(to group.Index, letter any) {
	if to == s.Env.Self() {
		s.Receive(to, letter)
	} else {
		s.Box.Send(to, letter)
	}
}

func (s *Shard) Congested(to group.Index) bool {
	return to != s.Env.Self() && s.Box.Backlog(to) >= MaxBacklog
}

func (s *Shard) ShardOf(key []byte) group.Index { return s.Slots.OwnerOfKey(key) }

// ShardOfAlias returns false for an id that cannot be an alias of ours.
func (s *Shard) ShardOfAlias(alias ln.ShortID) (group.Index, bool) {
	shard, ok := s.Slots.OwnerOfID(alias)
	return shard, ok && alias.IsAlias()
}

// ShardOfChannel returns false for a channel that is named by its place in the chain.
func (s *Shard) ShardOfChannel(channel ln.ShortID, peer ln.NodeID) (group.Index, bool) {
	if channel == 0 {
		return s.ShardOf(peer[:]), true
	}
	return s.ShardOfAlias(channel)
}

func (s *Shard) ShardOfPayment(id htlc.PaymentID) group.Index {
	if !id.IsRelay() {
		return s.ShardOf(id.Hash[:])
	}
	to, _ := s.ShardOfAlias(id.Channel)
	return to
}

func (s *Shard) SlotOf(channel ln.ShortID) slot.Slot {
	at, _ := s.Slots.OfID(channel)
	return at
}

func (s *Shard) TellAll(letter slot.Broadcast) {
	for _, shard := range s.Slots.Owners() {
		s.Deliver(shard, letter)
	}
}

func SlotOfHash(d *slot.Directory, hash *ln.Hash) (slot.Slot, bool) { return d.OfKey(hash[:]), true }

func SlotOfPayment(d *slot.Directory, id htlc.PaymentID) (slot.Slot, bool) {
	if id.IsRelay() {
		return d.OfID(id.Channel)
	}
	return SlotOfHash(d, &id.Hash)
}

func NameKey(place ln.ShortID) []byte {
	return binary.BigEndian.AppendUint64([]byte(keyspace.ShortIDs), uint64(place))
}

// SlotOfOffer is the slot of the channel that an HTLC is to be offered on, or of the name that it gives for one.
func SlotOfOffer(d *slot.Directory, o *htlc.Outgoing) slot.Slot {
	if s, ok := d.OfID(o.Channel); ok {
		return s
	}
	if o.Channel == 0 {
		return d.OfKey(o.Peer[:])
	}
	return d.OfKey(NameKey(o.Channel))
}

func (s *Shard) IsPlace(id ln.ShortID) bool {
	_, alias := s.ShardOfAlias(id)
	return !alias && id != 0 && !id.IsOrder()
}
