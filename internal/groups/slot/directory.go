package slot

import (
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/ln"
)

// Directory is what one group knows of where things are. All the parts of its state machine share one.
type Directory struct {
	// Map is replaced when the group learns of a move.
	*Map
	// Self is the group.
	Self group.Index
}

// NewDirectory returns a group's view of a map.
func NewDirectory(self group.Index, m *Map) *Directory { return &Directory{Map: m, Self: self} }

// Owns reports whether the group has a slot.
func (d *Directory) Owns(s Slot) bool { return d.Owner(s) == d.Self }

// OwnsKey reports whether the group has a node id, a payment hash or an idempotency key.
func (d *Directory) OwnsKey(key []byte) bool { return d.OwnerOfKey(key) == d.Self }

// Mine returns the group's slots.
func (d *Directory) Mine() Set { return d.Slots(d.Self) }

// OfKey returns the slot of a node id, a payment hash or an idempotency key.
func (d *Directory) OfKey(key []byte) Slot { return d.Layout.OfKey(key) }

// OfID returns the slot of a channel's alias or an order's id. It returns false for an id that cannot be ours.
func (d *Directory) OfID(id ln.ShortID) (Slot, bool) { return d.Layout.OfID(id) }
