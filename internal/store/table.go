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

// size is that of the cell's entry.
func (c cell) size() int { return entryHead + len(c.key) + len(c.value) }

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
	// live is how much each would visit.
	live struct{ cells, bytes int }
	// fetched is written only so that the reads of fetch are not compiled away.
	fetched uint64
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
func (t *table) slot(key []byte, hash uint64) *uint64 {
	mask, tag := uint64(len(t.slots)-1), hash&^offsetMask
	for i := hash & mask; ; i = (i + 1) & mask {
		if s := t.slots[i]; s == 0 || s&^offsetMask == tag && bytes.Equal(t.entry(s).cell().key, key) {
			return &t.slots[i]
		}
	}
}

func (t *table) get(key []byte) (value []byte, found bool) {
	if t.used > 0 {
		if slot := t.slot(key, maphash.Bytes(seed, key)); *slot != 0 {
			return t.entry(*slot).cell().value, true
		}
	}
	return nil, false
}

// volley gathers writes to a table, so that their cache misses overlap.
type volley struct {
	table  *table
	count  int
	writes [32]write
}

type write struct {
	cell
	hash  uint64
	isNew bool
}

func (v *volley) add(key, value []byte, isNew bool) {
	v.writes[v.count] = write{cell{key, value}, maphash.Bytes(seed, key), isNew}
	v.count++
	if v.count == len(v.writes) {
		v.land()
	}
}

func (v *volley) land() {
	t, writes := v.table, v.writes[:v.count]
	v.count = 0
	if len(writes) == 0 {
		return
	}
	size := 0
	for i := range writes {
		size += writes[i].size()
	}
	if 4*(t.used+len(writes)) > 3*len(t.slots) || size > cap(t.entries)-len(t.entries) {
		t.rebuild(len(writes), size)
	}
	t.fetch(writes)
	for i := range writes {
		t.set(&writes[i])
	}
}

// fetch reads what set will, in loops without a branch to wait on.
func (t *table) fetch(writes []write) {
	var sum uint64
	mask, entries := uint64(len(t.slots)-1), t.entries[:cap(t.entries)]
	for i := range writes {
		sum += t.slots[writes[i].hash&mask]
	}
	for i := range writes {
		sum += uint64(entries[t.slots[writes[i].hash&mask]&offsetMask])
	}
	t.fetched = sum
}

func (t *table) set(w *write) {
	slot := t.slot(w.key, w.hash)
	var flags byte
	if *slot != 0 {
		old := t.entry(*slot)
		flags = old[0]
		t.count(old.cell(), flags, -1)
		old[0] |= superseded
	} else if t.used++; w.isNew {
		flags = created
	}
	t.count(w.cell, flags, 1)
	*slot = w.hash&^offsetMask | uint64(len(t.entries)+1)
	e := binary.LittleEndian.AppendUint32(append(t.entries, flags), uint32(len(w.key)))
	t.entries = append(append(binary.LittleEndian.AppendUint32(e, uint32(len(w.value))), w.key...), w.value...)
}

// traceless says that a key has come and gone.
func traceless(c cell, flags byte) bool { return c.value == nil && flags&created != 0 }

func (t *table) count(c cell, flags byte, sign int) {
	if !traceless(c, flags) {
		t.live.cells, t.live.bytes = t.live.cells+sign, t.live.bytes+sign*c.size()
	}
}

// each visits the cells that are not traceless.
func (t *table) each(visit func(c cell, isNew bool)) {
	for e := entry(t.entries); len(e) > 0; {
		c := e.cell()
		if e[0]&superseded == 0 && !traceless(c, e[0]) {
			visit(c, e[0]&created != 0)
		}
		e = e[c.size():]
	}
}

// rebuild drops what is dead, and leaves room for as much again as is left, and for so many more
// cells and bytes.
func (t *table) rebuild(cells, size int) {
	old := *t
	cells, size = cells+old.live.cells, size+old.live.bytes
	// Room in proportion to what has passed through spares a small, busy table frequent rebuilds.
	spare := min(cap(old.entries), 512<<10)
	*t = table{entries: make([]byte, 0, 2*size+spare), slots: make([]uint64, 8<<bits.Len(uint(cells/4+spare/512)))}
	v := volley{table: t}
	old.each(func(c cell, isNew bool) { v.add(c.key, c.value, isNew) })
	v.land()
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
