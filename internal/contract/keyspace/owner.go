package keyspace

import (
	"encoding/binary"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/slot"
)

const aliasSize = 8

// Owner is the part of an owned key from which its slot derives. One of the two fields is set.
type Owner struct {
	// Alias is a channel's alias or an order's id, which names its place.
	Alias ln.ShortID
	// Hashed is placed by its hash: a node id, a payment hash or an idempotency key.
	Hashed []byte
}

// An ownerRule finds the Owner in a key whose prefix has that length.
type ownerRule func(key []byte, prefix int) Owner

func aliasAt(offset int) ownerRule {
	return func(key []byte, prefix int) Owner {
		return Owner{Alias: ln.ShortID(binary.BigEndian.Uint64(key[prefix+offset:]))}
	}
}

func slotFirst(key []byte, prefix int) Owner {
	return Owner{Alias: ln.SlotAlias(binary.BigEndian.Uint16(key[prefix:]), 0)}
}

func hashAt(offset int) ownerRule {
	return func(key []byte, prefix int) Owner { return Owner{Hashed: key[prefix+offset:][:len(ln.Hash{})]} }
}

// aliasOrNodeAt is for a key that ends in either.
func aliasOrNodeAt(offset int) ownerRule {
	return func(key []byte, prefix int) Owner {
		if rest := key[prefix+offset:]; len(rest) != aliasSize {
			return Owner{Hashed: rest}
		}
		return aliasAt(offset)(key, prefix)
	}
}

func hashOfRest(key []byte, prefix int) Owner { return Owner{Hashed: key[prefix:]} }

func hashAfter(offset int) ownerRule {
	return func(key []byte, prefix int) Owner { return hashOfRest(key, prefix+offset) }
}

func hashOfKey(key []byte, _ int) Owner { return Owner{Hashed: key} }

// Owner returns false for a key that no slot owns. A key that is only the prefix of an owned table is shared.
func (t *Table) Owner(key []byte) (_ Owner, ok bool) {
	if t.Class != Owned || len(key) == len(t.Prefix) {
		return Owner{}, false
	}
	return t.owner(key, len(t.Prefix)), true
}

// Slot returns the Owner's slot.
func (o Owner) Slot(d *slot.Directory) slot.Slot {
	if o.Hashed != nil {
		return d.OfKey(o.Hashed)
	}
	s, _ := d.OfID(o.Alias)
	return s
}

// Place says what a move does to the row of a key. Only an Owned key has a slot.
func Place(key []byte, d *slot.Directory) (Class, slot.Slot) {
	t := TableOf(key)
	if t == nil { // Only the replica can write such a key, for itself.
		return Local, 0
	}
	if owner, ok := t.Owner(key); ok {
		return Owned, owner.Slot(d)
	}
	if t.Class == Local {
		return Local, 0
	}
	return Shared, 0
}
