package move

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/slot"
)

// claim says that a group has owned some slots since a version of the map.
type claim struct {
	Slots   slot.Set    `cbor:"1,keyasint"`
	Owner   group.Index `cbor:"2,keyasint"`
	Version uint64      `cbor:"3,keyasint,omitzero"`
}

// claims is a map in which each part has its own version. No two of them share a slot, and no method changes them.
//
// Whole maps could be compared by one version only while a single history of moves exists, and an override can fork
// that. Claims can be merged in any order, with the same result at every group.
type claims []claim

func foundingClaims(shards int) (all claims) {
	for r, owner := range slot.Founding(shards).Ranges() {
		all = append(all, claim{Slots: slot.Set{r}, Owner: owner})
	}
	return all
}

// byRank is the order of merged claims, and of founding ones.
func byRank(a, b claim) int {
	return cmp.Or(cmp.Compare(b.Version, a.Version), cmp.Compare(a.Owner, b.Owner))
}

// newTo leaves out the claims that some merged ones have too.
func (c claims) newTo(known claims) claims {
	return slices.DeleteFunc(slices.Clone(c), func(one claim) bool {
		i, found := slices.BinarySearchFunc(known, one, byRank)
		return found && slices.Equal(known[i].Slots, one.Slots)
	})
}

func (c claims) digest() []byte {
	b := make([]byte, 0, 12*len(c))
	for _, one := range c {
		b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, one.Version), uint64(one.Owner)), uint64(len(one.Slots)))
		for _, r := range one.Slots {
			b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(r.First)), uint64(r.Last))
		}
	}
	sum := sha256.Sum256(b)
	return sum[:16]
}

// merge keeps the newest claim to each slot.
func (c claims) merge(other ...claim) (merged claims) {
	all := slices.Concat(c, other)
	slices.SortStableFunc(all, byRank)
	var taken slot.Set
	for _, next := range all {
		next.Slots = next.Slots.Without(taken)
		taken = taken.Union(next.Slots)
		if last := len(merged) - 1; last >= 0 && merged[last].Owner == next.Owner && merged[last].Version == next.Version {
			merged[last].Slots = merged[last].Slots.Union(next.Slots)
		} else if len(next.Slots) > 0 {
			merged = append(merged, next)
		}
	}
	return merged
}

func (c claims) of(owner group.Index) claims {
	return slices.DeleteFunc(slices.Clone(c), func(one claim) bool { return one.Owner != owner })
}

func (c claims) within(slots slot.Set) (part claims) {
	for _, one := range c {
		one.Slots = one.Slots.Intersect(slots)
		if len(one.Slots) > 0 {
			part = append(part, one)
		}
	}
	return part
}

func (c claims) without(slots slot.Set) claims { return c.within(slot.All().Without(slots)) }

func (c claims) slots() (all slot.Set) {
	for _, one := range c {
		all = all.Union(one.Slots)
	}
	return all
}

func (c claims) owners() (all []group.Index) {
	for _, one := range c {
		all = append(all, one.Owner)
	}
	return distinct(all)
}

func (c claims) version() (newest uint64) {
	for _, one := range c {
		newest = max(newest, one.Version)
	}
	return newest
}

// asMap is for claims that cover every slot.
func (c claims) asMap(shards int) *slot.Map {
	m := &slot.Map{Version: c.version(), Layout: slot.Layout(shards)}
	for _, one := range c {
		for _, r := range one.Slots {
			m.Spans = append(m.Spans, slot.Span{First: r.First, Owner: one.Owner})
		}
	}
	slices.SortFunc(m.Spans, func(a, b slot.Span) int { return cmp.Compare(a.First, b.First) })
	m.Spans = slices.CompactFunc(m.Spans, func(a, b slot.Span) bool { return a.Owner == b.Owner })
	return m
}

func distinct(lists ...[]group.Index) []group.Index {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func except(groups []group.Index, some ...group.Index) []group.Index {
	return slices.DeleteFunc(slices.Clone(groups), func(g group.Index) bool { return slices.Contains(some, g) })
}
