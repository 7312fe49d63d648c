// Package store holds the keys and values of a machine's groups.
//
// Each key's last value stays in memory, and reaches pebble at a checkpoint. The write-ahead
// log covers the time between, so pebble's own is off, and a key that is created and deleted
// between two checkpoints never reaches it.
package store

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"harborlane.example/spliced/internal/sys/descriptors"
)

// DB is the checkpointed state of all groups. It is safe for concurrent use.
//
// A failed read ends at once, and has by then broken the DB or made its group Damaged. A Snapshot and a Pinned also give
// the error. A Draft does not, because a state machine could do nothing with it, so its Step must be checked before it takes effect.
type DB struct {
	pebble  *pebble.DB
	dir     string
	files   *fencedFS
	options *pebble.Options
	damage  damage
	borders borders

	once   sync.Once
	err    error
	broken chan struct{}
	// released is closed once a broken DB has given up its lock.
	released chan struct{}

	checkpointUrgency atomic.Pointer[Urgency]
	rushed            atomic.Bool
	// sublevels is how many of pebble's level 0 waited for compaction at the last Sync.
	sublevels   atomic.Int32
	bytes       atomic.Int64
	levelChecks rate.Sometimes
}

// Open opens or creates the DB, with a block cache that may grow to cacheBytes.
func Open(fs vfs.FS, dir string, cacheBytes int64) (*DB, error) {
	return openDB(fs, dir, cacheBytes, writable)
}

// OpenTolerant is Open for a DB that is to TolerateDamage next. Pebble reads the tables' footers in the background
// from the start, and would otherwise break the DB first.
func OpenTolerant(fs vfs.FS, dir string, cacheBytes int64) (*DB, error) {
	return openDB(fs, dir, cacheBytes, tolerant)
}

// OpenReadOnly opens a DB that exists, and needs no free space.
func OpenReadOnly(fs vfs.FS, dir string, cacheBytes int64) (*DB, error) {
	return openDB(fs, dir, cacheBytes, readOnly)
}

type openMode uint8

const (
	writable openMode = iota
	tolerant
	readOnly
)

func openDB(fs vfs.FS, dir string, cacheBytes int64, mode openMode) (*DB, error) {
	db := &DB{dir: dir, broken: make(chan struct{}), released: make(chan struct{})}
	db.levelChecks.Interval = levelCheckEvery
	db.damage.reported, db.damage.located = map[string]bool{}, map[string]bool{}
	db.damage.tolerated.Store(mode == tolerant)
	db.files = &fencedFS{FS: sectorFS{fs}, db: db}
	options := &pebble.Options{
		FS:                 pacedFS{orderedFS{db.files}, db},
		ReadOnly:           mode == readOnly,
		DisableWAL:         true,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		CacheSize:          cacheBytes,
		MemTableSize:       uint64(cacheBytes / 4),
		MaxOpenFiles:       descriptors.Ours().Store,
		// Every compaction costs flushes that the log would have to queue behind.
		L0CompactionThreshold: 8,
		L0StopWritesThreshold: math.MaxInt32, // See awaitCompaction.
		Logger:                pebbleLogger{db},
		EventListener: &pebble.EventListener{
			BackgroundError: db.onBackgroundError,
			DataCorruption:  db.onCorruption,
		},
	}
	// Keys, hashes and signatures do not compress.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// That kind of ingestion is durable only through pebble's own log.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.Experimental.SpanPolicyFunc = db.borders.next
	options.EnsureDefaults()
	db.options = options
	return db, db.end(db.await(func() (err error) {
		db.pebble, err = pebble.Open(dir, options)
		db.files.opened.Store(true)
		return err
	}))
}

// releasePatience bounds the wait for a broken DB's last writes, since the disk may hang.
const releasePatience = 2 * time.Second

// end passes on the result of the last use of a DB, once another can be opened in the place of a broken one.
func (db *DB) end(err error) error {
	if err != nil {
		select {
		case <-db.released:
		case <-time.After(releasePatience):
		}
	}
	return err
}

func (db *DB) fail(err error) {
	db.once.Do(func() {
		db.err = fmt.Errorf("stored state in %s: %w", db.dir, err)
		close(db.broken)
		go func() {
			db.files.release()
			close(db.released)
		}()
	})
}

// abandon parks one of pebble's goroutines for good. If it returned, pebble would retry a full
// disk without end, or carry on after an error that it calls fatal.
func (db *DB) abandon(err error) {
	db.fail(err)
	select {}
}

// await runs work, which may never return once pebble has been abandoned.
func (db *DB) await(work func() error) error {
	if err := db.Err(); err != nil {
		return err
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := work(); err != nil {
			db.fail(err)
		}
	}()
	select {
	case <-done:
	case <-db.broken:
	}
	return db.Err()
}

// Broken is closed at the first failure.
func (db *DB) Broken() <-chan struct{} { return db.broken }

// Err returns the first failure, if there has been one.
func (db *DB) Err() error {
	select {
	case <-db.broken:
		return db.err
	default:
		return nil
	}
}

// Sync makes everything that has been saved durable.
func (db *DB) Sync() error {
	return db.await(func() error {
		err := db.pebble.Flush()
		metrics := db.pebble.Metrics()
		db.sublevels.Store(metrics.Levels[0].Sublevels)
		db.bytes.Store(int64(metrics.DiskSpaceUsage()))
		return err
	})
}

// Bytes returns how much of the disk the DB took at the last Sync.
func (db *DB) Bytes() int64 { return db.bytes.Load() }

// Close drops what has been saved since the last Sync. A broken DB only gives up its lock.
func (db *DB) Close() error {
	db.checkpointUrgency.Store(nil) // Pebble waits for its compactions.
	return db.end(db.await(db.pebble.Close))
}

// get does not use pebble's Get, which skips the filters of the lowest level. Each new payment and invoice asks for keys that
// are absent, and would read a block for each. See journal/own-payments.md.
func (db *DB) get(key []byte) (value []byte) {
	stored, err := db.pebble.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err == nil {
		if stored.SeekPrefixGE(key) { // A key's prefix is all of it.
			value = bytes.Clone(stored.Value())
		}
		err = stored.Close()
	}
	if err != nil {
		db.readFailed(spanOf(key), err)
		return nil
	}
	return value
}

// write commits one batch, all or nothing.
func (db *DB) write(fill func(*pebble.Batch) error) error { return db.writeSized(0, fill) }

// keptBatch is the largest whose memory goes to the next, such as that of the next shard in a checkpoint.
const keptBatch = 16 << 20

// writeSized is write with room for that many bytes from the start.
func (db *DB) writeSized(size int, fill func(*pebble.Batch) error) error {
	db.damage.writing.RLock()
	defer db.damage.writing.RUnlock()
	return db.await(func() error {
		db.awaitCompaction()
		b := db.pebble.NewBatchWithSize(size, pebble.WithMaxRetainedSizeBytes(keptBatch))
		defer b.Close()
		if err := errors.Join(fill(b), db.Err()); err != nil {
			return err
		}
		return b.Commit(pebble.NoSync)
	})
}

// mostSublevels is how far level 0 may get ahead of its compactions.
const mostSublevels = 64

const levelCheckEvery = 50 * time.Millisecond

// awaitCompaction takes the place of pebble's own stall, which would never end if level 0 had damage. Only writes can end that.
func (db *DB) awaitCompaction() {
	// Pebble's metrics cost more than a small group's checkpoint.
	db.levelChecks.Do(func() {
		for db.Err() == nil && !db.damage.met() && db.pebble.Metrics().Levels[0].Sublevels >= mostSublevels {
			time.Sleep(levelCheckEvery)
		}
	})
}

type pebbleLogger struct{ db *DB }

func (pebbleLogger) Infof(string, ...any)  {}
func (pebbleLogger) Errorf(string, ...any) {} // Those that matter also reach the EventListener.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	fatal := fatalError{text: fmt.Sprintf(format, args...)}
	for _, arg := range args {
		if cause, ok := arg.(error); ok {
			fatal.cause = cause
		}
	}
	l.db.abandon(fatal)
}

// fatalError keeps the cause that pebble only prints, so that callers can tell a full disk.
type fatalError struct {
	text  string
	cause error
}

func (e fatalError) Error() string { return e.text }
func (e fatalError) Unwrap() error { return e.cause }
