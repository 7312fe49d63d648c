package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// Pebble can read no key in a bad block's range, even if only an older table has it, and a block of a small table can span whole groups.
// A salvage reads each table by itself, and leaves out only the bad blocks. So it may give an older value of a key, or none.
// That suits only a reader to whom old rows are as safe as new ones. See journal/punishing-without-a-leader.md.

// version is one value of a key, or its deletion. The greatest number is the latest.
type version struct {
	cell
	number uint64
}

func latestFirst(a, b version) int {
	return cmp.Or(byKey(a.cell, b.cell), cmp.Compare(b.number, a.number))
}

// salvage visits the live keys from lower up to upper, as the sound blocks and some later versions have them. It returns what damage it has met.
func (db *DB) salvage(lower, upper []byte, later []version, visit func(key, value []byte) bool) error {
	levels, damage := db.pebble.SSTables()
	tables := slices.DeleteFunc(slices.Concat(levels...), func(t pebble.SSTableInfo) bool {
		return bytes.Compare(t.Largest.UserKey, lower) < 0 || bytes.Compare(t.Smallest.UserKey, upper) >= 0
	})
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	// A table is read only once the keys before it have been visited, so memory holds only those that overlap.
	for pending := later; ; tables = tables[1:] {
		end := upper
		if len(tables) > 0 {
			end = tables[0].Smallest.UserKey
		}
		slices.SortFunc(pending, latestFirst)
		for len(pending) > 0 && bytes.Compare(pending[0].key, end) < 0 {
			latest := pending[0]
			if len(latest.value) > 0 && !visit(latest.key, latest.value) {
				return damage
			}
			for len(pending) > 0 && bytes.Equal(pending[0].key, latest.key) {
				pending = pending[1:]
			}
		}
		if len(tables) == 0 {
			return damage
		}
		found, err := db.soundVersions(tables[0], lower, upper)
		pending, damage = append(pending, found...), cmp.Or(damage, err)
	}
}

// soundVersions reads a table's part of a range up to its first bad block, and then from the other end.
func (db *DB) soundVersions(table pebble.SSTableInfo, lower, upper []byte) (found []version, _ error) {
	r, err := db.openTable(db.pathOf(table), func(int) {})
	if err != nil {
		return nil, err
	}
	defer r.Close()
	lower = slices.MaxFunc([][]byte{lower, table.Smallest.UserKey}, bytes.Compare) // A virtual table is only a part of its file.
	upper = slices.MinFunc([][]byte{upper, append(bytes.Clone(table.Largest.UserKey), 0)}, bytes.Compare)
	keys, err := r.NewIter(sstable.NoTransforms, lower, upper, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, err
	}
	defer keys.Close()
	keep := func(key pebble.InternalKey, value []byte, err error) {
		if kind := key.Kind(); kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindSetWithDelete {
			value = nil
		}
		if err == nil {
			found = append(found, version{cell{bytes.Clone(key.UserKey), bytes.Clone(value)}, uint64(key.SeqNum())})
		}
	}
	for kv := keys.SeekGE(lower, 0); kv != nil; kv = keys.Next() {
		value, _, err := kv.Value(nil)
		keep(kv.K, value, err)
	}
	if err = keys.Error(); err != nil {
		for kv := keys.SeekLT(upper, 0); kv != nil; kv = keys.Prev() {
			value, _, err := kv.Value(nil)
			keep(kv.K, value, err)
		}
	}
	return found, err
}

// openTable reads past pebble's cache. pace is as in a Scrubber.
func (db *DB) openTable(path string, pace func(bytes int)) (*sstable.Reader, error) {
	f, err := db.files.Open(path)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(pacedReads{f, pace})
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	r, err := sstable.NewReader(context.Background(), readable, db.options.MakeReaderOptions())
	if err != nil {
		_ = readable.Close() // It was only read.
	}
	return r, err
}

// SalvageMarks has a read-only DB open its groups by the marks in its sound blocks, and outlast damage. It returns any that it has met.
func (db *DB) SalvageMarks() error {
	d := &db.damage
	d.marks, d.groups = map[string][]byte{}, map[uint64]bool{}
	d.tolerated.Store(true)
	return db.salvage([]byte(marksStart), []byte(marksEnd), nil, func(key, value []byte) bool {
		d.marks[string(key)] = value
		return true
	})
}

// Salvage has Get and Scan go on past damage with what can be salvaged, and not panic.
func (p *Pinned) Salvage() { p.salvages = true }

// Damage returns the first that they have gone past.
func (p *Pinned) Damage() error { return p.damage }

// salvageRest finishes a Scan whose read has failed.
func (p *Pinned) salvageRest(prefix, from []byte, visit func(key, value []byte) bool) {
	c := p.snapshot.cursor
	var later []version
	for age, layer := range c.layers {
		first, _ := slices.BinarySearchFunc(layer, cell{key: from}, byKey)
		for _, in := range layer[first:] {
			if !bytes.HasPrefix(in.key, prefix) {
				break
			}
			later = append(later, version{cell{c.space.key(nil, in.key), in.value}, math.MaxUint64 - uint64(age)})
		}
	}
	// The failed read has shown the damage already.
	_ = c.db.salvage(c.space.key(nil, from), successor(c.space.key(nil, prefix)), later, func(key, value []byte) bool { return visit(key[c.skip:], value) })
}
