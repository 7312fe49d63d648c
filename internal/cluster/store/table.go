package store

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"
)

// cell is a key's latest value in memory. A nil value says that the key is deleted.
type cell struct{ key, value []byte }

func byKey(a, b cell) int { return bytes.Compare(a.key, b.key) }

// table is a list of records, and an index that finds each key's last write in them. Values stay where they are.
//
// The index has no pointers: as a Go map it was half of all that the collector had to scan on a hub.
type table struct {
	records [][]byte
	// squashed counts the first of those, which Squash has made. They hold only values.
	squashed int
	// shifting says that what lies under the table can change, so that no deletion is needless.
	shifting bool
	// expected is how many keys to make room for at first.
	expected int

	entries []byte
	// slots hold the low bits of a key's hash over its entry's offset plus one. Zero is empty.
	slots []uint64
	used  int
	// vacant begins a list of the free entries for each length of key, with an offset plus one.
	vacant []uint64
	order  order
	// fetched is written only so that the reads of fetch are not compiled away.
	fetched uint64
}

const (
	offsetBits = 36
	offsetMask = 1<<offsetBits - 1
)

var (
	seed = maphash.MakeSeed()
	le   = binary.LittleEndian
)

// An entry is a byte of flags, a place, the length of its key u32, and the key. A free one has the next
// on its list instead of a place.
type entry []byte

// place is where a value is: the number of its record, its end and its length.
type place [3]uint32

const (
	entryHead = 17
	usualKey  = 23
)

const (
	free = 1 << iota
	// created says that nothing under this table has the key, so that a deletion need leave no trace.
	created
)

func (e entry) key() []byte {
	end := entryHead + int(le.Uint32(e[13:]))
	return e[entryHead:end:end]
}

func (e entry) next() entry { return e[entryHead+len(e.key()):] }

func (e entry) setPlace(p place) {
	le.PutUint32(e[1:], p[0])
	le.PutUint32(e[5:], p[1])
	le.PutUint32(e[9:], p[2])
}

func (e entry) record() int { return int(le.Uint32(e[1:])) }

func (e entry) valueLength() int { return int(le.Uint32(e[9:])) }

func (t *table) value(e entry) []byte {
	end, length := le.Uint32(e[5:]), le.Uint32(e[9:])
	if length == 0 {
		return nil
	}
	return t.records[e.record()][end-length : end : end]
}

func (t *table) entry(slot uint64) entry { return t.entries[slot&offsetMask-1:] }

func tagOf(key []byte) uint64 { return maphash.Bytes(seed, key) << offsetBits }

// home is where the search for a tag, or a slot's key, begins.
func (t *table) home(tag uint64) int { return int(tag>>offsetBits) & (len(t.slots) - 1) }

// find returns the slot that holds a key, or the empty one that would.
func (t *table) find(key []byte, tag uint64) int {
	for i := t.home(tag); ; i = (i + 1) & (len(t.slots) - 1) {
		if s := t.slots[i]; s == 0 || s&^offsetMask == tag && bytes.Equal(t.entry(s).key(), key) {
			return i
		}
	}
}

// lookUp returns nil if the table has no write of the key.
func (t *table) lookUp(key []byte) entry {
	if t.used > 0 {
		if slot := t.slots[t.find(key, tagOf(key))]; slot != 0 {
			return t.entry(slot)
		}
	}
	return nil
}

// get returns a part of one of the records.
func (t *table) get(key []byte) (value []byte, found bool) {
	if e := t.lookUp(key); e != nil {
		return t.value(e), true
	}
	return nil, false
}

// reset forgets all records. It keeps the index's memory if that is little.
func (t *table) reset() {
	if len(t.slots) > 1<<10 {
		*t = table{shifting: t.shifting}
		return
	}
	clear(t.records)
	clear(t.slots)
	clear(t.vacant)
	t.order = order{}
	t.records, t.entries, t.squashed, t.used = t.records[:0], t.entries[:0], 0, 0
}

// tableOf indexes records that are not applied yet. Applying them reports any error.
func tableOf(records [][]byte) *table {
	t := &table{shifting: true}
	for _, record := range records {
		_ = t.add(record)
	}
	return t
}

// copy returns a table that can only be sorted, and that later writes to this one do not change.
func (t *table) copy() *table {
	return &table{records: slices.Clone(t.records), entries: slices.Clone(t.entries), used: t.used}
}

// write is one of a volley's. Its key is from start to end in the volley's keys.
type write struct {
	tag        uint64
	start, end uint32
	place      place
	created    bool
}

// volley is some writes that are indexed together, so that their cache misses overlap.
type volley struct {
	writes [32]write
	keys   []byte
}

func (v *volley) key(w *write) []byte { return v.keys[w.start:w.end] }

var volleys = sync.Pool{New: func() any { return new(volley) }}

// add indexes a record, which must not change while the table has it. Of a malformed one it takes a part.
func (t *table) add(record []byte) error {
	v := volleys.Get().(*volley)
	defer volleys.Put(v)
	number := uint32(len(t.records))
	t.records = append(t.records, record)
	r, keys, last, count := reader{record: record}, v.keys[:0], 0, 0
	for r.next() {
		start := len(keys)
		keys = append(append(keys, keys[last:last+r.shared]...), r.rest()...)
		v.writes[count] = write{0, uint32(start), uint32(len(keys)), place{number, uint32(r.offset), uint32(r.length)}, r.created}
		last, count = start, count+1
		if count == len(v.writes) {
			v.keys = keys
			t.land(v, count)
			keys, last, count = append(keys[:0], keys[last:]...), 0, 0
		}
	}
	v.keys = keys
	t.land(v, count)
	return r.err()
}

// land indexes the first writes of a volley.
func (t *table) land(v *volley, count int) {
	writes := v.writes[:count]
	if need := t.used + count; 3*need > 2*len(t.slots) {
		t.grow(max(need, t.expected))
	}
	for i := range writes {
		writes[i].tag = tagOf(v.key(&writes[i]))
	}
	t.fetch(writes)
	for i := range writes {
		t.set(v.key(&writes[i]), &writes[i])
	}
}

// fetch reads what set will, in loops without a branch to wait on.
func (t *table) fetch(writes []write) {
	var sum uint64
	entries := t.entries[:cap(t.entries)]
	for i := range writes {
		sum += t.slots[t.home(writes[i].tag)]
	}
	for i := range writes {
		sum += uint64(entries[t.slots[t.home(writes[i].tag)]&offsetMask])
	}
	t.fetched = sum
}

func (t *table) set(key []byte, w *write) {
	i := t.find(key, w.tag)
	if t.slots[i] == 0 {
		// A Backfill can put a row of penalty history under the table that created it.
		t.slots[i] = w.tag | t.newEntry(key, w.created && !t.shifting && !inHistory(key))
		t.used++
	}
	e := t.entry(t.slots[i])
	if w.place[2] == 0 && e[0]&created != 0 {
		t.remove(i)
	} else {
		e.setPlace(w.place)
	}
}

// newEntry returns an offset plus one.
func (t *table) newEntry(key []byte, isNew bool) uint64 {
	for len(t.vacant) <= len(key) {
		t.vacant = append(t.vacant, 0)
	}
	at := t.vacant[len(key)]
	if at != 0 {
		t.vacant[len(key)] = le.Uint64(t.entry(at)[1:])
	} else {
		at = uint64(len(t.entries) + 1)
		t.entries = append(t.entries, make([]byte, entryHead+len(key))...)
	}
	e := t.entry(at)
	e[0] = 0
	if isNew {
		e[0] = created
	}
	le.PutUint32(e[13:], uint32(len(key)))
	copy(e[entryHead:], key)
	return at
}

// remove empties a slot, and moves up those whose search would otherwise end there.
func (t *table) remove(hole int) {
	e := t.entry(t.slots[hole])
	e[0] = free
	if at := t.slots[hole] & offsetMask; at > uint64(t.order.end) {
		le.PutUint64(e[1:], t.vacant[len(e.key())])
		t.vacant[len(e.key())] = at
	}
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
	t.entries = slices.Grow(t.entries, (2*len(t.slots)/3-t.used+1)*(entryHead+usualKey))
}
