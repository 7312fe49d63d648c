package store

import (
	"bytes"
	"slices"
)

// Pinned is a Snapshot that costs the group's goroutine next to nothing. Another goroutine reads it, and does the
// indexing and sorting. It must be closed before the DB is.
type Pinned struct {
	snapshot Snapshot
	space    space
	// These are dropped once they have been sorted into the snapshot.
	records [][]byte
	frozen  func() *table
}

// Pin captures what the group has applied.
func (g *Group) Pin() *Pinned {
	stored := Group{db: g.db, space: g.space, inPebble: g.inPebble}
	return &Pinned{Snapshot{cursor: stored.open(nil, nil, nil)}, g.space, slices.Clone(g.dirty.records), g.frozen}
}

func (p *Pinned) sort() {
	layers := &p.snapshot.cursor.layers
	if p.records != nil {
		var recent table
		for _, record := range p.records {
			recent.add(record)
		}
		layers[1] = recent.sorted(nil, nil)
	}
	if p.frozen != nil {
		layers[2] = p.frozen().sorted(nil, nil)
	}
	p.records, p.frozen = nil, nil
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

// Read is a Snapshot's. The caller must check the DB's Err before it takes nil for the end.
func (p *Pinned) Read(size int) []byte {
	p.sort()
	return p.snapshot.Read(size)
}

// Close may be called more than once.
func (p *Pinned) Close() {
	p.records, p.frozen = nil, nil
	p.snapshot.Close()
}
