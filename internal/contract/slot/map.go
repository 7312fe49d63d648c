package slot

import (
	"cmp"
	"iter"
	"slices"

	"harborlane.example/spliced/internal/contract/group"
)

// Map says which group owns each slot. It never changes once made, so goroutines may share it.
type Map struct {
	// Version counts the moves so far. Of two maps, the one with the higher version is right.
	Version uint64 `cbor:"1,keyasint,omitzero"`
	Layout  Layout `cbor:"2,keyasint"`
	// Spans ascend from slot 0. Each ends where the next begins, and neighbours have different owners.
	Spans []Span `cbor:"3,keyasint"`
}

// Span is a run of slots with one owner.
type Span struct {
	First Slot        `cbor:"1,keyasint,omitzero"`
	Owner group.Index `cbor:"2,keyasint"`
}

// Founding returns the map of a node that was founded with so many shards, and has moved nothing.
func Founding(shards int) *Map {
	m := &Map{Layout: Layout(shards), Spans: make([]Span, shards)}
	for i := range m.Spans {
		m.Spans[i] = Span{m.Layout.Shard(i).First, group.Shard(i)}
	}
	return m
}

// Newer returns the map with the higher version, or else the first, which may be nil.
func Newer(a, b *Map) *Map {
	if a == nil || b.Version > a.Version {
		return b
	}
	return a
}

// Equal takes nil maps too.
func (m *Map) Equal(other *Map) bool {
	return m == other || m != nil && other != nil && m.Version == other.Version && slices.Equal(m.Spans, other.Spans)
}

// Owner returns the group that has a slot.
func (m *Map) Owner(s Slot) group.Index {
	// Every forward comes here, and a search of package slices would call a function at each step.
	spans := m.Spans
	for len(spans) > 1 {
		if half := len(spans) / 2; spans[half].First <= s {
			spans = spans[half:]
		} else {
			spans = spans[:half]
		}
	}
	return spans[0].Owner
}

// OwnerOfKey returns the group that has a node id, a payment hash or an idempotency key.
func (m *Map) OwnerOfKey(key []byte) group.Index {
	if len(m.Spans) == 1 { // a phone need not hash
		return m.Spans[0].Owner
	}
	return m.Owner(m.Layout.OfKey(key))
}

// Ranges yields each span as a range, with its owner.
func (m *Map) Ranges() iter.Seq2[Range, group.Index] {
	return func(yield func(Range, group.Index) bool) {
		for i, span := range m.Spans {
			r := Range{span.First, Count - 1}
			if i+1 < len(m.Spans) {
				r.Last = m.Spans[i+1].First - 1
			}
			if !yield(r, span.Owner) {
				return
			}
		}
	}
}

// Slots returns those that a group owns.
func (m *Map) Slots(of group.Index) (slots Set) {
	for r, owner := range m.Ranges() {
		if owner == of {
			slots = append(slots, r)
		}
	}
	return slots
}

// Owners lists the groups that own any slot, in ascending order.
func (m *Map) Owners() []group.Index {
	owners := make([]group.Index, len(m.Spans))
	for i, span := range m.Spans {
		owners[i] = span.Owner
	}
	slices.Sort(owners)
	return slices.Compact(owners)
}

// OwnersOf lists the groups that own any of some slots, in ascending order.
func (m *Map) OwnersOf(slots Set) (owners []group.Index) {
	for span, owner := range m.Ranges() {
		if slices.ContainsFunc(slots, func(r Range) bool { return r.First <= span.Last && span.First <= r.Last }) {
			owners = append(owners, owner)
		}
	}
	slices.Sort(owners)
	return slices.Compact(owners)
}

// Move returns the next version of the map, in which a group has those slots too.
func (m *Map) Move(slots Set, to group.Index) *Map {
	var spans []Span
	for _, r := range slots {
		spans = append(spans, Span{r.First, to})
	}
	for whole, owner := range m.Ranges() {
		for _, r := range (Set{whole}).Without(slots) {
			spans = append(spans, Span{r.First, owner})
		}
	}
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	spans = slices.CompactFunc(spans, func(a, b Span) bool { return a.Owner == b.Owner })
	return &Map{Version: m.Version + 1, Layout: m.Layout, Spans: spans}
}
