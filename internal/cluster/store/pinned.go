package store

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"harborlane.example/spliced/internal/base/codec"
)

// Pinned is a Snapshot that costs the group's goroutine only a copy of its index. Another goroutine reads it, and does the
// sorting. It must be closed before the DB is.
type Pinned struct {
	snapshot        Snapshot
	sorted, reading bool
	salvages        bool
	damage          error
	// tables lie over the store, newest first. The last may be nil.
	tables []*table
}

// Pin captures what the group has applied, under some later records, which it copies.
func (g *Group) Pin(later ...[]byte) *Pinned {
	stored := Group{db: g.db, space: g.space, inPebble: g.inPebble}
	dirty, release := g.recent().copy()
	p := &Pinned{snapshot: Snapshot{cursor: stored.capture(nil, nil, nil), release: release}}
	if p.snapshot.cursor.err == nil {
		p.tables = []*table{tableOf(later), dirty, g.frozen}
	}
	return p
}

func (p *Pinned) sort() {
	if p.sorted {
		return
	}
	p.sorted = true
	for i, t := range p.tables {
		if t != nil {
			p.snapshot.cursor.layers[i] = t.sorted(nil, nil)
		}
	}
}

// Get returns nil if there is no such key. Like Scan, it must come before the first Read. It sorts nothing.
func (p *Pinned) Get(key []byte) (value []byte) {
	for _, t := range p.tables {
		if t == nil {
			continue
		}
		if value, found := t.get(key); found {
			return value
		}
	}
	p.scan(key, nil, func(first, stored []byte) bool {
		if len(first) == len(key) {
			value = bytes.Clone(stored)
		}
		return false
	})
	return value
}

// Scan is a Draft's. But nobody checks the DB after it, so a failed read panics with codec.ErrUnreadable, as
// a row that cannot be decoded does, unless it is to Salvage.
func (p *Pinned) Scan(prefix, from []byte, visit func(key, value []byte) bool) {
	p.sort()
	p.scan(prefix, from, visit)
}

// scan sees the tables only if they have been sorted.
func (p *Pinned) scan(prefix, from []byte, visit func(key, value []byte) bool) {
	if bytes.Compare(from, prefix) < 0 {
		from = prefix
	}
	c := p.snapshot.cursor.within(prefix)
	defer c.close()
	c.seek(from)
	rest := bytes.Clone(from)
	for {
		key, value := c.next()
		if value == nil || !bytes.HasPrefix(key, prefix) || !visit(key, value) {
			break
		}
		rest = append(append(rest[:0], key...), 0)
	}
	switch {
	case c.err == nil:
	case !p.salvages || p.snapshot.cursor.err != nil:
		panic(fmt.Errorf("a stored %w: %w", codec.ErrUnreadable, c.err))
	default:
		p.damage = cmp.Or(p.damage, c.err)
		p.salvageRest(prefix, rest, visit)
	}
}

// within returns a cursor over the same rows, which reads no block beyond a prefix, and nothing until its first seek.
func (c *cursor) within(prefix []byte) *cursor {
	clone := *c
	if c.stored != nil {
		bounds := &pebble.IterOptions{LowerBound: c.space.key(nil, prefix), UpperBound: successor(c.space.key(nil, prefix))}
		var err error
		if clone.stored, err = c.stored.Clone(pebble.CloneOptions{IterOptions: bounds}); err != nil {
			clone.fail(err)
		}
	}
	return &clone
}

// Read is a Snapshot's.
func (p *Pinned) Read(size int) ([]byte, error) {
	p.sort()
	if !p.reading {
		p.reading, p.tables = true, nil
		p.snapshot.cursor.seek(nil)
	}
	return p.snapshot.Read(size)
}

// Close may be called more than once.
func (p *Pinned) Close() {
	p.tables = nil
	p.snapshot.Close()
}
