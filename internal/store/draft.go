package store

import (
	"bytes"
	"slices"
)

// Draft is a leader's view of its group: the applied state, under the writes that are not applied
// yet. Dropping the Draft undoes them.
//
// A write only extends a record. A hub's shards seldom read, so records are indexed when somebody does.
type Draft struct {
	base *Group
	// records holds those that are not applied, oldest first. The last one is open.
	records [][]byte
	retired uint64
	// usual is the size that a new record starts with.
	usual int

	// ahead has the writes that come before offset in records[indexed].
	ahead           map[string]draftCell
	indexed, offset int
}

type draftCell struct {
	cell
	record uint64 // the last that writes it, counted from the Draft's first
}

// NewDraft starts from what g has applied.
func NewDraft(g *Group) *Draft {
	return &Draft{base: g, records: [][]byte{nil}, ahead: map[string]draftCell{}}
}

func (d *Draft) index() {
	for ; ; d.indexed, d.offset = d.indexed+1, 0 {
		record := d.records[d.indexed]
		eachKnownWrite(record[d.offset:], func(key, value []byte, _ bool) {
			d.ahead[string(key)] = draftCell{cell{key, value}, d.retired + uint64(d.indexed)}
		})
		d.offset = len(record)
		if d.indexed == len(d.records)-1 {
			return
		}
	}
}

// Get returns nil if there is no such key. The caller must not change the result.
func (d *Draft) Get(key []byte) []byte {
	d.index()
	if c, found := d.ahead[string(key)]; found {
		return c.value
	}
	return d.base.Get(key)
}

// Scan visits the keys that begin with prefix and are not below from, until visit returns false.
func (d *Draft) Scan(prefix, from []byte, visit func(key, value []byte) bool) {
	if bytes.Compare(from, prefix) < 0 {
		from = prefix
	}
	d.index()
	var ahead []cell
	for _, c := range d.ahead {
		if within(c.key, prefix, from) {
			ahead = append(ahead, c.cell)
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

// Put stores value, which must not be empty.
func (d *Draft) Put(key, value []byte) { d.write(key, filled(value), false) }

// Create is Put for a key that is absent.
func (d *Draft) Create(key, value []byte) { d.write(key, filled(value), true) }

func filled(value []byte) []byte {
	if len(value) == 0 {
		panic("store: Put of an empty value")
	}
	return value
}

// Delete removes a key, if it is there.
func (d *Draft) Delete(key []byte) { d.write(key, nil, false) }

func (d *Draft) open() *[]byte { return &d.records[len(d.records)-1] }

func (d *Draft) write(key, value []byte, created bool) {
	open := d.open()
	if *open == nil {
		*open = make([]byte, 0, d.usual)
	}
	*open = appendWrite(*open, key, value, created)
}

// Written reports whether anything has been written since the last Seal.
func (d *Draft) Written() bool { return len(*d.open()) > 0 }

// Seal returns those writes as one record.
func (d *Draft) Seal() []byte {
	record := *d.open()
	d.records, d.usual = append(d.records, nil), min(len(record)+len(record)/4+256, 256<<10)
	return record
}

// Retire says that the group has applied the oldest sealed record.
func (d *Draft) Retire() {
	known := d.records[0]
	if d.indexed == 0 {
		known, d.offset = known[:d.offset], 0
	} else {
		d.indexed--
	}
	eachKnownWrite(known, func(key, _ []byte, _ bool) {
		if c, found := d.ahead[string(key)]; found && c.record == d.retired {
			delete(d.ahead, string(key))
		}
	})
	d.records = slices.Delete(d.records, 0, 1)
	d.retired++
}
