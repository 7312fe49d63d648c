package store

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"harborlane.example/spliced/internal/contract/keyspace"
)

// Penalty history is most of a hub's store, so a new replica may leave it out of its first copy and backfill it while it follows the log.
// What the log writes meanwhile is newer than any backfilled row, and must win. So a checkpoint stores a deletion in the gap as an
// empty value, or tombstone, and a backfill writes only the keys that pebble has nothing for. See journal/backfilling-history.md.

// The keys of penalty history are from historyStart to historyEnd.
var historyStart, historyEnd = []byte(keyspace.PenaltyHistory), successor([]byte(keyspace.PenaltyHistory))

func inHistory(key []byte) bool { return bytes.HasPrefix(key, historyStart) }

// Gap is the penalty history that a group lacks: the rows from a key on, as they were after an entry of its log. Any replica that has
// that entry can fill it.
type Gap struct {
	Term, Index uint64
	From        []byte
}

func (gap *Gap) holds(key []byte) bool {
	return gap != nil && inHistory(key) && bytes.Compare(key, gap.From) >= 0
}

func (gap *Gap) encode() []byte {
	if gap == nil {
		return nil
	}
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, gap.Term), gap.Index), gap.From...)
}

func (db *DB) storedGap(s space) *Gap {
	note := db.getMark(s.noteKey(gapNote))
	if note == nil {
		return nil
	}
	return &Gap{binary.BigEndian.Uint64(note), binary.BigEndian.Uint64(note[8:]), note[16:]}
}

// Gap returns nil if the group has all its rows. Otherwise its penalty history must not be read.
func (g *Group) Gap() *Gap { return g.gap }

// LacksHistory says that the Replacement was made without the penalty history, and reaches an entry.
func (r *Replacement) LacksHistory(term, index uint64) { r.gap = &Gap{term, index, historyStart} }

// ReadHistory returns a record of about size bytes of penalty history, under some later records, and the key at which to go on.
// That is nil at the end.
func (g *Group) ReadHistory(from []byte, size int, later ...[]byte) (rows, next []byte, err error) {
	s := Snapshot{cursor: g.open(historyStart, from, tableOf(later).sorted(historyStart, from))}
	defer s.Close()
	if rows, err = s.Read(size); len(rows) < size {
		return rows, nil, err
	}
	return rows, s.rest, nil
}

// Backfill is the first rows of a Gap, on their way into pebble.
type Backfill struct {
	db    *DB
	group *Group
	space
	rows, from []byte
	// rest is the Gap afterwards.
	rest  *Gap
	saved bool
}

// Backfill takes what ReadHistory has returned for the start of the Gap. The one before it must have been released.
func (g *Group) Backfill(rows, next []byte) *Backfill {
	f := &Backfill{db: g.db, group: g, space: g.space, rows: rows, from: g.gap.From}
	if next != nil {
		f.rest = &Gap{g.gap.Term, g.gap.Index, next}
	}
	return f
}

// Save runs in the same queue as the group's checkpoints. The last of a Gap is durable when it returns.
func (f *Backfill) Save() error {
	newer, err := f.newer()
	if err != nil {
		f.db.readFailed(groupSpan(f.id), err)
		return f.db.Err()
	}
	err = f.db.writeSized(2*len(f.rows), func(b *pebble.Batch) (err error) {
		var stored []byte
		malformed := EachWrite(f.rows, func(key, value []byte) {
			stored = f.key(stored[:0], key)
			if _, written := newer[string(stored)]; !written {
				err = errors.Join(err, b.Set(stored, value, nil))
			}
		})
		for key, deleted := range newer {
			if deleted {
				err = errors.Join(err, b.Delete([]byte(key), nil))
			}
		}
		return errors.Join(err, malformed, f.db.setMark(b, f.noteKey(gapNote), f.rest.encode()))
	})
	if err == nil && f.rest == nil {
		err = f.db.Sync()
	}
	f.saved = err == nil
	return err
}

// newer returns the keys that pebble already has in the Backfill's range, and whether each is a tombstone.
func (f *Backfill) newer() (map[string]bool, error) {
	end := historyEnd
	if f.rest != nil {
		end = f.rest.From
	}
	stored, err := f.db.pebble.NewIter(&pebble.IterOptions{LowerBound: f.key(nil, f.from), UpperBound: f.key(nil, end)})
	if err != nil {
		return nil, err
	}
	keys := map[string]bool{}
	for stored.First(); stored.Valid(); stored.Next() {
		keys[string(stored.Key())] = len(stored.Value()) == 0
	}
	return keys, stored.Close()
}

// Release narrows the Gap by a Backfill that has been saved. It belongs on the group's goroutine.
func (f *Backfill) Release() {
	if f.saved && f.group.space == f.space {
		f.group.gap = f.rest
	}
}
