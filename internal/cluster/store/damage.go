package store

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A DB whose groups have other replicas survives a damaged table. The groups that have keys near the damage count as Damaged,
// and nothing that is read from them may be acted on. Once all of them have been emptied, Excise cuts their keys out of every
// table without reading them, and they can be copied again. See journal/scrubbing.md.

// span is a range of pebble's keys that holds whole groups. If it goes beyond the last group, it holds all the marks too.
type span struct{ start, end string }

// The marks and the log's start follow all the groups' keys.
const marksStart, marksEnd = "l", "n"

func groupPrefix(id uint64) string { return string(binary.BigEndian.AppendUint64([]byte{'d'}, id)) }

// spanOf returns the least span that holds a key.
func spanOf(key []byte) span {
	if key[0] != 'd' {
		return span{marksStart, marksEnd}
	}
	return groupSpan(binary.BigEndian.Uint64(key[1:]))
}

func groupSpan(id uint64) span { return span{groupPrefix(id), groupPrefix(id + 1)} }

func (s span) join(other span) span { return span{min(s.start, other.start), max(s.end, other.end)} }

func (s *span) holds(id uint64) bool {
	return s != nil && s.start <= groupPrefix(id) && groupPrefix(id) < s.end
}

// damage is what a DB keeps in order to survive it.
type damage struct {
	tolerated atomic.Bool
	// span holds all the damage that has been found and not excised. It is nil if there is none.
	span atomic.Pointer[span]
	// compactionFailed has the next one rest first.
	compactionFailed atomic.Bool
	// writing is held for reading by each write, and for writing by Excise.
	writing sync.RWMutex

	mu sync.Mutex
	// reported has the paths of the tables in which a read has met damage, until the scrubber has located it.
	reported map[string]bool
	// located has those whose damage is in the span. Compactions meet it again and again, and must not hold up Excise.
	located map[string]bool
	// marks has a copy of every key from marksStart on, since no other machine has those.
	marks map[string][]byte
	// groups has all that have a mark or have been opened.
	groups map[uint64]bool
}

// TolerateDamage keeps damage in the groups' keys from breaking the DB. It must come before any other use.
func (db *DB) TolerateDamage() error {
	d := &db.damage
	d.marks, d.groups = map[string][]byte{}, map[uint64]bool{}
	err := db.await(func() error {
		keys, err := db.pebble.NewIter(&pebble.IterOptions{LowerBound: []byte(marksStart)})
		if err != nil {
			return err
		}
		for keys.First(); keys.Valid(); keys.Next() {
			d.marks[string(keys.Key())] = slices.Clone(keys.Value())
		}
		return keys.Close()
	})
	for _, id := range d.markedGroups() {
		d.groups[id] = true
	}
	d.tolerated.Store(err == nil)
	return err
}

func (d *damage) markedGroups() (ids []uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, key := range slices.Sorted(maps.Keys(d.marks)) {
		if key[0] == 'm' {
			ids = append(ids, binary.BigEndian.Uint64([]byte(key[1:])))
		}
	}
	return ids
}

func (db *DB) tolerates(err error) bool {
	return db.damage.tolerated.Load() && IsDamage(err)
}

// setMark writes a key from marksStart on. A nil value deletes it.
func (db *DB) setMark(b *pebble.Batch, key, value []byte) error {
	if d := &db.damage; d.tolerated.Load() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.marks[string(key)] = value; value == nil {
			delete(d.marks, string(key))
		}
	}
	if value == nil {
		return b.Delete(key, nil)
	}
	return b.Set(key, value, nil)
}

// getMark reads such a key.
func (db *DB) getMark(key []byte) []byte {
	d := &db.damage
	if !d.tolerated.Load() {
		return db.get(key)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.marks[string(key)])
}

// markOf returns the stored mark of a group that is being opened, or nil.
func (db *DB) markOf(s space) []byte {
	if d := &db.damage; d.tolerated.Load() {
		d.mu.Lock()
		d.groups[s.id] = true
		d.mu.Unlock()
	}
	return db.getMark(s.markKey())
}

// readFailed takes an error in reading some keys.
func (db *DB) readFailed(keys span, err error) {
	if !db.tolerates(err) {
		db.fail(err)
		return
	}
	db.damage.add(keys)
}

func (d *damage) add(s span) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if known := d.span.Load(); known != nil {
		s = s.join(*known)
	}
	d.span.Store(&s)
}

// met reports whether there is any damage, located or not.
func (d *damage) met() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.span.Load() != nil || len(d.reported) > 0
}

func (db *DB) onCorruption(info pebble.DataCorruptionInfo) {
	d := &db.damage
	if !d.tolerated.Load() {
		db.fail(info.Details)
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.located[info.Path] {
		d.reported[info.Path] = true
	}
}

// onBackgroundError lets pebble go on after a compaction has met damage. It avoids that table for a while, unless it is in level 0.
func (db *DB) onBackgroundError(err error) {
	if !db.tolerates(err) {
		db.abandon(err)
	}
	db.damage.compactionFailed.Store(true)
}

// Damaged reports whether the group's reads may have missed keys. It stays true until Excise.
func (g *Group) Damaged() bool { return g.db.damage.span.Load().holds(g.id) }

// Damage returns the groups that are Damaged. There can be some damage with none.
func (db *DB) Damage() (groups []uint64, some bool) {
	db.damage.mu.Lock()
	defer db.damage.mu.Unlock()
	return db.damage.list()
}

func (d *damage) list() (groups []uint64, some bool) {
	s := d.span.Load()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.groups)), func(id uint64) bool { return !s.holds(id) }), s != nil
}

// Excise ends the damage, given the Damaged groups, each of which has adopted an empty Replacement. It reports false,
// and does nothing, if more damage has been met since they were listed.
func (db *DB) Excise(emptied []uint64) (done bool, _ error) {
	d := &db.damage
	d.writing.Lock()
	defer d.writing.Unlock()
	d.mu.Lock()
	cut, marks := d.span.Load(), maps.Clone(d.marks)
	groups, some := d.list()
	unlocated := len(d.reported) > 0
	d.mu.Unlock()
	if !some || unlocated || !slices.Equal(groups, emptied) {
		return false, nil
	}
	if err := db.await(func() error { return db.excise(*cut, marks) }); err != nil {
		return false, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	clear(d.located)
	return d.span.CompareAndSwap(cut, nil), nil
}

// excise puts the marks back in the same atomic change, if it takes them out.
func (db *DB) excise(cut span, marks map[string][]byte) error {
	if err := db.pebble.Flush(); err != nil { // No mark may be durable before the keys that it speaks for.
		return err
	}
	keys := pebble.KeyRange{Start: []byte(cut.start), End: []byte(cut.end)}
	if cut.end != marksEnd {
		return db.pebble.Excise(context.Background(), keys)
	}
	path := db.files.PathJoin(db.dir, "marks.tmp")
	if err := writeTable(db.files, path, db.options.MakeWriterOptions(0, db.pebble.TableFormat()), marks); err != nil {
		return err
	}
	_, err := db.pebble.IngestAndExcise(context.Background(), []string{path}, nil, nil, keys)
	return err
}

// writeTable makes a file for pebble to ingest.
func writeTable(files vfs.FS, path string, options sstable.WriterOptions, rows map[string][]byte) error {
	f, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(f), options)
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		err = errors.Join(err, w.Set([]byte(key), rows[key]))
	}
	return errors.Join(err, w.Close())
}
