package slot

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sort"

	"harborlane.example/spliced/internal/base/ln"
)

// OldIDs gives the slots of the aliases and order ids that one founding shard issued up to format 6. Those name only the
// shard, but a channel must move with its peer. The shard makes the table once, and every group stores it.
//
// It is a list of ids in ascending order, each followed by its slot, and is searched as it is stored. An id that it lacks
// has no peer any more, and gets a slot of its shard by its own bits.
type OldIDs []byte

const (
	idSize    = 8
	entrySize = idSize + 2
)

// ListOldIDs makes a table.
func ListOldIDs(slots map[ln.ShortID]Slot) (table OldIDs) {
	for _, id := range slices.Sorted(maps.Keys(slots)) {
		table = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(table, uint64(id)), uint16(slots[id]))
	}
	return table
}

func (t OldIDs) find(id ln.ShortID) (Slot, bool) {
	i, found := sort.Find(len(t)/entrySize, func(i int) int { return cmp.Compare(uint64(id), binary.BigEndian.Uint64(t[i*entrySize:])) })
	if !found {
		return 0, false
	}
	return Slot(binary.BigEndian.Uint16(t[i*entrySize+idSize:])), true
}
