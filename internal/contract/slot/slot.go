// Package slot says which group of a node owns what.
//
// Every peer, payment hash and idempotency key falls in one of 65,536 slots, for good. A channel is in the slot of
// its peer, and its alias names that slot. A versioned Map deals the slots out to groups in ranges, and a hub grows
// by moving a range from one group to another.
package slot

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"harborlane.example/spliced/internal/base/ln"
)

// Slot is the smallest unit that can move between groups.
type Slot uint16

// Count is the number of slots.
const Count = math.MaxUint16 + 1

// Alias makes an alias for a channel whose peer is in the slot.
func (s Slot) Alias(random uint64) ln.ShortID { return ln.SlotAlias(uint16(s), random) }

// OrderID makes the id of such a peer's order for a channel.
func (s Slot) OrderID(random uint64) ln.ShortID { return ln.SlotOrderID(uint16(s), random) }

// Range is the slots from First to Last, both included.
type Range struct {
	First Slot `cbor:"1,keyasint,omitzero"`
	Last  Slot `cbor:"2,keyasint,omitzero"`
}

// Has reports whether a slot is in the range.
func (r Range) Has(s Slot) bool { return r.First <= s && s <= r.Last }

// Len counts its slots.
func (r Range) Len() int { return int(r.Last) - int(r.First) + 1 }

func (r Range) String() string {
	if r.First == r.Last {
		return fmt.Sprint(r.First)
	}
	return fmt.Sprintf("%d-%d", r.First, r.Last)
}

// Set is some slots, as ascending ranges that neither overlap nor touch. No method changes a Set.
type Set []Range

// All returns the set of every slot.
func All() Set { return Set{{0, Count - 1}} }

// Only returns the set of one slot.
func Only(s Slot) Set { return Set{{s, s}} }

// Of returns the set of some slots, in any order.
func Of(slots ...Slot) Set {
	ranges := make([]Range, len(slots))
	for i, s := range slots {
		ranges[i] = Range{s, s}
	}
	return merged(ranges)
}

// Has reports whether a slot is in the set.
func (s Set) Has(slot Slot) bool {
	return slices.ContainsFunc(s, func(r Range) bool { return r.Has(slot) })
}

// Len counts its slots.
func (s Set) Len() (n int) {
	for _, r := range s {
		n += r.Len()
	}
	return n
}

// Union returns the slots that are in either set.
func (s Set) Union(other Set) Set { return merged(slices.Concat(s, other)) }

func merged(all []Range) (union Set) {
	slices.SortFunc(all, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	for _, r := range all {
		if end := len(union) - 1; end >= 0 && int(r.First) <= int(union[end].Last)+1 {
			union[end].Last = max(union[end].Last, r.Last)
		} else {
			union = append(union, r)
		}
	}
	return union
}

// Intersect returns the slots that are in both sets.
func (s Set) Intersect(other Set) Set { return s.Without(other.complement()) }

// Without returns the slots of s that are not in other.
func (s Set) Without(other Set) Set { return s.complement().Union(other).complement() }

// Covers reports whether s has every slot of other.
func (s Set) Covers(other Set) bool { return len(other.Without(s)) == 0 }

func (s Set) complement() (rest Set) {
	next := 0
	for _, r := range s {
		if int(r.First) > next {
			rest = append(rest, Range{Slot(next), r.First - 1})
		}
		next = int(r.Last) + 1
	}
	if next < Count {
		rest = append(rest, Range{Slot(next), Count - 1})
	}
	return rest
}

func (s Set) String() string {
	ranges := make([]string, len(s))
	for i, r := range s {
		ranges[i] = r.String()
	}
	return strings.Join(ranges, ",")
}
