package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"harborlane.example/spliced/internal/sys/prefetch"
)

// order is a table's index by key. A scan searches it, and walks only the entries that are newer. Writes never
// update it: it is extended when scans have spent about as long on those walks as that takes.
type order struct {
	// slots has the address of each entry that was live when it was added, in order of key.
	slots []uint64
	// end is how much of the entries it covers. Those are fixed.
	end uint64
	// walked counts the bytes of later entries that scans have read.
	walked int
}

// walksPerSort is how many walks over some entries cost as much as sorting them.
const walksPerSort = 16

// sorted returns the cells whose keys begin with prefix and are not below from. They are valid until the next add.
// With no prefix it leaves the order alone, so a checkpoint may call it while its group scans the same table.
func (t *table) sorted(prefix, from []byte) (cells []cell) {
	if len(prefix) == 0 {
		slots := t.sortedSince(0, t.used)
		cells = make([]cell, 0, len(slots))
		for _, c := range t.cells(slots[t.rank(slots, from):]) {
			cells = append(cells, c)
		}
		return cells
	}
	cells = t.search(prefix, from)
	for _, e := range t.entries.since(t.order.end) {
		if key := e.key(); bytes.HasPrefix(key, prefix) && bytes.Compare(key, from) >= 0 {
			cells = append(cells, cell{key, t.value(e)})
		}
	}
	slices.SortFunc(cells, byKey)
	return cells
}

// cells visits some entries, and loads those that come next, since their order is not that of their memory.
func (t *table) cells(slots []uint64) iter.Seq2[int, cell] {
	const ahead = 6
	return func(yield func(int, cell) bool) {
		for i, slot := range slots {
			if i+2*ahead < len(slots) {
				next := t.entry(slots[i+2*ahead])
				prefetch.Slice(next[:min(len(next), entryHead+usualKey)])
				prefetch.Slice(t.value(t.entry(slots[i+ahead])))
			}
			if e := t.entry(slot); !yield(i, cell{e.key(), t.value(e)}) {
				return
			}
		}
	}
}

// search is sorted for the entries that the order covers.
func (t *table) search(prefix, from []byte) (cells []cell) {
	o := &t.order
	newer := int(t.entries.end() - o.end)
	o.walked += newer
	if o.walked > walksPerSort*newer+8*len(o.slots) {
		t.extendOrder()
	}
	if bytes.Compare(from, prefix) < 0 {
		from = prefix
	}
	for _, slot := range o.slots[t.rank(o.slots, from):] {
		e := t.entry(slot)
		if !bytes.HasPrefix(e.key(), prefix) {
			break
		}
		if e[0]&free == 0 {
			cells = append(cells, cell{e.key(), t.value(e)})
		}
	}
	return cells
}

// rank counts the sorted slots whose keys are below key.
func (t *table) rank(slots []uint64, key []byte) int {
	return sort.Search(len(slots), func(i int) bool { return bytes.Compare(t.entry(slots[i]).key(), key) >= 0 })
}

// abbreviation has the first 16 bytes of an entry's key, so that a sort seldom has to fetch the entry from memory.
type abbreviation struct{ high, low, slot uint64 }

// sortedSince lists the live entries beyond an earlier end, as order.slots does. It expects about that many.
func (t *table) sortedSince(end uint64, expected int) []uint64 {
	list := make([]abbreviation, 0, expected)
	for address, e := range t.entries.since(end) {
		var start [16]byte
		copy(start[:], e.key())
		list = append(list, abbreviation{binary.BigEndian.Uint64(start[:]), binary.BigEndian.Uint64(start[8:]), address})
	}
	slices.SortFunc(list, func(a, b abbreviation) int {
		switch {
		case a.high != b.high:
			return cmp.Compare(a.high, b.high)
		case a.low != b.low:
			return cmp.Compare(a.low, b.low)
		}
		return bytes.Compare(t.entry(a.slot).key(), t.entry(b.slot).key())
	})
	slots := make([]uint64, len(list))
	for i := range list {
		slots[i] = list[i].slot
	}
	return slots
}

func (t *table) extendOrder() {
	o := &t.order
	added := t.sortedSince(o.end, int(t.entries.end()-o.end)/(entryHead+usualKey))
	// Merging from the back moves each old slot once, and reads few of their keys.
	old := len(o.slots)
	o.slots = append(o.slots, added...)
	for i, slot := range slices.Backward(added) {
		at := t.rank(o.slots[:old], t.entry(slot).key())
		copy(o.slots[at+i+1:], o.slots[at:old])
		o.slots[at+i], old = slot, at
	}
	o.end, o.walked = t.entries.end(), 0
	t.entries.fix()
}
