package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"
)

// cell is a key's latest value in memory. An empty value says that the key is deleted.
type cell struct {
	key   string
	value []byte
	// created says that nothing under this layer has the key, so that a deletion need leave no trace.
	created bool
	// borrowed says that value lies within a record.
	borrowed bool
}

// vanished reports whether the key has come and gone.
func (c *cell) vanished() bool { return c.created && c.value == nil }

func byKey(a, b *cell) int { return strings.Compare(a.key, b.key) }

// table is a hash map that sorts its keys only when somebody scans: writes are many, scans few.
type table struct {
	cells map[string]*cell
	// order is nil until the first scan. It keeps vanished cells until they outnumber the others.
	order  []*cell
	sorted int // how much of order is in order
}

func (t *table) find(key []byte) *cell {
	if t == nil {
		return nil
	}
	return t.cells[string(key)]
}

// apply carries out records. It copies the values that outlast them all, so as to pin none of them.
func (t *table) apply(records [][]byte) {
	written := make([]*cell, 0, 32)
	for _, record := range records {
		eachKnownWrite(record, func(key, value []byte, created bool) {
			if c := t.set(key, value, created); !c.borrowed {
				c.borrowed, written = true, append(written, c)
			}
		})
	}
	for _, c := range written {
		c.value, c.borrowed = bytes.Clone(c.value), false
	}
}

func (t *table) set(key, value []byte, created bool) *cell {
	c := t.find(key)
	if c == nil {
		c = &cell{key: string(key), created: created}
		t.cells[c.key] = c
		if t.order != nil {
			t.order = append(t.order, c)
		}
	}
	if c.value = value; c.vanished() {
		delete(t.cells, c.key)
		if len(t.order) > 2*len(t.cells) {
			t.order, t.sorted = nil, 0
		}
	}
	return c
}

// from returns the cells from a key upward, in order. A vanished one may have a twin.
func (t *table) from(key string) []*cell {
	if t == nil {
		return nil
	}
	if t.order == nil {
		t.order = slices.Collect(maps.Values(t.cells))
	}
	if t.sorted < len(t.order) {
		added := slices.SortedFunc(slices.Values(t.order[t.sorted:]), byKey)
		// Merging from the top moves each old cell once.
		for i, end := len(added)-1, t.sorted; i >= 0; i-- {
			at, _ := slices.BinarySearchFunc(t.order[:end], added[i], byKey)
			copy(t.order[at+i+1:], t.order[at:end])
			t.order[at+i], end = added[i], at
		}
		t.sorted = len(t.order)
	}
	at, _ := slices.BinarySearchFunc(t.order, &cell{key: key}, byKey)
	return t.order[at:]
}

// A record is keys and values in turn, each with a uvarint length in front. A key's length is
// doubled, and is odd if the key was absent before.

var errBadRecord = errors.New("malformed record")

func appendWrite[T string | []byte](record []byte, key T, value []byte, created bool) []byte {
	head := 2 * uint64(len(key))
	if created {
		head++
	}
	record = append(binary.AppendUvarint(record, head), key...)
	return append(binary.AppendUvarint(record, uint64(len(value))), value...)
}

// cutField takes a field whose length is shifted up by some bits.
func cutField(record []byte, shift int) (field, rest []byte, ok bool) {
	n, k := binary.Uvarint(record)
	if n >>= shift; k <= 0 || n > uint64(len(record)-k) {
		return nil, nil, false
	}
	return record[k:][:n:n], record[k:][n:], true
}

// EachWrite visits a record's writes in order. A nil value deletes its key.
func EachWrite(record []byte, visit func(key, value []byte)) error {
	return eachWrite(record, func(key, value []byte, _ bool) { visit(key, value) })
}

func eachWrite(record []byte, visit func(key, value []byte, created bool)) error {
	for len(record) > 0 {
		key, rest, _ := cutField(record, 1)
		value, rest, ok := cutField(rest, 0)
		if !ok {
			return errBadRecord
		}
		if len(value) == 0 {
			value = nil
		}
		visit(key, value, record[0]&1 == 1)
		record = rest
	}
	return nil
}

// eachKnownWrite is eachWrite for a record that was made here, or has been checked.
func eachKnownWrite(record []byte, visit func(key, value []byte, created bool)) {
	if err := eachWrite(record, visit); err != nil {
		panic(err)
	}
}
