package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// Snapshot reads what a group had applied at one moment, while the group moves on.
type Snapshot struct {
	cursor *cursor
	rest   []byte // the lowest key that is still to be read
	// skipsHistory leaves out the penalty history, and skipped says that there was some.
	skipsHistory, skipped bool
	// release, if set, lets the group reuse the memory that the cursor reads.
	release func()
}

// Snapshot must be closed before the DB is.
func (g *Group) Snapshot() *Snapshot { return g.SnapshotAfter(new(Snapshot)) }

// SnapshotWithoutHistory is a Snapshot of all but the penalty history.
func (g *Group) SnapshotWithoutHistory() *Snapshot {
	return g.SnapshotAfter(&Snapshot{skipsHistory: true})
}

// Skipped reports whether any rows have been left out so far.
func (s *Snapshot) Skipped() bool { return s.skipped }

// SnapshotAfter has only the keys beyond those that have been read from an earlier one.
func (g *Group) SnapshotAfter(earlier *Snapshot) *Snapshot {
	c := g.open(nil, earlier.rest, nil)
	return &Snapshot{c, earlier.rest, earlier.skipsHistory, earlier.skipped, g.recent().share()}
}

// Read returns the next record of about size bytes, or nil at the end. After an error it only repeats that.
func (s *Snapshot) Read(size int) ([]byte, error) {
	var w writer
	for len(w.record) < size {
		key, value := s.cursor.next()
		if value == nil {
			s.Close()
			break
		}
		if s.skipsHistory && inHistory(key) {
			s.skipped = true
			s.cursor.seek(historyEnd)
			continue
		}
		w.write(key, value, false)
	}
	if s.cursor.err != nil {
		return nil, s.cursor.err
	}
	if w.record != nil {
		s.rest = append(w.last, 0)
	}
	return w.record, nil
}

// Close may be called more than once.
func (s *Snapshot) Close() {
	s.cursor.close()
	if s.release != nil {
		s.release()
	}
}

// Replacement is another machine's Snapshot, arriving beside a group's own state. Its writes may
// run on any goroutine, in the same queue as the group's checkpoints.
type Replacement struct {
	db      *DB
	old     space
	started bool
	gap     *Gap
}

// Copied reports whether the group has ever adopted a Replacement.
func (g *Group) Copied() bool { return g.generation > 0 }

// Replace begins a Replacement, and makes any earlier one void.
func (g *Group) Replace() *Replacement { return &Replacement{db: g.db, old: g.space} }

// Write carries out records, of the Snapshot or of the log that follows it.
func (r *Replacement) Write(records ...[]byte) error {
	return r.db.write(func(b *pebble.Batch) (err error) {
		if !r.started {
			r.started, err = true, r.old.next().erase(b) // An earlier copy may have broken off.
		}
		var stored []byte
		for _, record := range records {
			malformed := EachWrite(record, func(key, value []byte) {
				if stored = r.old.next().key(stored[:0], key); value == nil {
					err = errors.Join(err, b.Delete(stored, nil))
				} else {
					err = errors.Join(err, b.Set(stored, value, nil))
				}
			})
			err = errors.Join(err, malformed)
		}
		return err
	})
}

// Adopt switches the group to a Replacement, after at least one Write and with none under way.
// The switch is durable once commit has run.
func (g *Group) Adopt(r *Replacement, mark []byte) (commit func() error) {
	*g = Group{db: g.db, space: r.old.next(), inPebble: true, gap: r.gap}
	return func() error {
		err := r.db.write(func(b *pebble.Batch) error {
			return errors.Join(r.old.erase(b), r.old.next().setMark(r.db, b, mark),
				r.db.setMark(b, r.old.noteKey(gapNote), r.gap.encode()), r.db.setMark(b, r.old.noteKey(outvotedNote), nil))
		})
		if err != nil {
			return err
		}
		return r.db.Sync()
	}
}
