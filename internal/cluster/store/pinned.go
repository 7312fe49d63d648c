package store

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"harborlane.example/spliced/internal/base/codec"
)

// Pinned is a Snapshot that costs the group's goroutine only a copy of its index. Another goroutine reads it, and does the
// sorting. It must be closed before the DB is.
type Pinned struct {
	snapshot Snapshot
	reading  bool
	salvages bool
	damage   error
	// These are dropped once they have been sorted into the snapshot.
	later, dirty, frozen *table
}

// Pin captures what the group has applied, under some later records, which it copies.
func (g *Group) Pin(later ...[]byte) *Pinned {
	stored := Group{db: g.db, space: g.space, inPebble: g.inPebble}
	return &Pinned{snapshot: Snapshot{cursor: stored.capture(nil, nil, nil)}, later: tableOf(later), dirty: g.recent().copy(), frozen: g.frozen}
}

func (p *Pinned) sort() {
	if p.dirty == nil || p.snapshot.cursor.err != nil {
		return
	}
	for i, t := range []*table{p.later, p.dirty, p.frozen} {
		if t != nil {
			p.snapshot.cursor.layers[i] = t.sorted(nil, nil)
		}
	}
	p.later, p.dirty, p.frozen = nil, nil, nil
}

// Get returns nil if there is no such key. Like Scan, it must come before the first Read.
func (p *Pinned) Get(key []byte) (value []byte) {
	p.sort()
	for _, layer := range p.snapshot.cursor.layers {
		if i, found := slices.BinarySearchFunc(layer, cell{key: key}, byKey); found {
			return layer[i].value
		}
	}
	p.Scan(key, nil, func(first, stored []byte) bool {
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
	if bytes.Compare(from, prefix) < 0 {
		from = prefix
	}
	p.sort()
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
		p.reading = true
		p.snapshot.cursor.seek(nil)
	}
	return p.snapshot.Read(size)
}

// Close may be called more than once.
func (p *Pinned) Close() {
	p.later, p.dirty, p.frozen = nil, nil, nil
	p.snapshot.Close()
}
