// Package vaulttest has a vault in memory, for tests and the simulator.
package vaulttest

import (
	"context"
	"maps"
	"math"
	"sync"
	"time"

	"harborlane.example/spliced/internal/keeper/token"
	"harborlane.example/spliced/internal/keeper/vault"
)

// Vault is a vault.Service whose store can be backed up and restored.
type Vault struct {
	vault.Service
	// Token enrols any number of callers.
	Token string

	mu   sync.Mutex
	rows Backup
}

// Backup is all that a Vault stores.
type Backup map[string][]byte

// New returns an empty Vault on a clock.
func New(now func() time.Time) *Vault {
	v := &Vault{rows: Backup{}}
	v.Service = *Serve(vault.NewLocal(v))
	v.Now = now
	var err error
	if v.Token, err = v.Tokens.Issue(token.Terms{Name: "test", Uses: math.MaxUint32}); err != nil {
		panic(err)
	}
	return v
}

// Get implements vault.KeyValues.
func (v *Vault) Get(key string) ([]byte, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.rows[key], nil
}

// Apply implements vault.KeyValues.
func (v *Vault) Apply(rows map[string][]byte) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	for key, value := range rows {
		if v.rows[key] = value; value == nil {
			delete(v.rows, key)
		}
	}
	return nil
}

// Backup copies the store.
func (v *Vault) Backup() Backup {
	v.mu.Lock()
	defer v.mu.Unlock()
	return maps.Clone(v.rows)
}

// Restore puts a backup back. An honest vault then declares a rollback, and a lying one does not.
func (v *Vault) Restore(b Backup, honest bool) {
	v.mu.Lock()
	v.rows = maps.Clone(b)
	v.mu.Unlock()
	if honest {
		_ = v.Store.DeclareRollback(context.Background()) // Memory does not fail.
	}
}
