package replica

import (
	"crypto/rand"
	"errors"
	"time"

	"harborlane.example/spliced/internal/cluster/freshness"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
)

type (
	// Origin says where a backup's rows of one group came from.
	Origin = core.Origin
	// Rows passes write a group's rows, as records of package store.
	Rows = func(write func(record []byte) error) error
	// Backup passes visit each group of a node in turn. visit must call its Rows once.
	Backup = func(visit func(Origin, Rows) error) error
)

// Restore fills a directory that Format has just made. Its groups then start as stale. After a failure the directory must not be run.
func Restore(cfg Config, backup Backup) error { return fill(cfg, backup, nil) }

// Inheritance is what a single machine had found out about restores, when its rows were copied.
type Inheritance struct {
	// Imprint is as in recovery.Disk, and Rollbacks as in group.Env.
	Imprint   uint64
	Rollbacks uint32
}

// Inherit is Restore for rows that lack nothing. The groups then start as they would have on the machine that they come from.
func Inherit(cfg Config, rows Backup, from Inheritance) error { return fill(cfg, rows, &from) }

func fill(cfg Config, backup Backup, inherited *Inheritance) (err error) {
	dir, err := cfg.claim(true)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, dir.Close()) }()
	if !dir.Unused {
		return ErrFormatted
	}
	db, err := store.Open(cfg.FS, dir.State, cfg.CacheBytes)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	c := core.New(core.Config{Self: cfg.Self, Machines: cfg.machines(), DB: db, Log: cfg.Log})
	var groups []AddedGroup // It does no harm that the founding ones are among them.
	restoreGroup := func(from Origin, rows Rows) error {
		groups = append(groups, AddedGroup{ID: GroupID{Index: from.Group}, Begun: true})
		if inherited != nil {
			return c.Inherit(from.Group, inherited.Rollbacks, rows)
		}
		return c.Restore(from, withoutMachines(rows))
	}
	if err := backup(restoreGroup); err != nil {
		return err
	}
	if err := dir.Save(catalogFile, groups); err != nil {
		return err
	}
	if inherited != nil {
		if err := errors.Join(dir.Save(inheritedFile, inherited.Imprint), dir.Save(markNameFile, rand.Text())); err != nil {
			return err
		}
	}
	if err := freshness.Succeed(dir, time.Now()); err != nil {
		return err
	}
	if err := beginLog(cfg, dir, db); err != nil {
		return err
	}
	return dir.Started()
}

// beginLog ends a restore as a checkpoint would, by dropping the log's first segment. A log that had it would count as having
// every record, and so would hide the loss of any part of the state.
func beginLog(cfg Config, dir *store.Directory, db *store.DB) error {
	first, err := wal.Open(cfg.FS, dir.Log, cfg.SegmentBytes, nil)
	if err != nil {
		return err
	}
	if err := errors.Join(first.Close(), dir.Begin()); err != nil {
		return err
	}
	log, err := wal.Open(cfg.FS, dir.Log, cfg.SegmentBytes, nil)
	if err != nil {
		return err
	}
	err = errors.Join(db.SetLogStart(log.Segment()), db.Sync())
	if err == nil {
		err = log.DropBefore(log.Segment())
	}
	return errors.Join(err, log.Close(), wal.SyncDir(cfg.FS, dir.Log))
}

// withoutMachines leaves out the registry, since a restored node has machines of its own.
func withoutMachines(rows Rows) Rows {
	return func(write func(record []byte) error) error {
		if err := rows(write); err != nil {
			return err
		}
		forget := store.NewDraft(nil)
		forget.Delete(registryKey)
		return write(forget.Seal())
	}
}
