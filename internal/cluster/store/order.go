package store

import (
	"bytes"
	"slices"
	"sort"
)

// order is a table's index by key. A scan searches it, and walks only the entries that are newer. Writes never
// update it: it is extended when scans have spent about as long on those walks as that takes.
type order struct {
	// slots has the offset plus one of each entry that was live when it was added, in order of key.
	slots []uint64
	// end is how much of the entries it covers. Those are never reused, so even a free one keeps its key.
	end int
	// walked counts the bytes of later entries that scans have read.
	walked int
}

// walksPerSort is how many walks over some entries cost as much as sorting them.
const walksPerSort = 16

// sorted returns the cells whose keys begin with prefix and are not below from. The keys are valid until the next add.
// With no prefix it leaves the order alone, so a checkpoint may call it while its group scans the same table.
func (t *table) sorted(prefix, from []byte) (cells []cell) {
	t.index(0)
	rest := t.entries
	if len(prefix) == 0 {
		cells = make([]cell, 0, t.used)
	} else {
		cells = t.search(prefix, from)
		rest = t.entries[t.order.end:]
	}
	for e := entry(rest); len(e) > 0; e = e.next() {
		if key := e.key(); e[0]&free == 0 && bytes.HasPrefix(key, prefix) && bytes.Compare(key, from) >= 0 {
			cells = append(cells, cell{key, t.value(e)})
		}
	}
	slices.SortFunc(cells, byKey)
	return cells
}

// search is sorted for the entries that the order covers.
func (t *table) search(prefix, from []byte) (cells []cell) {
	o := &t.order
	newer := len(t.entries) - o.end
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

func (t *table) extendOrder() {
	o := &t.order
	var added []uint64
	for e := entry(t.entries[o.end:]); len(e) > 0; e = e.next() {
		if e[0]&free == 0 {
			added = append(added, uint64(len(t.entries)-len(e)+1))
		}
	}
	slices.SortFunc(added, func(a, b uint64) int { return bytes.Compare(t.entry(a).key(), t.entry(b).key()) })
	// Merging from the back moves each old slot once, and reads few of their keys.
	old := len(o.slots)
	o.slots = append(o.slots, added...)
	for i, slot := range slices.Backward(added) {
		at := t.rank(o.slots[:old], t.entry(slot).key())
		copy(o.slots[at+i+1:], o.slots[at:old])
		o.slots[at+i], old = slot, at
	}
	o.end, o.walked = len(t.entries), 0
	clear(t.vacant)
}
