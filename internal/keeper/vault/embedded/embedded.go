// Package embedded keeps a vault in a directory, so that nothing else must be installed. It has one disk, and so is not for mainnet.
package embedded

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/keeper/vault"
)

// runKey holds a run. vault.Local has no such key.
const runKey = "!run"

// run says in which directory the rows were last open, and how many times the store has been checked.
type run struct{ Imprint, Checks uint64 }

// Store is a vault.Store.
type Store struct {
	*vault.Local
	dir *store.Directory
	run run
	// open is held for reading while db is used, since pebble panics after Close.
	open sync.RWMutex
	db   *pebble.DB
}

// Open makes the directory if need be. It declares a rollback if that is a copy, or is behind what Witnessed last returned.
func Open(files vfs.FS, path string, witnessed uint64, log *slog.Logger) (*Store, error) {
	dir, err := store.Claim(files, path, store.Label{Machines: 1})
	if err != nil {
		return nil, err
	}
	options := &pebble.Options{FS: files, WALDir: dir.Log, FormatMajorVersion: pebble.FormatTableFormatV6, Logger: quietLogger{pebble.DefaultLogger}}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone }) // The entries are encrypted.
	// The log moves with the directory, and pebble would insist on its former path.
	options.Unsafe.AllowMissingWALDirs = true
	db, err := pebble.Open(dir.State, options)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("opening %s: %w", path, err), dir.Close())
	}
	s := &Store{dir: dir, db: db}
	s.Local = vault.NewLocal(s)
	if err := s.judge(witnessed, log); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Store) judge(witnessed uint64, log *slog.Logger) error {
	last, err := s.Get(runKey)
	if err == nil && last != nil {
		err = json.Unmarshal(last, &s.run)
	}
	if err != nil {
		return err
	}
	if last != nil && s.run.Imprint != s.dir.Imprint() || s.run.Checks < witnessed {
		log.Warn("the store is a copy or has gone back, so a rollback is declared")
		if err := s.DeclareRollback(context.Background()); err != nil {
			return err
		}
	}
	s.run = run{s.dir.Imprint(), max(s.run.Checks, witnessed)}
	return s.Check(context.Background())
}

// Check raises the count that Witnessed returns. Call both from one goroutine, each second.
func (s *Store) Check(context.Context) error {
	next := run{s.run.Imprint, s.run.Checks + 1}
	value, err := json.Marshal(next)
	if err == nil {
		err = s.Apply(map[string][]byte{runKey: value})
	}
	if err == nil {
		s.run = next
	}
	return err
}

// Witnessed returns what the vault should keep outside the store's directory for its next start.
func (s *Store) Witnessed() uint64 { return s.run.Checks }

// Get implements vault.KeyValues.
func (s *Store) Get(key string) ([]byte, error) {
	s.open.RLock()
	defer s.open.RUnlock()
	if s.db == nil {
		return nil, pebble.ErrClosed
	}
	value, held, err := s.db.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer held.Close()
	return bytes.Clone(value), nil
}

// Apply implements vault.KeyValues.
func (s *Store) Apply(rows map[string][]byte) (err error) {
	s.open.RLock()
	defer s.open.RUnlock()
	if s.db == nil {
		return pebble.ErrClosed
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	for key, value := range rows {
		if value == nil {
			err = batch.Delete([]byte(key), nil)
		} else {
			err = batch.Set([]byte(key), value, nil)
		}
		if err != nil {
			return err
		}
	}
	return batch.Commit(pebble.Sync)
}

// Close releases the directory.
func (s *Store) Close() error {
	s.open.Lock()
	defer s.open.Unlock()
	db := s.db
	s.db = nil
	return errors.Join(db.Close(), s.dir.Close())
}

// quietLogger leaves out pebble's reports of its routine work.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}
