package vault

import (
	"context"
	"encoding/binary"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/token"
)

// KeyValues is what a store of one process needs beneath it.
type KeyValues interface {
	// Get returns nil for a key that has no value.
	Get(key string) ([]byte, error)
	// Apply sets all the keys or none, and deletes those whose value is nil. It returns once that is durable.
	Apply(map[string][]byte) error
}

// Local is a Store for one process, on KeyValues that it alone uses.
type Local struct {
	rows KeyValues
	// accounts are locked by a byte of their key, so that different wallets share a flush and do not wait for one each.
	accounts [256]sync.Mutex
	counts   sync.Mutex
}

// NewLocal returns the Store that rows hold.
func NewLocal(rows KeyValues) *Local { return &Local{rows: rows} }

const rollbackKey = "r"

func tokenKey(name string) string      { return "t" + name }
func accountKey(id curve.Point) string { return "a" + string(id[:]) }
func entryKey(id curve.Point, number uint64) string {
	return "e" + string(binary.BigEndian.AppendUint64(id[:], number))
}
func markKey(id curve.Point, machine uint32) string {
	return "m" + string(binary.BigEndian.AppendUint32(id[:], machine))
}

func (l *Local) lock(id curve.Point) (unlock func()) {
	l.accounts[id[1]].Lock()
	return l.accounts[id[1]].Unlock
}

// get leaves into as it is if the key has no value.
func (l *Local) get(key string, into any) (found bool, err error) {
	value, err := l.rows.Get(key)
	if err != nil || value == nil {
		return false, err
	}
	return true, cbor.Unmarshal(value, into)
}

func (l *Local) apply(rows map[string]any) (err error) {
	encoded := make(map[string][]byte, len(rows))
	for key, value := range rows {
		if encoded[key] = nil; value != nil {
			if encoded[key], err = cbor.Marshal(value); err != nil {
				return err
			}
		}
	}
	return l.rows.Apply(encoded)
}

// Enrol implements Store.
func (l *Local) Enrol(_ context.Context, id curve.Point, t token.Terms, a Account) error {
	defer l.lock(id)()
	l.counts.Lock()
	defer l.counts.Unlock()
	if found, err := l.get(accountKey(id), new(Account)); found || err != nil {
		return err
	}
	var used uint32
	if _, err := l.get(tokenKey(t.Name), &used); err != nil {
		return err
	}
	if used >= t.Uses {
		return token.ErrUsedUp
	}
	return l.apply(map[string]any{tokenKey(t.Name): used + 1, accountKey(id): a})
}

// Account implements Store.
func (l *Local) Account(_ context.Context, id curve.Point) (a Account, rollback Rollback, err error) {
	if found, err := l.get(accountKey(id), &a); err != nil {
		return a, 0, err
	} else if !found {
		return a, 0, ErrNoAccount
	}
	_, err = l.get(rollbackKey, &rollback)
	return a, rollback, err
}

// Commit implements Store.
func (l *Local) Commit(_ context.Context, id curve.Point, c Change) error {
	defer l.lock(id)()
	var stored Account
	if found, err := l.get(accountKey(id), &stored); err != nil {
		return err
	} else if !found || stored.Head.Position != c.Was {
		return ErrMoved
	}
	rows := map[string]any{accountKey(id): c.Account}
	if head := c.Account.Head; c.Entry != nil {
		rows[entryKey(id, head.Number)] = c.Entry
		for number := c.DeleteFrom; number < head.First; number++ {
			rows[entryKey(id, number)] = nil
		}
	}
	return l.apply(rows)
}

// Entries implements Store.
func (l *Local) Entries(_ context.Context, id curve.Point, from uint64, count uint32, bytes int64) (entries []Entry, _ error) {
	for number := from; number-from < uint64(count); number++ {
		var e Entry
		found, err := l.get(entryKey(id, number), &e)
		if bytes -= e.Size(); !found || err != nil || bytes < 0 && len(entries) > 0 {
			return entries, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// Size implements Store.
func (l *Local) Size(_ context.Context, id curve.Point, from, before uint64) (size int64, _ error) {
	for number := from; number < before; number++ {
		var e Entry
		if found, err := l.get(entryKey(id, number), &e); err != nil {
			return 0, err
		} else if found {
			size += e.Size()
		}
	}
	return size, nil
}

// Mark implements Store.
func (l *Local) Mark(_ context.Context, id curve.Point, machine uint32) (data []byte, err error) {
	_, err = l.get(markKey(id, machine), &data)
	return data, err
}

// PutMark implements Store.
func (l *Local) PutMark(_ context.Context, id curve.Point, machine uint32, data []byte) error {
	return l.apply(map[string]any{markKey(id, machine): data})
}

// DeclareRollback implements Store.
func (l *Local) DeclareRollback(context.Context) error {
	return l.apply(map[string]any{rollbackKey: NewRollback()})
}

// DeclareMove is DeclareRollback for rows that are a copy, and may be whole.
func (l *Local) DeclareMove() error {
	var last Rollback
	if _, err := l.get(rollbackKey, &last); err != nil {
		return err
	}
	return l.apply(map[string]any{rollbackKey: last.AfterMove()})
}
