package store

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble's keys:
//
//	'd' group generation key  ->  value
//	'm' group                 ->  generation, and the caller's mark of how far the data has come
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

func (s space) setMark(b *pebble.Batch, mark []byte) error {
	return b.Set(s.markKey(), append(binary.BigEndian.AppendUint32(nil, s.generation), mark...), nil)
}

func (s space) erase(b *pebble.Batch) error {
	return b.DeleteRange(s.key(nil, nil), s.next().key(nil, nil), nil)
}

// Group is one group's applied state. It is not safe for concurrent use.
type Group struct {
	db *DB
	space
	inPebble bool   // false spares a young group all look-ups
	dirty    *table // written since the last Freeze
	frozen   *table // on its way into pebble
	// pending holds the applied records that dirty does not show yet.
	pending      [][]byte
	pendingBytes int
}

// Group loads a group, with the mark of its last checkpoint, or nil if it has had none.
func (db *DB) Group(id uint64) (g *Group, mark []byte) {
	g = &Group{db: db, space: space{id: id}}
	if stored := db.get(g.markKey()); stored != nil {
		g.generation, g.inPebble, mark = binary.BigEndian.Uint32(stored), true, stored[4:]
	}
	return g, mark
}

// Apply carries out a record that a Draft made. The record must not be changed afterwards.
func (g *Group) Apply(record []byte) error {
	if err := eachWrite(record, func([]byte, []byte, bool) {}); err != nil {
		return err
	}
	g.pending = append(g.pending, record)
	if g.pendingBytes += len(record); g.pendingBytes > maxPendingBytes || len(g.pending) > maxPendingRecords {
		g.fold()
	}
	return nil
}

// Records wait until somebody reads, or up to these bounds. Taken together they find the table in the
// processor's cache, where one at a time they would not.
const (
	maxPendingBytes   = 2 << 20
	maxPendingRecords = 256
)

func (g *Group) fold() {
	if len(g.pending) == 0 {
		return
	}
	if g.dirty == nil {
		g.dirty = &table{cells: map[string]*cell{}}
	}
	g.dirty.apply(g.pending)
	g.pending, g.pendingBytes = nil, 0
}

// Get returns nil if there is no such key.
func (g *Group) Get(key []byte) []byte {
	g.fold()
	for _, t := range [...]*table{g.dirty, g.frozen} {
		if c := t.find(key); c != nil {
			return c.value
		}
	}
	if !g.inPebble {
		return nil
	}
	return g.db.get(g.key(nil, key))
}

// Checkpoint is what a group had applied when it was frozen, and pebble does not have.
type Checkpoint struct {
	group *Group
	space
	table *table
	mark  []byte
}

// Freeze begins a checkpoint. The one before it must have been released.
func (g *Group) Freeze(mark []byte) *Checkpoint {
	g.fold()
	g.dirty, g.frozen, g.inPebble = nil, g.dirty, true
	return &Checkpoint{g, g.space, g.frozen, mark}
}

// Save writes checkpoints into pebble, from any goroutine. They are durable after the next Sync.
func (db *DB) Save(checkpoints []*Checkpoint) error {
	return db.write(func(b *pebble.Batch) error {
		for _, c := range checkpoints {
			if err := c.fill(db, b); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *Checkpoint) fill(db *DB, b *pebble.Batch) (err error) {
	if c.table != nil {
		var key []byte
		// The table's own order belongs to the group's goroutine, which may be sorting it.
		for _, cell := range slices.SortedFunc(maps.Values(c.table.cells), byKey) {
			key = append(c.key(key[:0], nil), cell.key...)
			if cell.value != nil {
				err = errors.Join(err, b.Set(key, cell.value, nil))
			} else {
				err = errors.Join(err, b.Delete(key, nil))
			}
		}
	}
	return errors.Join(err, c.setMark(b, c.mark))
}

// Release frees the memory of a checkpoint that has been saved. It belongs on the group's goroutine.
func (c *Checkpoint) Release() {
	if c.group.frozen == c.table {
		c.group.frozen = nil
	}
}
