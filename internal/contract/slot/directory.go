package slot

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
)

// Directory is what one group knows of where things are. All the parts of its state machine share one.
type Directory struct {
	// Map is replaced when the group learns of a move.
	*Map
	// Self is the group.
	Self group.Index
	// Merging says that the group is about to give its slots to a shard that has others, or to take such slots. Its
	// shard then ends each Step with its block cursor stored, so that the two can be compared.
	Merging bool
	// ReadOldIDs returns a founding shard's table, or nil if the group has none. Outside the groups it is nil itself.
	// The slot of an old id is then a guess, which a WrongGroup corrects, and goroutines may share the Directory.
	ReadOldIDs func(shard int) OldIDs

	old []OldIDs
}

// NewDirectory returns a group's view of a map.
func NewDirectory(self group.Index, m *Map) *Directory { return &Directory{Map: m, Self: self} }

// Owns reports whether the group has a slot.
func (d *Directory) Owns(s Slot) bool { return d.Owner(s) == d.Self }

// OwnsKey reports whether the group has a node id, a payment hash or an idempotency key.
func (d *Directory) OwnsKey(key []byte) bool { return d.OwnerOfKey(key) == d.Self }

// OwnsID reports whether the group has a channel or an order.
func (d *Directory) OwnsID(id ln.ShortID) bool {
	owner, ok := d.OwnerOfID(id)
	return ok && owner == d.Self
}

// Mine returns the group's slots.
func (d *Directory) Mine() Set { return d.Slots(d.Self) }

// OfKey returns the slot of a node id, a payment hash or an idempotency key.
func (d *Directory) OfKey(key []byte) Slot { return d.Layout.OfKey(key) }

// Share returns the group's part of a limit for the whole node.
func (d *Directory) Share(limit int) int { return int(int64(limit) * int64(d.Mine().Len()) / Count) }

// OfID returns the slot of a channel's alias or an order's id. It returns false for an id that cannot be ours.
func (d *Directory) OfID(id ln.ShortID) (Slot, bool) {
	if s, ok := id.Slot(); ok {
		return Slot(s), true
	}
	shard, ok := id.FoundingShard()
	if !ok || shard >= int(d.Layout) {
		return 0, false
	}
	if s, listed := d.oldIDs(shard).find(id); listed {
		return s, true
	}
	return d.Layout.within(shard, uint64(id)), true
}

// OwnerOfID returns the group that has a channel or an order. It returns false for an id that cannot be ours.
func (d *Directory) OwnerOfID(id ln.ShortID) (group.Index, bool) {
	if shard, old := id.FoundingShard(); old && d.Version == 0 && shard < int(d.Layout) { // which spares a search
		return group.Shard(shard), true
	}
	s, ok := d.OfID(id)
	return d.Owner(s), ok
}

// OwnerOf returns the group to send a letter to.
func (d *Directory) OwnerOf(letter Addressed) group.Index {
	s, _ := letter.Addressee(d)
	return d.Owner(s)
}

func (d *Directory) oldIDs(shard int) OldIDs {
	if d.ReadOldIDs == nil {
		return nil
	}
	if d.old == nil {
		d.old = make([]OldIDs, d.Layout)
	}
	if d.old[shard] == nil {
		d.old[shard] = d.ReadOldIDs(shard)
	}
	return d.old[shard]
}
