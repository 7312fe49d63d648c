package slot

import (
	"encoding/binary"
	"slices"

	"harborlane.example/spliced/internal/crypto/hashes"
)

// Layout is the number of shards that a node was founded with, which decides the slot of every key for good.
// Releases before slots placed a key on the shard of its hash modulo that number. The slots of each such founding
// shard form one range, so their data is already where the first Map says.
type Layout int

// width is the number of slots that keys fall in, in each founding shard.
func (l Layout) width() int { return Count / int(l) }

// OfKey returns the slot of a node id, a payment hash or an idempotency key.
func (l Layout) OfKey(key []byte) Slot {
	sum := hashes.SHA256(key)
	n := binary.BigEndian.Uint32(sum[:])
	return l.within(int(n%uint32(l)), uint64(n/uint32(l)))
}

func (l Layout) within(shard int, n uint64) Slot {
	return Slot(shard*l.width() + int(n%uint64(l.width())))
}

// Shard returns the slots of a founding shard. The last also has the few that no key falls in.
func (l Layout) Shard(shard int) Range {
	if shard == int(l)-1 {
		return Range{Slot(shard * l.width()), Count - 1}
	}
	return Range{Slot(shard * l.width()), Slot((shard+1)*l.width() - 1)}
}

// Keyed returns the slots that keys fall in.
func (l Layout) Keyed() Range { return Range{0, Slot(int(l)*l.width() - 1)} }

// ShardOf returns the founding shard of a slot.
func (l Layout) ShardOf(s Slot) int { return min(int(s)/l.width(), int(l)-1) }

// ShardsOf lists the founding shards that have any of some slots.
func (l Layout) ShardsOf(slots Set) (shards []int) {
	for _, r := range slots {
		for shard := l.ShardOf(r.First); shard <= l.ShardOf(r.Last); shard++ {
			shards = append(shards, shard)
		}
	}
	return slices.Compact(shards)
}
