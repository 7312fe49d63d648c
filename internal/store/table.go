package store

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
)

// cell is a key's latest value in memory. An empty value says that the key is deleted.
type cell struct {
	key   string
	value []byte
}

func byKey(a, b *cell) int { return strings.Compare(a.key, b.key) }

// table is a hash map that sorts its keys only when somebody scans: writes are many, scans few.
type table struct {
	cells  map[string]*cell
	order  []*cell
	sorted int // how much of order is in order
}

func (t *table) find(key []byte) *cell {
	if t == nil {
		return nil
	}
	return t.cells[string(key)]
}

func (t *table) set(key, value []byte) {
	if c := t.find(key); c != nil {
		c.value = value
		return
	}
	c := &cell{string(key), value}
	t.cells[c.key] = c
	t.order = append(t.order, c)
}

// from returns the cells from a key upward, in order.
func (t *table) from(key string) []*cell {
	if t == nil {
		return nil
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

// A record is keys and values in turn, each with a uvarint length in front.

var errBadRecord = errors.New("malformed record")

func appendField[T string | []byte](record []byte, field T) []byte {
	return append(binary.AppendUvarint(record, uint64(len(field))), field...)
}

func cutField(record []byte) (field, rest []byte, ok bool) {
	n, k := binary.Uvarint(record)
	if k <= 0 || n > uint64(len(record)-k) {
		return nil, nil, false
	}
	return record[k:][:n:n], record[k:][n:], true
}

// EachWrite visits a record's writes in order. A nil value deletes its key.
func EachWrite(record []byte, visit func(key, value []byte)) error {
	for len(record) > 0 {
		key, rest, _ := cutField(record)
		value, rest, ok := cutField(rest)
		if !ok {
			return errBadRecord
		}
		if len(value) == 0 {
			value = nil
		}
		visit(key, value)
		record = rest
	}
	return nil
}
