package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Pinned is a Snapshot that costs the group's goroutine only a copy of its index. Another goroutine reads it, and does the
// sorting. It must be closed before the DB is.
type Pinned struct {
	snapshot Snapshot
	space    space
	// These are dropped once they have been sorted into the snapshot.
	later         [][]byte
	dirty, frozen *table
}

// Pin captures what the group has applied, under some later records that must never change.
func (g *Group) Pin(later ...[]byte) *Pinned {
	stored := Group{db: g.db, space: g.space, inPebble: g.inPebble}
	return &Pinned{Snapshot{cursor: stored.open(nil, nil, nil)}, g.space, slices.Clone(later), g.dirty.copy(), g.frozen}
}

func (p *Pinned) sort() {
	if p.dirty == nil {
		return
	}
	for i, t := range []*table{tableOf(p.later), p.dirty, p.frozen} {
		if t != nil {
			p.snapshot.cursor.layers[i] = t.sorted(nil, nil)
		}
	}
	p.later, p.dirty, p.frozen = nil, nil, nil
}

// Get returns nil if there is no such key. It must come before the first Read.
func (p *Pinned) Get(key []byte) []byte {
	p.sort()
	c := p.snapshot.cursor
	for _, layer := range c.layers {
		if i, found := slices.BinarySearchFunc(layer, cell{key: key}, byKey); found {
			return layer[i].value
		}
	}
	if c.stored == nil {
		return nil
	}
	defer c.stored.First()
	if c.stored.SeekGE(p.space.key(nil, key)) && bytes.Equal(c.stored.Key()[c.skip:], key) {
		return bytes.Clone(c.stored.Value())
	}
	return nil
}

// Scan is a Draft's. Like Get, it must come before the first Read.
func (p *Pinned) Scan(prefix, from []byte, visit func(key, value []byte) bool) {
	if bytes.Compare(from, prefix) < 0 {
		from = prefix
	}
	p.sort()
	c := *p.snapshot.cursor
	if c.stored != nil {
		var err error
		if c.stored, err = c.stored.Clone(pebble.CloneOptions{}); err != nil {
			c.db.fail(err)
			return
		}
		defer c.close()
	}
	c.seek(from)
	for {
		if key, value := c.next(); value == nil || !bytes.HasPrefix(key, prefix) || !visit(key, value) {
			return
		}
	}
}

// Read is a Snapshot's. The caller must check the DB's Err and BadReads before it takes nil for the end.
func (p *Pinned) Read(size int) []byte {
	p.sort()
	return p.snapshot.Read(size)
}

// Close may be called more than once.
func (p *Pinned) Close() {
	p.later, p.dirty, p.frozen = nil, nil, nil
	p.snapshot.Close()
}
