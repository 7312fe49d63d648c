package switchkit

import (
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
)

func HashKey(prefix string, hash ln.Hash) []byte {
	return append(append(make([]byte, 0, len(prefix)+len(hash)), prefix...), hash[:]...)
}

// Load returns nil if there is no such record.
func Load[T any](store group.Store, key []byte) *T {
	if data := store.Get(key); data != nil {
		return codec.Stored[T](data)
	}
	return nil
}

func (s *Shard) Mark(key, value []byte) {
	s.Env.Put(key, value)
	s.NotePruned()
}

func (s *Shard) NotePruned() {
	if !s.hasPruned {
		s.hasPruned = true
		s.Env.Put([]byte(keyspace.PrunedPayments), []byte{0})
	}
}

// HasPruned spares each payment a read, on a shard that never has.
func (s *Shard) HasPruned() bool { return s.hasPruned }

// ExpiryTime rounds up to what a key can hold.
func ExpiryTime(t time.Time) time.Time { return time.UnixMilli(max(t.UnixMilli()+1, 0)) }
