package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/cluster/wal"
)

// Missing data must not be read as no data. So the parts of a directory vouch for each other: the label
// says that there is a log, the state says from which segment it needs the log, and the log's receipts
// say how far that goes.

var logStartKey = []byte{'l'}

// SetLogStart notes that all records from before a segment have been saved. It is durable after the next Sync.
func (db *DB) SetLogStart(segment uint64) error {
	return db.write(func(b *pebble.Batch) error {
		return db.setMark(b, logStartKey, binary.BigEndian.AppendUint64(nil, segment))
	})
}

// Verify fails unless the state and the log together hold every record. It changes nothing: opened for
// writing, pebble would delete the tables that a damaged manifest no longer lists.
func (d *Directory) Verify() error {
	var failed syscall.Errno
	switch err := d.verify(); {
	case err == nil, errors.Is(err, wal.ErrCorrupt):
		return err
	case errors.Is(err, errLocked), errors.As(err, &failed) && !slices.Contains([]syscall.Errno{syscall.ENOENT, syscall.ENOTDIR, syscall.EISDIR}, failed):
		return fmt.Errorf("reading the data directory: %w", err) // The data may well be there.
	default:
		return fmt.Errorf("%w: %w", wal.ErrCorrupt, err)
	}
}

func (d *Directory) verify() error {
	first, last, err := wal.Extent(d.files, d.Log)
	if err != nil {
		return err
	}
	state, err := d.inspectState()
	// A first start may have been cut anywhere, but had saved nothing. Beside a saved state such a label is from a copy.
	if d.use.New && (state.empty || err != nil) {
		return nil //nolint:nilerr // Opening the state mends it, or fails with the cause.
	} else if err != nil {
		return err
	}
	start := cmp.Or(state.logStart, d.use.LogStart)
	if first < state.logStart && state.logStart <= last && wal.CheckLengths(d.files, d.Log, first, state.logStart) != nil {
		first, d.leftoversBefore = state.logStart, state.logStart
	}
	switch {
	case last == 0 && (start > 0 || state.exists):
		return fmt.Errorf("%s holds no log", d.Log)
	case last == 0:
		// Format 4 has no word for a directory that was never run. Upgrade stores this, before there is a state.
		d.use.New = true
	case state.empty && first > 1:
		return fmt.Errorf("%s holds no state, and the log no longer begins at its first record", d.State)
	case start > 0 && start < first:
		return fmt.Errorf("%s needs the log from segment %x, and %s begins at %x", d.State, start, d.Log, first)
	case start > last:
		return fmt.Errorf("%s needs the log from segment %x, and %s ends at %x", d.State, start, d.Log, last)
	}
	return wal.CheckLengths(d.files, d.Log, first, last)
}

type stateFound struct {
	exists, empty bool
	logStart      uint64
}

func (d *Directory) inspectState() (found stateFound, err error) {
	names, err := d.files.List(d.State)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(names) == 0 {
		return stateFound{empty: true}, nil
	}
	db, err := openDB(d.files, d.State, 1<<20, readOnly)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return stateFound{exists: true, empty: true}, nil
	} else if err != nil {
		return found, err
	}
	found.exists = true
	if stored := db.get(logStartKey); len(stored) == 8 {
		found.logStart = binary.BigEndian.Uint64(stored)
	}
	err = db.await(func() error {
		keys, err := db.pebble.NewIter(nil)
		if err != nil {
			return err
		}
		// The marks come first, so that damage in a table of rows, which a cluster can repair, stops no start.
		found.empty = !keys.SeekGE([]byte(marksStart)) && !keys.First()
		return keys.Close()
	})
	return found, errors.Join(err, db.Close())
}

// DropLeftovers deletes the segments that Verify has passed over. A copy over an earlier copy leaves those, with a gap after them.
// The state has all their records.
func (d *Directory) DropLeftovers() error { return wal.RemoveBefore(d.files, d.Log, d.leftoversBefore) }

// Begin notes that the directory has a log, before any record is added to it.
func (d *Directory) Begin() error {
	if d.use.LogStart > 0 {
		return nil
	}
	first, _, err := wal.Extent(d.files, d.Log)
	if err != nil {
		return err
	}
	if d.use.New {
		if err := d.Save(startingName, true); err != nil {
			return err
		}
	}
	d.use = use{LogStart: first}
	return d.saveLabel()
}

// Starting reports whether the directory's first start has yet to be completed. It outlasts a start that fails.
func (d *Directory) Starting() bool {
	_, err := d.files.Stat(d.files.PathJoin(d.path, startingName))
	return err == nil
}

// Unstarted reports the same of a directory that is not locked, and may never have been opened.
func Unstarted(files vfs.FS, path string) bool {
	d := &Directory{files: files, path: path}
	var label labelFile
	return d.Load(labelName, &label) == nil && label.New || d.Starting()
}

// Started ends the first start.
func (d *Directory) Started() error { return d.files.Remove(d.files.PathJoin(d.path, startingName)) }
