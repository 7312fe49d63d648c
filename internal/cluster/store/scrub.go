package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Scrubber checks the tables of a DB, one at a time. It reads the files themselves, since pebble's cache could hide damage,
// and would lose the blocks that payments need. What it finds does not break the DB, even one that tolerates no damage.
type Scrubber struct {
	DB *DB
	// Pace is called after each read, with its size. It may block.
	Pace func(bytes int)
	// left has the paths that this pass has yet to check.
	left []string
	// flaw is what CheckManifest last found, and reported what it last returned.
	flaw, reported flaw
}

// Urgent reports whether a read has met damage that Next has yet to locate.
func (s *Scrubber) Urgent() bool {
	d := &s.DB.damage
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.reported) > 0
}

// BeginPass has Next check every table that there is now.
func (s *Scrubber) BeginPass() error {
	tables, err := s.DB.tables()
	s.left = s.left[:0]
	for path := range tables {
		s.left = append(s.left, path)
	}
	slices.Sort(s.left)
	return err
}

// Idle reports whether Next has nothing to check.
func (s *Scrubber) Idle() bool { return len(s.left) == 0 && !s.Urgent() }

// Next checks one table, beginning with those in which a read has met damage. It returns its path if it is damaged.
func (s *Scrubber) Next() (damaged string, _ error) {
	d, path := &s.DB.damage, ""
	d.mu.Lock()
	for path = range d.reported {
		break
	}
	d.mu.Unlock()
	if path == "" && len(s.left) > 0 {
		path, s.left = s.left[0], s.left[1:]
	}
	tables, err := s.DB.tables()
	if err != nil {
		return "", err
	}
	for _, table := range tables[path] {
		found, err := s.check(path, table)
		if err != nil {
			return "", fmt.Errorf("checking %s: %w", path, err)
		}
		if found != nil && s.DB.stillHas(path, table) {
			d.add(*found)
			damaged = path
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.reported, path)
	if damaged != "" && d.span.Load() != nil {
		d.located[path] = true
	}
	return damaged, nil
}

// tables lists the live ones by their file. After an Excise a file can back several, which are virtual.
func (db *DB) tables() (map[string][]pebble.SSTableInfo, error) {
	levels, err := db.pebble.SSTables()
	byPath := map[string][]pebble.SSTableInfo{}
	for _, table := range slices.Concat(levels...) {
		path := db.pathOf(table)
		byPath[path] = append(byPath[path], table)
	}
	return byPath, err
}

func (db *DB) pathOf(table pebble.SSTableInfo) string {
	return db.files.PathJoin(db.dir, table.BackingSSTNum.String()+tableSuffix)
}

// stillHas is false of a table that was excised, or replaced by a compaction, while it was being checked.
func (db *DB) stillHas(path string, table pebble.SSTableInfo) bool {
	tables, err := db.tables()
	return err != nil || slices.ContainsFunc(tables[path], func(t pebble.SSTableInfo) bool { return t.FileNum == table.FileNum })
}

// check returns a span that holds all of a table's damage, or nil.
func (s *Scrubber) check(path string, table pebble.SSTableInfo) (*span, error) {
	whole := spanOf(table.Smallest.UserKey).join(spanOf(table.Largest.UserKey))
	r, err := s.DB.openTable(path, s.Pace)
	if errors.Is(err, fs.ErrNotExist) || IsDamage(err) {
		return &whole, nil
	} else if err != nil {
		return nil, err
	}
	defer r.Close()
	if err := r.ValidateBlockChecksums(); !IsDamage(err) {
		return nil, err
	}
	below, forward := lastReadable(r, table, false)
	above, backward := lastReadable(r, table, true)
	switch {
	case forward == nil && backward == nil && table.Virtual: // The damage is in the part that has been excised.
		return nil, nil
	case forward == nil || backward == nil:
		return &whole, nil
	}
	return new(spanOf(below).join(spanOf(above))), nil
}

// lastReadable reads a table's keys from one end, and returns the last before the error that stops it. Excise must read
// the blocks at both ends of its span, and a span that holds those two keys ends in sound ones.
func lastReadable(r *sstable.Reader, table pebble.SSTableInfo, backward bool) (key []byte, _ error) {
	smallest, largest := table.Smallest.UserKey, table.Largest.UserKey
	key = bytes.Clone(smallest)
	if backward {
		key = bytes.Clone(largest)
	}
	beyond := append(bytes.Clone(largest), 0)
	keys, err := r.NewIter(sstable.NoTransforms, smallest, beyond, sstable.AssertNoBlobHandles)
	if err != nil {
		return key, err
	}
	if backward {
		for kv := keys.SeekLT(beyond, 0); kv != nil; kv = keys.Prev() {
			key = append(key[:0], kv.K.UserKey...)
		}
	} else {
		for kv := keys.SeekGE(smallest, 0); kv != nil; kv = keys.Next() {
			key = append(key[:0], kv.K.UserKey...)
			if bytes.Equal(key, largest) { // The next block may have been excised.
				break
			}
		}
	}
	return key, errors.Join(keys.Error(), keys.Close())
}

type pacedReads struct {
	vfs.File
	pace func(bytes int)
}

func (f pacedReads) ReadAt(p []byte, offset int64) (int, error) {
	defer f.pace(len(p))
	return f.File.ReadAt(p, offset)
}
