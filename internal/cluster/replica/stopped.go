package replica

import (
	"cmp"
	"errors"

	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
)

// Stopped reads the replicas of a machine that is not running. It writes nothing, so it works on a full disk. It does
// not judge whether they are current.
type Stopped struct {
	// Groups lists those that the directory has.
	Groups []GroupID
	// Incomplete says why some of their last records, or some groups, could not be read.
	Incomplete error
	dir        *store.Directory
	db         *store.DB
	core       *core.Core
}

// OpenStopped locks the directory, and replays its log in memory.
func OpenStopped(cfg Config) (*Stopped, error) {
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	dir, err := store.LockDirectory(cfg.FS, cfg.Dir)
	if err != nil {
		return nil, err
	}
	db, err := store.OpenReadOnly(cfg.FS, dir.State, cfg.CacheBytes)
	if err != nil {
		return nil, errors.Join(err, dir.Close())
	}
	s := &Stopped{Incomplete: db.SalvageMarks(), dir: dir, db: db, core: core.New(core.Config{Self: cfg.Self, Machines: cfg.machines(), DB: db, Log: cfg.Log})}
	err = wal.Read(cfg.FS, dir.Log, func(record []byte) error {
		change, err := core.DecodeChange(record)
		if err != nil {
			return err
		}
		s.Incomplete = cmp.Or(s.Incomplete, s.core.Replay(change)) // A group whose mark is old cannot go on, and the others can.
		return nil
	})
	s.Groups = s.core.LoadAll()
	s.Incomplete = errors.Join(s.Incomplete, err)
	return s, nil
}

// ReadReplica is a Host's.
func (s *Stopped) ReadReplica(id GroupID, read func(rows *store.Pinned, last uint64)) {
	s.core.PinLog(id, func(rows *store.Pinned, last uint64) {
		if rows != nil {
			defer rows.Close()
			read(rows, last)
		}
	})
}

// Close releases the directory.
func (s *Stopped) Close() error { return errors.Join(s.db.Close(), s.dir.Close()) }
