package store

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"

	"harborlane.example/spliced/internal/sys/prefetch"
)

// cell is a key's latest value in memory. A nil value says that the key is deleted.
type cell struct{ key, value []byte }

func byKey(a, b cell) int { return bytes.Compare(a.key, b.key) }

// table has the last write of each key in some records. It keeps nothing of a record but its own copies, and the keys and values
// that it returns are valid only until the next add, unless it has been told to share them.
//
// It has next to no pointers: as a Go map it was half of all that the collector had to scan on a hub.
type table struct {
	// shifting says that what lies under the table can change, so that no deletion is needless.
	shifting bool
	// expected is how many keys to make room for at first.
	expected int

	// slots hold the low bits of a key's hash over its entry's address. Zero is empty.
	slots   []uint64
	used    int
	entries entries
	values  values
	order   order
}

const (
	addressBits = 36
	addressMask = 1<<addressBits - 1
)

var seed = maphash.MakeSeed()

func (t *table) value(e entry) []byte { return t.values.at(e.place()) }

func (t *table) entry(slot uint64) entry { return t.entries.at(slot & addressMask) }

// bytes is about how much memory the table needs. A key has up to three slots.
func (t *table) bytes() int { return t.values.bytes + t.entries.bytes + 3*8*t.used }

func tagOf(key []byte) uint64 { return maphash.Bytes(seed, key) << addressBits }

// home is where the search for a tag, or a slot's key, begins.
func (t *table) home(tag uint64) int { return int(tag>>addressBits) & (len(t.slots) - 1) }

// find returns the slot that holds a key, or the empty one that would.
func (t *table) find(key []byte, tag uint64) int {
	for i := t.home(tag); ; i = (i + 1) & (len(t.slots) - 1) {
		if s := t.slots[i]; s == 0 || s&^addressMask == tag && bytes.Equal(t.entry(s).key(), key) {
			return i
		}
	}
}

// get returns a copy of the value.
func (t *table) get(key []byte) (value []byte, found bool) {
	if t.used > 0 {
		if slot := t.slots[t.find(key, tagOf(key))]; slot != 0 {
			return bytes.Clone(t.value(t.entry(slot))), true
		}
	}
	return nil, false
}

// reset forgets all writes of a table that has shared nothing. It keeps its memory if that is little.
func (t *table) reset() {
	if len(t.slots) > 1<<10 {
		*t = table{shifting: t.shifting}
		return
	}
	clear(t.slots)
	t.entries.reset()
	t.values.reset()
	t.order, t.used = order{}, 0
}

// tableOf indexes records that are not applied yet. Applying them reports any error.
func tableOf(records [][]byte) *table {
	t := &table{shifting: true}
	for _, record := range records {
		_ = t.add(record)
	}
	return t
}

// share keeps the keys and values that the table has returned as they are, until release is called.
func (t *table) share() (release func()) {
	t.entries.fix()
	_, release = t.values.share()
	return release
}

// copy returns a table that can only be read, until release is called. Later writes to this one do not change it.
func (t *table) copy() (_ *table, release func()) {
	values, release := t.values.share()
	return &table{slots: slices.Clone(t.slots), used: t.used, entries: t.entries.copy(), values: values}, release
}

// write is one of a volley's. Its key is from start to end in the volley's keys, and its value ends at valueEnd in the record.
type write struct {
	tag              uint64
	start, end       uint32
	valueEnd, length uint32
	created          bool
}

// volley is some writes that are indexed together, so that their cache misses overlap.
type volley struct {
	writes [32]write
	keys   []byte
}

func (v *volley) key(w *write) []byte { return v.keys[w.start:w.end] }

var volleys = sync.Pool{New: func() any { return new(volley) }}

// add takes a record's writes. Of a malformed one it takes a part.
func (t *table) add(record []byte) error {
	_, err := t.addAndFind(record, 0)
	return err
}

// addAndFind is add and Find in one pass.
func (t *table) addAndFind(record []byte, key byte) (found []byte, _ error) {
	v := volleys.Get().(*volley)
	defer volleys.Put(v)
	r, keys, last, count := reader{record: record}, v.keys[:0], 0, 0
	for r.next() {
		start := len(keys)
		keys = append(append(keys, keys[last:last+r.shared]...), r.rest()...)
		if len(keys) == start+1 && keys[start] == key {
			found = r.value()
		}
		v.writes[count] = write{0, uint32(start), uint32(len(keys)), uint32(r.offset), uint32(r.length), r.created}
		last, count = start, count+1
		if count == len(v.writes) {
			v.keys = keys
			t.land(v, count, record)
			keys, last, count = append(keys[:0], keys[last:]...), 0, 0
		}
	}
	v.keys = keys
	t.land(v, count, record)
	return found, r.err()
}

// land takes the first writes of a volley.
func (t *table) land(v *volley, count int, record []byte) {
	writes := v.writes[:count]
	if need := t.used + count; 3*need > 2*len(t.slots) {
		t.grow(max(need, t.expected))
	}
	for i := range writes {
		writes[i].tag = tagOf(v.key(&writes[i]))
	}
	t.fetch(writes)
	for i := range writes {
		w := &writes[i]
		t.set(v.key(w), record[w.valueEnd-w.length:w.valueEnd], w)
	}
}

// fetch loads what set will need, in loops that do not wait for what they ask for.
func (t *table) fetch(writes []write) {
	for i := range writes {
		prefetch.First(&t.slots[t.home(writes[i].tag)])
	}
	var likely [len(volley{}.writes)]entry
	n := 0
	for i := range writes {
		tag := writes[i].tag
		for j := t.home(tag); t.slots[j] != 0; j = (j + 1) & (len(t.slots) - 1) {
			if t.slots[j]&^addressMask == tag {
				likely[n] = t.entry(t.slots[j])
				prefetch.Slice(likely[n][:min(len(likely[n]), entryHead+int(writes[i].end-writes[i].start))])
				n++
				break
			}
		}
	}
	for _, e := range likely[:n] {
		prefetch.Slice(t.value(e))
	}
}

func (t *table) set(key, value []byte, w *write) {
	i := t.find(key, w.tag)
	if t.slots[i] == 0 {
		var flags byte
		// A Backfill can put a row of penalty history under the table that created it.
		if w.created && !t.shifting && !inHistory(key) {
			flags = created
		}
		t.slots[i] = w.tag | t.entries.add(key, flags)
		t.used++
	}
	e := t.entry(t.slots[i])
	t.values.free(e.place())
	if len(value) == 0 && e[0]&created != 0 {
		t.remove(i)
	} else {
		e.setPlace(t.values.add(value))
	}
}

// remove empties a slot, and moves up those whose search would otherwise end there.
func (t *table) remove(hole int) {
	t.entries.remove(t.slots[hole] & addressMask)
	mask := len(t.slots) - 1
	for i := (hole + 1) & mask; t.slots[i] != 0; i = (i + 1) & mask {
		if (i-t.home(t.slots[i]))&mask >= (i-hole)&mask {
			t.slots[hole], hole = t.slots[i], i
		}
	}
	t.slots[hole] = 0
	t.used--
}

// grow makes room for so many keys in all.
func (t *table) grow(keys int) {
	old := t.slots
	t.slots = make([]uint64, 1<<bits.Len(uint(3*keys/2)))
	for _, slot := range old {
		if slot != 0 {
			i := t.home(slot)
			for t.slots[i] != 0 {
				i = (i + 1) & (len(t.slots) - 1)
			}
			t.slots[i] = slot
		}
	}
}
