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

// table is a list of records, and an index that finds each key's last write in them. Values stay where
// they are, and a record is indexed only once somebody reads, which on a follower is the checkpoint.
//
// The index has no pointers: as a Go map it was half of all that the collector had to scan on a hub.
type table struct {
	records [][]byte
	// indexed counts the records that the index covers, and lag the bytes of the others.
	indexed, lag int
	// shifting says that what lies under the table can change, so that no deletion is needless.
	shifting bool
	// expected is how many keys to make room for at first.
	expected int

	entries []byte
	// slots hold the low bits of a key's hash over its entry's offset plus one. Zero is empty.
	slots []uint64
	used  int
	// vacant begins a list of the free entries for each length of key, with an offset plus one.
	vacant map[int]uint64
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

func (t *table) value(e entry) []byte {
	end, length := le.Uint32(e[5:]), le.Uint32(e[9:])
	if length == 0 {
		return nil
	}
	return t.records[le.Uint32(e[1:])][end-length : end : end]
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

// add takes a well-formed record, which must not change while the table has it.
func (t *table) add(record []byte) {
	t.records, t.lag = append(t.records, record), t.lag+len(record)
}

// get returns a part of one of the records.
func (t *table) get(key []byte) (value []byte, found bool) {
	t.index(0)
	if t.used > 0 {
		if slot := t.slots[t.find(key, tagOf(key))]; slot != 0 {
			return t.value(t.entry(slot)), true
		}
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
	t.records, t.entries, t.indexed, t.lag, t.used = t.records[:0], t.entries[:0], 0, 0, 0
}

type write struct {
	key     []byte
	tag     uint64
	place   place
	created bool
}

// index catches up, until no more than lag bytes are left. Writes go in volleys, so that their cache
// misses overlap.
func (t *table) index(lag int) {
	if t.lag <= lag {
		return
	}
	v := volleys.Get().(*volley)
	defer volleys.Put(v)
	var key []byte
	count := 0
	for ; t.lag > lag; t.indexed++ {
		r := reader{record: t.records[t.indexed]}
		for r.next() {
			w := &v[count]
			key = append(append(w.key[:0], key[:r.shared]...), r.rest...)
			*w = write{key, tagOf(key), place{uint32(t.indexed), uint32(r.offset), uint32(len(r.value))}, r.created}
			count++
			if count == len(v) {
				t.land(v[:])
				count = 0
			}
		}
		t.lag -= len(r.record)
	}
	t.land(v[:count])
}

// volley has a buffer for each write's key.
type volley [32]write

var volleys = sync.Pool{New: func() any { return new(volley) }}

func (t *table) land(writes []write) {
	if len(writes) == 0 {
		return
	}
	if need := t.used + len(writes); 3*need > 2*len(t.slots) {
		t.grow(max(need, t.expected))
	}
	t.fetch(writes)
	for i := range writes {
		t.set(&writes[i])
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

func (t *table) set(w *write) {
	i := t.find(w.key, w.tag)
	if t.slots[i] == 0 {
		t.slots[i] = w.tag | t.newEntry(w.key, w.created && !t.shifting)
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
	if t.vacant == nil {
		t.vacant = map[int]uint64{}
	}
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
