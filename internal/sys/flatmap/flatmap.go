// Package flatmap is a hash table for lookups that miss the processor's cache. Go's map waits for memory four times in a
// row, and cannot be asked to load ahead. This one waits once.
package flatmap

import (
	"hash/maphash"
	"iter"

	"harborlane.example/spliced/internal/sys/prefetch"
)

// The seed is secret, so nobody can choose keys that collide.
var seed = maphash.MakeSeed()

// Map is empty at first. It never shrinks, and is not safe for concurrent use.
type Map[K comparable, V any] struct {
	// The number of slots is a power of two, of which at most half are in use. A key lies in the first free one from its home on.
	slots []slot[K, V]
	used  int
}

type slot[K comparable, V any] struct {
	// hash is zero in a free slot.
	hash  uint64
	key   K
	value V
}

func hashOf[K comparable](key K) uint64 { return maphash.Comparable(seed, key) | 1<<63 }

func (m *Map[K, V]) wrap(n uint64) uint64 { return n & uint64(len(m.slots)-1) }

// find returns where a key is, or would go. There must be slots.
func (m *Map[K, V]) find(key K, hash uint64) uint64 {
	at := m.wrap(hash)
	for s := &m.slots[at]; s.hash != 0 && (s.hash != hash || s.key != key); s = &m.slots[at] {
		at = m.wrap(at + 1)
	}
	return at
}

// Len counts the keys.
func (m *Map[K, V]) Len() int { return m.used }

// Prefetch starts to load what a lookup of the key will read.
func (m *Map[K, V]) Prefetch(key K) {
	if m.used > 0 {
		prefetch.Value(&m.slots[m.wrap(hashOf(key))])
	}
}

// Get returns the zero value for a key that is absent.
func (m *Map[K, V]) Get(key K) (value V) {
	if m.used > 0 {
		value = m.slots[m.find(key, hashOf(key))].value
	}
	return value
}

// Set adds a key, or replaces its value.
func (m *Map[K, V]) Set(key K, value V) {
	if 2*m.used >= len(m.slots) {
		m.grow()
	}
	hash := hashOf(key)
	s := &m.slots[m.find(key, hash)]
	if s.hash == 0 {
		m.used++
	}
	*s = slot[K, V]{hash, key, value}
}

func (m *Map[K, V]) grow() {
	old := m.slots
	m.slots = make([]slot[K, V], max(2, 2*len(old)))
	for _, s := range old {
		if s.hash != 0 {
			m.slots[m.find(s.key, s.hash)] = s
		}
	}
}

// Take removes a key, and returns what Get would have.
func (m *Map[K, V]) Take(key K) (value V) {
	if m.used == 0 {
		return value
	}
	gap := m.find(key, hashOf(key))
	if m.slots[gap].hash == 0 {
		return value
	}
	value = m.slots[gap].value
	// Each later key of the run moves into the gap, unless that lies before its home.
	for at := m.wrap(gap + 1); m.slots[at].hash != 0; at = m.wrap(at + 1) {
		if m.wrap(at-m.slots[at].hash) >= m.wrap(at-gap) {
			m.slots[gap], gap = m.slots[at], at
		}
	}
	m.slots[gap] = slot[K, V]{}
	m.used--
	return value
}

// Values lists them in no particular order. The Map must not change meanwhile.
func (m *Map[K, V]) Values() iter.Seq[V] {
	return func(yield func(V) bool) {
		for i := 0; m.used > 0 && i < len(m.slots); i++ {
			if s := &m.slots[i]; s.hash != 0 && !yield(s.value) {
				return
			}
		}
	}
}

// Clear removes all keys, and keeps their room.
func (m *Map[K, V]) Clear() {
	if m.used > 0 {
		clear(m.slots)
		m.used = 0
	}
}
