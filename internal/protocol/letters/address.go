package letters

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/slot"
)

// This file says which slot each letter to a shard is for, so that it finds a channel that has moved. The letters
// about leases are for the group itself.

// Addressee implements slot.Addressed.
func (m *Propose) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return d.OfKey(m.Channel.Peer[:]), true
}

// Addressee implements slot.Addressed.
func (m *Abandon) Addressee(d *slot.Directory) (slot.Slot, bool) { return d.OfKey(m.Peer[:]), true }

// Addressee implements slot.Addressed.
func (m *ChannelOpened) Addressee(d *slot.Directory) (slot.Slot, bool) {
	return d.OfKey(m.Peer[:]), true
}

// Addressee implements slot.Addressed.
func (m *Fund) Addressee(d *slot.Directory) (slot.Slot, bool) { return d.OfID(m.Channel) }

// Addressee implements slot.Addressed.
func (m *Granted) Addressee(d *slot.Directory) (slot.Slot, bool) { return d.OfID(m.Channel) }

// Addressee implements slot.Addressed.
func (m *RecallCoins) Addressee(d *slot.Directory) (slot.Slot, bool) { return d.OfID(m.Channel) }

// Addressee implements slot.Addressed.
func (m *CoinSpent) Addressee(d *slot.Directory) (slot.Slot, bool) { return d.OfID(m.Channel) }

// Addressee implements slot.Addressed.
func (m *CloseFound) Addressee(d *slot.Directory) (slot.Slot, bool) { return d.OfID(m.Channel) }

// Addressee implements slot.Addressed.
func (m *Lapse) Addressee(d *slot.Directory) (slot.Slot, bool) { return d.OfID(m.Channel) }

// ToEveryOwner implements slot.Broadcast.
func (*NodeAnnounced) ToEveryOwner() {}

// ToEveryOwner implements slot.Broadcast.
func (*Forewarn) ToEveryOwner() {}

// Addressees implements slot.Divisible.
func (m *Muster) Addressees(*slot.Directory) slot.Set { return m.Slots }

// For implements slot.Divisible.
func (m *Muster) For(slots slot.Set, _ *slot.Directory) slot.Divisible {
	return &Muster{ID: m.ID, Sleepers: m.Sleepers, Slots: m.Slots.Intersect(slots)}
}

// Addressees implements slot.Divisible.
func (o *Order) Addressees(d *slot.Directory) slot.Set {
	slots := make([]slot.Slot, len(o.Channels))
	for i, alias := range o.Channels {
		slots[i], _ = d.OfID(alias)
	}
	return slot.Of(slots...)
}

// For implements slot.Divisible.
func (o *Order) For(slots slot.Set, d *slot.Directory) slot.Divisible {
	part := *o
	part.Channels = slices.DeleteFunc(slices.Clone(o.Channels), func(alias ln.ShortID) bool {
		s, _ := d.OfID(alias)
		return !slots.Has(s)
	})
	return &part
}
