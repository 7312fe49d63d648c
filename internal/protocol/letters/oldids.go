package letters

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/slot"
)

// OldIDs goes from a founding shard to every other group, before any of its slots can move.
type OldIDs struct {
	Shard int         `cbor:"1,keyasint,omitzero"`
	Table slot.OldIDs `cbor:"2,keyasint"`
}

func (*OldIDs) toControl() {}

// ToEveryOwner implements slot.Broadcast.
func (*OldIDs) ToEveryOwner() {}

// Keep stores the table where a group's slot.Directory finds it. The first one holds for good.
func (m *OldIDs) Keep(store group.Store) {
	if key := keyspace.OldIDsKey(m.Shard); store.Get(key) == nil {
		store.Put(key, m.Table)
	}
}

func init() { codec.Register(codec.Messages{721: &OldIDs{}}) }
