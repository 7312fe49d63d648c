package store

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
)

// Draft is a leader's view of its group: the applied state, under the writes that are not applied
// yet. Dropping the Draft undoes them.
type Draft struct {
	base   *Group
	ahead  map[string]*draftCell
	open   []*draftCell   // written since the last Seal
	sealed [][]*draftCell // one list for each record that is not applied, oldest first
}

type draftCell struct {
	cell
	// opened says whether the open record writes the key, and if so whether the key was absent before it.
	opened  struct{ written, created bool }
	records int // how many sealed records write it
}

// NewDraft starts from what g has applied.
func NewDraft(g *Group) *Draft { return &Draft{base: g, ahead: map[string]*draftCell{}} }

// Get returns nil if there is no such key. The caller must not change the result.
func (d *Draft) Get(key []byte) []byte {
	if c := d.ahead[string(key)]; c != nil {
		return c.value
	}
	return d.base.Get(key)
}

// Scan visits the keys that begin with prefix and are not below from, until visit returns false.
func (d *Draft) Scan(prefix, from []byte, visit func(key, value []byte) bool) {
	if bytes.Compare(from, prefix) < 0 {
		from = prefix
	}
	var ahead []*cell
	for key, c := range d.ahead {
		if key >= string(from) && strings.HasPrefix(key, string(prefix)) {
			ahead = append(ahead, &c.cell)
		}
	}
	slices.SortFunc(ahead, byKey)
	c := d.base.open(prefix, from, ahead)
	defer c.close()
	for {
		if key, value := c.next(); value == nil || !visit(key, value) {
			return
		}
	}
}

// Put keeps value, which must not be empty.
func (d *Draft) Put(key, value []byte) { d.set(key, filled(value), false) }

// Create is Put for a key that is absent.
func (d *Draft) Create(key, value []byte) { d.set(key, filled(value), true) }

func filled(value []byte) []byte {
	if len(value) == 0 {
		panic("store: Put of an empty value")
	}
	return value
}

// Delete removes a key, if it is there.
func (d *Draft) Delete(key []byte) { d.set(key, nil, false) }

func (d *Draft) set(key, value []byte, created bool) {
	c := d.ahead[string(key)]
	if c == nil {
		c = &draftCell{cell: cell{key: string(key)}}
		d.ahead[c.key] = c
	}
	c.value = value
	if !c.opened.written {
		c.opened.written, c.opened.created = true, created
		d.open = append(d.open, c)
	}
}

// Written reports whether anything has been written since the last Seal.
func (d *Draft) Written() bool { return len(d.open) > 0 }

// Seal returns those writes as one record, which holds each key once.
func (d *Draft) Seal() []byte {
	size := 0
	for _, c := range d.open {
		size += len(c.key) + len(c.value) + binary.MaxVarintLen32
	}
	record := make([]byte, 0, size)
	for _, c := range d.open {
		record = appendWrite(record, c.key, c.value, c.opened.created)
		c.opened.written = false
		c.records++
	}
	d.sealed, d.open = append(d.sealed, d.open), make([]*draftCell, 0, len(d.open))
	return record
}

// Retire says that the group has applied the oldest sealed record.
func (d *Draft) Retire() {
	for _, c := range d.sealed[0] {
		if c.records--; c.records == 0 && !c.opened.written {
			delete(d.ahead, c.key)
		}
	}
	d.sealed[0] = nil
	d.sealed = d.sealed[1:]
}
