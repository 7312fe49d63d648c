package store

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"
)

// cell is a key's latest value in memory. A nil value says that the key is deleted.
type cell struct{ key, value []byte }

func byKey(a, b cell) int { return bytes.Compare(a.key, b.key) }

func within(key, prefix, from []byte) bool {
	return bytes.HasPrefix(key, prefix) && bytes.Compare(key, from) >= 0
}

// table is a hash table without pointers. As a Go map it was half of all that the collector had to
// scan on a hub. A write appends an entry, so keys and values that have been handed out never change.
type table struct {
	entries []byte
	// slots hold the top bits of a key's hash over its entry's offset plus one. Zero is empty.
	slots []uint64
	used  int
}

const (
	offsetBits = 40
	offsetMask = 1<<offsetBits - 1
)

var seed = maphash.MakeSeed()

// An entry is a byte of flags, the lengths of its key and value, and both of those.
type entry []byte

const entryHead = 9

const (
	// superseded says that a later entry has the key.
	superseded = 1 << iota
	// created says that nothing under this table has the key, so that a deletion need leave no trace.
	created
)

func (e entry) cell() cell {
	keyEnd := entryHead + int(binary.LittleEndian.Uint32(e[1:]))
	c := cell{key: e[entryHead:keyEnd:keyEnd]}
	if end := keyEnd + int(binary.LittleEndian.Uint32(e[5:])); end > keyEnd {
		c.value = e[keyEnd:end:end]
	}
	return c
}

func (t *table) entry(slot uint64) entry { return t.entries[slot&offsetMask-1:] }

// slot returns the one that holds a key, or the empty one that would.
func (t *table) slot(key []byte) (slot *uint64, tag uint64) {
	hash, mask := maphash.Bytes(seed, key), uint64(len(t.slots)-1)
	tag = hash &^ offsetMask
	for i := hash & mask; ; i = (i + 1) & mask {
		if s := t.slots[i]; s == 0 || s&^offsetMask == tag && bytes.Equal(t.entry(s).cell().key, key) {
			return &t.slots[i], tag
		}
	}
}

func (t *table) get(key []byte) (value []byte, found bool) {
	if t.used > 0 {
		if slot, _ := t.slot(key); *slot != 0 {
			return t.entry(*slot).cell().value, true
		}
	}
	return nil, false
}

func (t *table) set(key, value []byte, isNew bool) {
	if size := entryHead + len(key) + len(value); 4*t.used >= 3*len(t.slots) || size > cap(t.entries)-len(t.entries) {
		t.rebuild(size)
	}
	slot, tag := t.slot(key)
	var flags byte
	if *slot != 0 {
		old := t.entry(*slot)
		flags = old[0]
		old[0] |= superseded
	} else if t.used++; isNew {
		flags = created
	}
	*slot = tag | uint64(len(t.entries)+1)
	e := binary.LittleEndian.AppendUint32(append(t.entries, flags), uint32(len(key)))
	t.entries = append(append(binary.LittleEndian.AppendUint32(e, uint32(len(value))), key...), value...)
}

// each visits the cells, except those that have come and gone.
func (t *table) each(visit func(c cell, isNew bool)) {
	for e := entry(t.entries); len(e) > 0; {
		c, isNew := e.cell(), e[0]&created != 0
		if e[0]&superseded == 0 && (c.value != nil || !isNew) {
			visit(c, isNew)
		}
		e = e[entryHead+len(c.key)+len(c.value):]
	}
}

// rebuild drops what is dead, and leaves room for as much again as is left, and for size bytes.
func (t *table) rebuild(size int) {
	old, cells := *t, 0
	old.each(func(c cell, _ bool) { cells, size = cells+1, size+entryHead+len(c.key)+len(c.value) })
	// Room in proportion to what has passed through spares a small, busy table frequent rebuilds.
	spare := min(cap(old.entries), 512<<10)
	*t = table{entries: make([]byte, 0, 2*size+spare), slots: make([]uint64, 8<<bits.Len(uint(cells/4+spare/512)))}
	old.each(func(c cell, isNew bool) { t.set(c.key, c.value, isNew) })
}

// sorted returns the cells whose keys begin with prefix and are not below from.
func (t *table) sorted(prefix, from []byte) (cells []cell) {
	t.each(func(c cell, _ bool) {
		if within(c.key, prefix, from) {
			cells = append(cells, c)
		}
	})
	slices.SortFunc(cells, byKey)
	return cells
}
