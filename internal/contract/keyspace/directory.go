package keyspace

import (
	"bytes"
	"encoding/binary"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/slot"
)

func init() { Declare(OldIDs, Bytes("a slot.OldIDs")) }

// OldIDsKey is where every group stores the table of a founding shard.
func OldIDsKey(shard int) []byte { return binary.BigEndian.AppendUint16([]byte(OldIDs), uint16(shard)) }

// NewDirectory returns a group's view of a map, which finds old ids in the group's store.
func NewDirectory(env group.Env, m *slot.Map) *slot.Directory {
	d := slot.NewDirectory(env.Self(), m)
	d.ReadOldIDs = func(shard int) slot.OldIDs { return bytes.Clone(env.Get(OldIDsKey(shard))) }
	return d
}
