package store

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble's keys:
//
//	'd' group generation key  ->  value
//	'm' group                 ->  generation, and the caller's mark of how far the data has come
//	'l'                       ->  the first segment of the log that is still needed
//	'l' kind group            ->  a note: see notes.go
//
// A copy from another machine is built under the next generation, and one write switches to it.
type space struct {
	id         uint64
	generation uint32
}

func (s space) key(dst, key []byte) []byte {
	dst = binary.BigEndian.AppendUint64(append(dst, 'd'), s.id)
	return append(binary.BigEndian.AppendUint32(dst, s.generation), key...)
}

func (s space) markKey() []byte { return binary.BigEndian.AppendUint64([]byte{'m'}, s.id) }

func (s space) next() space { return space{s.id, s.generation + 1} }

func (s space) setMark(db *DB, b *pebble.Batch, mark []byte) error {
	return db.setMark(b, s.markKey(), append(binary.BigEndian.AppendUint32(nil, s.generation), mark...))
}

func (s space) erase(b *pebble.Batch) error {
	return b.DeleteRange(s.key(nil, nil), s.next().key(nil, nil), nil)
}

// Group is one group's applied state. It is not safe for concurrent use.
type Group struct {
	db *DB
	space
	inPebble bool // false spares a young group all look-ups
	// dirty and queue are read through recent.
	dirty table
	queue queue
	// frozen is what is on its way into pebble, or nil.
	frozen *table
	// filter, unless it is nil, has every key in pebble that frozen lacks.
	filter *filter
	misses misses
	// These are as in its notes.
	gap      *Gap
	outvoted bool
}

// Group loads a group, with the mark of its last checkpoint, or nil if it has had none.
func (db *DB) Group(id uint64) (g *Group, mark []byte) {
	g = &Group{db: db, space: space{id: id}}
	g.gap, g.outvoted = db.storedGap(g.space), db.getMark(g.noteKey(outvotedNote)) != nil
	if stored := db.markOf(g.space); stored != nil {
		g.generation, g.inPebble, mark = binary.BigEndian.Uint32(stored), true, stored[4:]
	}
	return g, mark
}

// Groups lists those that have had a checkpoint.
func (db *DB) Groups() (ids []uint64) {
	if db.damage.tolerated.Load() {
		return db.damage.markedGroups()
	}
	marks, err := db.pebble.NewIter(&pebble.IterOptions{LowerBound: []byte{'m'}, UpperBound: []byte{'m' + 1}})
	if err == nil {
		for marks.First(); marks.Valid(); marks.Next() {
			ids = append(ids, binary.BigEndian.Uint64(marks.Key()[1:]))
		}
		err = marks.Close()
	}
	if err != nil {
		db.fail(err)
	}
	return ids
}

// Apply carries out a record that a Draft made, and keeps nothing of it. After an error the
// group has only a part of the record, and must not be used.
func (g *Group) Apply(record []byte) error { return g.recent().add(record) }

// ApplyAndFind is Apply and Find. It may leave about lag bytes of records to be indexed together, at the latest by the next read.
func (g *Group) ApplyAndFind(record []byte, key byte, lag int) ([]byte, error) {
	if lag < queueBlock || len(record) > longestQueued {
		return g.recent().addAndFind(record, key)
	}
	found, err := Find(record, key)
	if err != nil || len(record) == 0 {
		return nil, err
	}
	if g.queue.add(record); g.queue.bytes > lag {
		g.queue.drain(&g.dirty)
	}
	return found, nil
}

// recent returns all that has been applied since the last Freeze.
func (g *Group) recent() *table {
	g.queue.drain(&g.dirty)
	return &g.dirty
}

// Unsaved returns the bytes of memory that only a checkpoint can free.
func (g *Group) Unsaved() int { return g.dirty.bytes() }

// Get returns nil if there is no such key.
func (g *Group) Get(key []byte) []byte {
	if value, found := g.recent().get(key); found {
		return value
	}
	if g.frozen != nil {
		if value, found := g.frozen.get(key); found {
			return value
		}
	}
	var value []byte
	if g.inPebble && !g.filter.lacks(key) {
		value = g.db.get(g.key(nil, key))
	}
	if value == nil {
		g.misses.count++
	}
	return value
}

// Checkpoint is what a group had applied when it was frozen, and pebble does not have.
type Checkpoint struct {
	db    *DB
	group *Group
	space
	table *table
	mark  []byte
	// filter is what the group will have afterwards. Save may read up to affordableKeys to make a new one.
	filter         *filter
	affordableKeys int
	hadGap         bool
}

// Freeze begins a checkpoint. The one before it must have been released.
func (g *Group) Freeze(mark []byte) *Checkpoint {
	t := *g.recent()
	g.dirty, g.frozen, g.inPebble = table{expected: t.used}, &t, true
	c := &Checkpoint{db: g.db, group: g, space: g.space, table: g.frozen, mark: mark, filter: g.filter, hadGap: g.gap != nil}
	if !c.hadGap { // A filter would lack the keys that are backfilled later.
		c.affordableKeys = g.misses.affordableKeys()
	}
	return c
}

// Save writes a checkpoint into pebble, from any goroutine. It is durable after the next Sync.
func (c *Checkpoint) Save() error {
	pacer := c.db.newPacer(false)
	slots, size := c.table.sortedSince(0, c.table.used), c.batchSize()
	if size >= worthATable {
		c.db.borders.enclose(groupSpan(c.id))
	}
	err := c.db.writeSized(size, func(b *pebble.Batch) error { return c.fill(b, slots, pacer) })
	if err != nil || c.filter.hasRoom() {
		return err
	}
	c.filter = nil
	if c.affordableKeys > 0 {
		c.filter, err = c.db.readFilter(c.space, c.affordableKeys)
	}
	if err != nil {
		c.db.readFailed(groupSpan(c.id), err)
	}
	return c.db.Err()
}

// cellsPerPause is about a tenth of a slice.
const cellsPerPause = 1024

// batchSize is enough for fill. A batch that has to grow copies itself.
func (c *Checkpoint) batchSize() int {
	const kindAndLengths = 5
	overhead := len(c.key(nil, nil)) + kindAndLengths
	size := len(c.mark) + 2*overhead // with the batch's header
	for _, e := range c.table.entries.since(0) {
		size += overhead + len(e.key()) + int(e.place().length)
	}
	return size
}

func (c *Checkpoint) fill(b *pebble.Batch, slots []uint64, pacer *pacer) (err error) {
	var key []byte
	var gap *Gap
	if c.hadGap { // A Backfill may have narrowed it since.
		gap = c.db.storedGap(c.space)
	}
	for i, cell := range c.table.cells(slots) {
		if i%cellsPerPause == 0 {
			pacer.pause()
		}
		key = c.key(key[:0], cell.key)
		if cell.value != nil && c.filter != nil {
			c.filter.add(hashOf(cell.key))
		}
		if cell.value != nil || gap.holds(cell.key) {
			err = errors.Join(err, b.Set(key, cell.value, nil))
		} else {
			err = errors.Join(err, b.Delete(key, nil))
		}
	}
	return errors.Join(err, c.setMark(c.db, b, c.mark))
}

// Release frees the memory of a checkpoint that has been saved. It belongs on the group's goroutine.
func (c *Checkpoint) Release() {
	g := c.group
	switch {
	case g.space != c.space:
		return
	case c.filter != nil && c.filter != g.filter:
		g.misses = misses{}
	case c.filter == nil && c.affordableKeys > 0:
		g.misses.tooFew = g.misses.count
	}
	g.frozen, g.filter = nil, c.filter
}
