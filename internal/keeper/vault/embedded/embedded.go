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
	run run
	// open is held for reading while disk is used, since pebble panics after Close.
	open sync.RWMutex
	disk *store.Standalone
}

// Open makes the directory if need be. It declares a rollback if that is a copy, or is behind its receipts or what Witnessed last returned.
func Open(files vfs.FS, path string, witnessed uint64, log *slog.Logger) (*Store, error) {
	options := new(pebble.Options)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone }) // The entries are encrypted.
	// A rollback does not cover a hole: a wallet's next write would vouch for entries that are gone.
	disk, err := store.OpenStandalone(files, path, options, store.Behind)
	if errors.Is(err, store.ErrLostWrites) {
		return nil, fmt.Errorf("%w; restore that folder from a backup, or move it away", err)
	} else if err != nil {
		return nil, err
	}
	s := &Store{disk: disk}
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
	switch {
	case s.run.Checks < witnessed || s.disk.Loss != store.Whole:
		log.Warn("the store has gone back, so a rollback is declared")
		err = s.DeclareRollback(context.Background())
	case last != nil && s.run.Imprint != s.disk.Imprint():
		log.Warn("the store is a copy, so a rollback is declared")
		err = s.DeclareMove()
	}
	if err != nil {
		return err
	}
	s.run = run{s.disk.Imprint(), max(s.run.Checks, witnessed)}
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
	if s.disk == nil {
		return nil, pebble.ErrClosed
	}
	value, held, err := s.disk.DB.Get([]byte(key))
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
	if s.disk == nil {
		return pebble.ErrClosed
	}
	batch := s.disk.DB.NewBatch()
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
	if err := s.disk.Commit(batch); err != nil {
		return err
	}
	return s.disk.Sync()
}

// Close releases the directory.
func (s *Store) Close() error {
	s.open.Lock()
	defer s.open.Unlock()
	disk := s.disk
	s.disk = nil
	return disk.Close()
}
